package io.landfall.replication.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.landfall.simulator.world.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// The real disk and the simulated one do the same for as long as the power stays on.
@ParameterizedClass
@ValueSource(strings = {"real", "simulated"})
@SuppressWarnings("NullAway.Init")
class DiskContractTest {
    @Parameter
    String kind;

    private Disk disk;

    @BeforeEach
    void open(@TempDir Path folder) throws IOException {
        disk = kind.equals("real") ? new RealDisk(folder) : new SimulatedDisk(new SplittableRandom(1));
    }

    @Test
    void openingMakesAFileOnceAndTheListIsInOrder() throws IOException {
        create("b", "kept");
        create("a", "");
        assertThat(disk.list()).containsExactly("a", "b");
        assertThat(content("b")).isEqualTo("kept");
    }

    @Test
    void aWriteOverwritesOrGrowsTheFileAndLeavesZerosInAGap() throws IOException {
        create("a", "abcd");
        try (Disk.File file = disk.open("a")) {
            ByteBuffer bytes = bytes("X");
            file.write(1, bytes);
            assertThat(bytes.hasRemaining()).isFalse();
            file.write(6, bytes("Y"));
        }
        assertThat(content("a")).isEqualTo("aXcd\0\0Y");
    }

    /// The sizes end before, at and after the end of a block, and of the real disk's buffer.
    @Test
    void appendsFollowWhatWasThereAndAreSeenByAReaderOfTheSameBlock() throws IOException {
        StringBuilder expected = new StringBuilder("head");
        create("a", expected.toString());
        try (Disk.File reader = disk.open("a");
                Disk.Appender appender = disk.appendTo("a", expected.length())) {
            for (int size : new int[] {1, 4090, 1, 4096, 1, 3 << 20, 5000, (1 << 20) - 905, 7}) {
                String more = new SplittableRandom(expected.length())
                        .ints(size, 1, 256)
                        .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                        .toString();
                appender.append(bytes(more));
                appender.sync();
                ByteBuffer read = ByteBuffer.allocate(expected.append(more).length());
                reader.read(0, read);
                assertThat(read.flip().mismatch(bytes(expected.toString()))).isEqualTo(-1);
            }
        }
        assertThat(content("a").substring(expected.length())).matches("\0{0,4095}");
    }

    @Test
    void aReadPastTheEndFails() throws IOException {
        create("a", "abcd");
        try (Disk.File file = disk.open("a")) {
            assertThatIOException().isThrownBy(() -> file.read(2, ByteBuffer.allocate(3)));
        }
    }

    @Test
    void aRenameReplacesItsTargetAndAnOpenFileOutlivesItsName() throws IOException {
        create("old", "replaced");
        try (Disk.File file = disk.open("draft")) {
            disk.rename("draft", "old");
            file.write(0, bytes("new"));
            assertThat(disk.list()).containsExactly("old");
            assertThat(content("old")).isEqualTo("new");
            disk.delete("old");
            assertThat(file.size()).isEqualTo(3);
        }
        assertThat(content("old")).isEmpty();
    }

    @Test
    void aMissingFileCanBeDeletedButNotRenamed() throws IOException {
        disk.delete("missing");
        assertThatIOException().isThrownBy(() -> disk.rename("missing", "other"));
        assertThat(disk.list()).isEmpty();
    }

    @Test
    void aClosedFileFailsEveryCallAndLeavesOthersOpen() throws IOException {
        create("a", "abcd");
        try (Disk.File other = disk.open("a")) {
            Disk.File file = disk.open("a");
            file.close();
            file.close();
            assertThatIOException().isThrownBy(file::size);
            assertThatIOException().isThrownBy(file::sync);
            assertThatIOException().isThrownBy(() -> file.read(0, ByteBuffer.allocate(1)));
            assertThatIOException().isThrownBy(() -> file.write(0, bytes("x")));
            assertThat(other.size()).isEqualTo(4);
        }
    }

    private void create(String name, String content) throws IOException {
        try (Disk.File file = disk.open(name)) {
            file.write(0, bytes(content));
            file.sync();
        }
        disk.syncFolder();
    }

    private String content(String name) throws IOException {
        try (Disk.File file = disk.open(name)) {
            ByteBuffer content = ByteBuffer.allocate((int) file.size());
            file.read(0, content);
            return new String(content.array(), ISO_8859_1);
        }
    }

    private static ByteBuffer bytes(String text) {
        return ByteBuffer.wrap(text.getBytes(ISO_8859_1));
    }
}
