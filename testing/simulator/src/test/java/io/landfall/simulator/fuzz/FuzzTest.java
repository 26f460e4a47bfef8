package io.landfall.simulator.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.member.BatchFuzzer;
import io.landfall.replication.member.RaftMessageFuzzer;
import io.landfall.replication.net.PeerConnectionFuzzer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/// Runs each Jazzer target in a JVM of its own. `-Dfuzz.times=100` makes the runs that much longer.
class FuzzTest {
    @Test
    void aDamagedLogShowsOnlyWhatWasWrittenAndIsNeverCurrentWithLess() throws Exception {
        fuzz(LogReaderFuzzer.class, 20_000);
    }

    @Test
    void aPeerConnectionDeliversOnlyWholeCheckedFramesAfterAWelcome() throws Exception {
        fuzz(PeerConnectionFuzzer.class, 50_000);
    }

    @Test
    void malformedRaftMessagesAreRejected() throws Exception {
        fuzz(RaftMessageFuzzer.class, 100_000);
    }

    @Test
    void noBatchStopsALeaderOrAFollower() throws Exception {
        fuzz(BatchFuzzer.class, 3_000);
    }

    @Test
    void malformedApplicationMessagesAreRejected() throws Exception {
        fuzz(ApplicationMessageFuzzer.class, 100_000);
    }

    private static void fuzz(Class<?> target, int runs) throws Exception {
        // Through a shell that forks. A direct child would inherit this process's peak of memory, and libFuzzer
        // would hold that against its limit.
        Process jazzer = new ProcessBuilder(
                        "sh",
                        "-c",
                        "\"$@\"; exit $?",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx512m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "com.code_intelligence.jazzer.Jazzer",
                        "--target_class=" + target.getName(),
                        "--instrumentation_includes=io.landfall.**",
                        "--custom_hook_includes=io.landfall.**",
                        "-runs=" + runs * Long.getLong("fuzz.times", 1),
                        "-len_control=0",
                        "-max_len=512",
                        "-seed=1")
                .directory(Path.of("target").toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(jazzer.getInputStream().readAllBytes(), UTF_8);
        String end = output.substring(Math.max(0, output.length() - 6000));
        assertThat(jazzer.waitFor()).as(end).isZero();
        assertThat(end).contains("DONE");
    }
}
