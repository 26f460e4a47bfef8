package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.RestorePoint;
import io.landfall.backup.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A commit lands after one full backup, and its outcome has expired by the next.
class ExpiredBetweenBackupsTest {
    @AutoClose
    private final BackupScene old = new BackupScene(1);

    @AutoClose
    private final BackupScene restored = new BackupScene(2);

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    private String expired = "";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsListedAsUndoneIfTheFeedStillHadIt(boolean leavesAGap) throws IOException {
        assertThat(undoneWithAFeedOf(86400, leavesAGap)).containsExactlyInAnyOrder(expired, "lasting");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsCountedIfNothingHadItsName(boolean leavesAGap) throws IOException {
        assertThat(undoneWithAFeedOf(20, leavesAGap)).containsExactly("lasting", BackupScene.UNNAMED + "money");
    }

    /// See "A restore can only count an undone commit whose name nothing had kept" among the known issues.
    @Test
    void knownIssueItIsThenNotNamed() throws IOException {
        List<String> undone = undoneWithAFeedOf(20, false);

        assertThatThrownBy(() -> assertThat(undone).contains(expired)).isInstanceOf(AssertionError.class);
    }

    private List<String> undoneWithAFeedOf(int seconds, boolean leavesAGap) throws IOException {
        old.access.create("money");
        old.retain("outcomes { seconds: 30 } feed { seconds: %d }".formatted(seconds));
        old.commit("first", "money");
        old.backUp(folder);
        RestorePoint point = new BackupFolder(folder).chains().getFirst().get().last();
        expired = "%08x-%04x-7000-8000-000000000000".formatted(point.millis() >> 16, point.millis() & 0xFFFF);
        old.commit(expired, "money");
        old.commit("lasting", "money");
        old.pass(120);
        assertThat(old.call("lookup { id: '%s' }".formatted(expired))
                        .getFailure()
                        .getCode())
                .isEqualTo(Status.Code.OUT_OF_RANGE.value());
        old.backUpInFull(folder, leavesAGap);

        Target target = leavesAGap ? new Target.Latest() : new Target.AtCut(point.cut());
        List<String> undone = restored.restore(folder.resolve("full-000001"), target);

        assertThat(restored.counter("money")).isEqualTo(1);
        return undone;
    }
}
