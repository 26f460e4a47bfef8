package io.landfall.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.loop.Halt;
import io.landfall.storage.RocksStore;
import io.landfall.storage.Store;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HaltTest {
    /// A node that hung here would keep its ports and its lock, and no supervisor would start it again.
    @Test
    void aHaltOnOneOfRocksDbsOwnThreadsEndsTheProcess(@TempDir Path folder) throws Exception {
        Path output = folder.resolve("output");
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailingCompaction.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(child.waitFor(60, SECONDS)).as("the process ends").isTrue();
            assertThat(output).content().contains("this node is stopping");
            assertThat(child.exitValue()).isEqualTo(Halt.EXIT_CODE);
        } finally {
            child.destroyForcibly();
        }
    }

    static final class FailingCompaction {
        private FailingCompaction() {}

        public static void main(String[] args) throws IOException, InterruptedException {
            Path state = Path.of(args[0], "state");
            RocksStore store = RocksStore.open(state, failure -> {
                // RocksDB's threads come to Java without a name of ours.
                if (!Thread.currentThread().getName().startsWith("store-")) {
                    throw Halt.because(String.valueOf(failure.getMessage()), null);
                }
            });
            // Each flush makes a table with the same key, so a compaction soon reads them, and meets the damage.
            for (int table = 0; table < 50; table++) {
                store.write(1, rows -> rows.put(Store.Table.STATE, new byte[1], new byte[100]))
                        .thenCompose(_ -> store.flush())
                        .exceptionally(_ -> null)
                        .join();
                for (File file : Objects.requireNonNull(state.toFile().listFiles((_, name) -> name.endsWith(".sst")))) {
                    try (RandomAccessFile damaged = new RandomAccessFile(file, "rw")) {
                        damaged.writeLong(-1);
                    }
                }
            }
            Thread.sleep(Long.MAX_VALUE);
        }
    }
}
