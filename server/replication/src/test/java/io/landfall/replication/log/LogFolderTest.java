package io.landfall.replication.log;

import static io.landfall.replication.log.SharedLog.Condition.DAMAGED;
import static io.landfall.replication.log.SharedLog.Condition.UNCONFIRMED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A file whose inode is ruined fails every call that names it, and does not keep the log from opening.
class LogFolderTest {
    @TempDir
    Path folder;

    private final Set<Path> ruined = new HashSet<>();
    private final List<Integer> replayed = new ArrayList<>();
    private int failuresLeft = Integer.MAX_VALUE;
    private int movesUntilACrash = Integer.MAX_VALUE;

    /// Three segments, with one block each.
    @BeforeEach
    void write() throws IOException {
        for (int block = 1; block <= 3; block++) {
            assertThat(runAndAppend(block)).isEqualTo(UNCONFIRMED);
        }
    }

    @Test
    void aSegmentThatCannotEvenBeRenamedIsDamageAndTheLogGoesOn() throws IOException {
        ruined.add(segment(1));
        assertThat(runAndAppend(4)).isEqualTo(DAMAGED);
        assertThat(replayed).containsExactly(1);
        assertThat(runAndAppend(5)).isEqualTo(UNCONFIRMED);
        assertThat(replayed).containsExactly(1, 4);

        replayed.clear();
        FileSharedLog.inspect(folder, (_, block) -> replayed.add(block.readInt()));
        assertThat(replayed).containsExactly(1, 4, 5);
    }

    @Test
    void aCrashDuringTheMoveLosesNothingMore() throws IOException {
        ruined.add(segment(2));
        movesUntilACrash = 1;
        assertThatThrownBy(() -> runAndAppend(4)).hasMessage("crash");
        assertThat(runAndAppend(4)).isEqualTo(DAMAGED);
        assertThat(replayed).containsExactly(1, 2);
    }

    /// What is left in the old folder is a sound log that ends early, and an export must not pass for whole.
    @Test
    void aLogThatIsHalfMovedIsReadAsDamaged() throws IOException {
        ruined.add(segment(0));
        movesUntilACrash = 1;
        assertThatThrownBy(() -> runAndAppend(4)).hasMessage("crash");

        replayed.clear();
        assertThat(FileSharedLog.inspect(folder, (_, block) -> replayed.add(block.readInt())))
                .isEqualTo(DAMAGED);
        assertThat(replayed).containsExactly(1, 2);
    }

    @Test
    void soIsOneThatHasLostItsNewestSegment() throws IOException {
        assertThat(FileSharedLog.inspect(folder, (_, _) -> {})).isEqualTo(UNCONFIRMED);
        Files.delete(segment(2));
        assertThat(FileSharedLog.inspect(folder, (_, _) -> {})).isEqualTo(DAMAGED);
    }

    @Test
    void soIsOneWhoseLastBlockDoesNotCheck() throws IOException {
        byte[] bytes = Files.readAllBytes(segment(2));
        int last = bytes.length - 1;
        while (bytes[last] == 0) {
            last--;
        }
        SharedLog.Condition found;
        do {
            bytes[last--] = 0;
            Files.write(segment(2), bytes);
            replayed.clear();
            found = FileSharedLog.inspect(folder, (_, block) -> replayed.add(block.readInt()));
        } while (replayed.contains(3));

        assertThat(replayed).containsExactly(1, 2);
        assertThat(found).isEqualTo(DAMAGED);
    }

    /// `import` counts such a log only if every other voter's is there too.
    @Test
    void oneWithNoNoteWhoseLastBlockLeftNoTraceIsUnconfirmed() throws IOException {
        Files.write(segment(2), Arrays.copyOf(Files.readAllBytes(segment(2)), Segment.HEADER_BYTES));
        replayed.clear();

        assertThat(FileSharedLog.inspect(folder, (_, block) -> replayed.add(block.readInt())))
                .isEqualTo(UNCONFIRMED);
        assertThat(replayed).containsExactly(1, 2);
    }

    @Test
    void aRuinedSpareCostsNothing() throws IOException {
        ruined.add(Files.createFile(folder.resolve("new.spare")));
        assertThat(runAndAppend(4)).isEqualTo(UNCONFIRMED);
        assertThat(replayed).containsExactly(1, 2, 3);
    }

    @Test
    void aFileThatFailsForAMomentStaysWhereItIs() throws IOException {
        ruined.add(segment(0));
        failuresLeft = 3;
        assertThat(runAndAppend(4)).isEqualTo(UNCONFIRMED);
        assertThat(LogFolder.find(folder)).isEqualTo(folder);
    }

    @Test
    void aSoundSegmentAfterADamagedOneCanBeReadByItself() throws IOException {
        byte[] noise = Files.readAllBytes(segment(1));
        new Random(1).nextBytes(noise);
        Files.write(segment(1), noise);
        replayed.clear();

        assertThat(FileSharedLog.inspect(folder, (_, block) -> replayed.add(block.readInt())))
                .isEqualTo(DAMAGED);

        assertThat(replayed).startsWith(1);
        assertThat(DamagedSegment.read(segment(1), (_, block) -> replayed.add(block.readInt())))
                .isZero();
        var _ = DamagedSegment.read(segment(2), (_, block) -> replayed.add(block.readInt()));
        assertThat(replayed).contains(3);
    }

    private Path segment(int number) throws IOException {
        return folder.resolve(new RealDisk(folder).list().get(number));
    }

    private SharedLog.Condition runAndAppend(int block) throws IOException {
        Path used = LogFolder.prepare(folder, this::rename, _ -> true);
        Disk real = new RealDisk(used);
        Disk failing = (Disk) Proxy.newProxyInstance(
                Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, (_, method, arguments) -> {
                    for (Object argument : arguments == null ? new Object[0] : arguments) {
                        if (argument instanceof String name) {
                            requireInode(used.resolve(name));
                        }
                    }
                    return method.invoke(real, arguments);
                });
        replayed.clear();
        try (SharedLog log =
                new FileSharedLog(failing, new DurablePosition.InMemory(), new LogThreads(), new Random(), 100_000)) {
            SharedLog.Condition condition = log.replay((_, bytes) -> replayed.add(bytes.readInt()));
            log.forgetDamage();
            CompletableFuture<Long> durable = new CompletableFuture<>();
            log.append(Unpooled.copyInt(block), durable::complete);
            durable.join();
            return condition;
        }
    }

    private void rename(Path from, Path to) throws IOException {
        requireInode(from);
        if (!from.equals(to) && movesUntilACrash-- == 0) {
            throw new IOException("crash");
        }
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    }

    private void requireInode(Path file) throws IOException {
        if (ruined.contains(file) && failuresLeft-- > 0) {
            throw new FileSystemException(file.toString(), null, "Structure needs cleaning");
        }
    }
}
