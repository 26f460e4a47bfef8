package io.landfall.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Status;

class StoreFailureTest {
    @Test
    void aTableWhoseInodeCannotBeReadIsDamage() {
        assertThat(kindOfFailedOpen("Input/output error")).isEqualTo(StoreFailure.Kind.DAMAGED);
        assertThat(kindOfFailedOpen("Too many open files")).isEqualTo(StoreFailure.Kind.OTHER);
    }

    @Test
    void aLackOfDescriptorsIsNotBlamedOnTheDisk() {
        Status status = new Status(Status.Code.IOError, Status.SubCode.None, "state/000018.sst: Too many open files");
        assertThat(StoreFailure.of(Path.of("state"), status).getMessage())
                .contains("limit on open files")
                .doesNotContain("disk");
    }

    @Test
    void theInodeMayFailAnyCallThatNeedsItButAFailedWriteIsNoDamage() {
        assertThat(List.of(
                        "while stat a file for size: state/000018.sst: Input/output error",
                        "While opening a file for sequentially reading: state/MANIFEST-000005: Bad message",
                        "Unexpected error(117) accessing file `state/CURRENT' "))
                .allMatch(detail -> kindOf(detail) == StoreFailure.Kind.DAMAGED);
        assertThat(kindOf("While appending to file: state/000019.sst: Input/output error"))
                .isEqualTo(StoreFailure.Kind.OTHER);
    }

    @Test
    void aTableThatCannotBeOpenedForAMomentIsNoDamage() {
        StoreFailure unreadable = failure("While open a file for random read: state/000018.sst: Input/output error");

        assertThat(StoreFailure.outwait(failing(3, unreadable))).isEqualTo(4);
        assertThatThrownBy(() -> StoreFailure.outwait(failing(100, unreadable))).isSameAs(unreadable);
        StoreFailure missing = failure("No such file or directory");
        assertThatThrownBy(() -> StoreFailure.outwait(failing(1, missing))).isSameAs(missing);
    }

    /// Gives the number of tries.
    private static Supplier<Integer> failing(int times, StoreFailure failure) {
        AtomicInteger tries = new AtomicInteger();
        return () -> {
            if (tries.incrementAndGet() <= times) {
                throw failure;
            }
            return tries.get();
        };
    }

    @Test
    void aStoreDoesNotLetTheLocaleTranslateItsErrorsOrItsNumbers(@TempDir Path folder) {
        for (int category : new int[] {ErrorLanguage.LC_MESSAGES, ErrorLanguage.LC_NUMERIC}) {
            assumeTrue(ErrorLanguage.setLocale(category, "C.UTF-8") != null
                    || ErrorLanguage.setLocale(category, "en_US.UTF-8") != null);
            RocksStore.open(folder, _ -> {}).close();
            assertThat(ErrorLanguage.setLocale(category, null)).isEqualTo("C");
        }
    }

    private static StoreFailure.Kind kindOfFailedOpen(String error) {
        return kindOf("While open a file for random read: state/000018.sst: " + error);
    }

    private static StoreFailure.Kind kindOf(String detail) {
        return failure(detail).kind();
    }

    private static StoreFailure failure(String detail) {
        return StoreFailure.of(Path.of("state"), new Status(Status.Code.IOError, Status.SubCode.None, detail));
    }
}
