package io.landfall.storage;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// A process whose wall clock is set back at the worst moment. It needs a C compiler.
@EnabledOnOs(OS.LINUX)
class WallClockTest {
    private static final int MOST_FLUSHES = 200;

    /// Flushes until the clock has been set back in the middle of one, twice.
    static final class Flusher {
        public static void main(String[] arguments) throws IOException {
            Path stepIf = Path.of(arguments[1]);
            SplittableRandom random = new SplittableRandom(1);
            try (RocksStore store = RocksStore.open(Path.of(arguments[0]), _ -> {})) {
                for (int step = 0; step < 2; step++) {
                    Files.createFile(stepIf);
                    for (int flush = 0; Files.exists(stepIf) && flush < MOST_FLUSHES; flush++) {
                        byte[] noise = new byte[8 << 20];
                        random.nextBytes(noise);
                        store.write(1, rows -> rows.put(Store.Table.KEYS, new byte[1], noise))
                                .join();
                        store.flush().join();
                    }
                }
            }
        }
    }

    @Test
    void aFlushGoesOnWhenTheClockIsSetBackWhileItWaitsForItsRate(@TempDir Path temp) throws Exception {
        Path stepIf = temp.resolve("step");
        Path output = temp.resolve("output");
        ProcessBuilder flusher = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Flusher.class.getName(),
                        temp.resolve("state").toString(),
                        stepIf.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        flusher.environment()
                .put(
                        "LD_PRELOAD",
                        Shims.compile("src/test/resources/clock-steps-back.c", temp)
                                .toString());
        flusher.environment().put("STEP_IF", stepIf.toString());

        Process process = flusher.start();
        try {
            assertThat(process.waitFor(2, MINUTES)).as("its flushes end").isTrue();
        } finally {
            process.destroyForcibly().waitFor();
        }

        assertThat(process.exitValue()).as(Files.readString(output)).isZero();
        assertThat(stepIf).as("the clock was set back").doesNotExist();
    }
}
