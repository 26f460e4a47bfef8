package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.landfall.replication.loop.Contention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ContentionMeterTest {
    private static final long SECOND = 1_000_000_000;

    @TempDir
    Path proc;

    /// The node may use cores 1 and 32. In a second they run programs for 1.5 s, of which 1 s is its own.
    @Test
    void onlyOtherProgramsOnTheNodesCoresCountAndOnlyTheWaitsOfItsLoops() throws IOException {
        write("self/status", "Name:\tjava\nCpus_allowed:\t01,00000002\nCpus_allowed_list:\t1,32\n");
        write("self/task/1/comm", "C2 CompilerThre\n");
        write("self/task/2/comm", "loop-3-1\n");
        write("self/task/3/comm", "network-2-1\n");
        pass(1);
        ContentionMeter meter = new ContentionMeter(proc);
        ContentionMeter.Reading before = meter.read(SECOND);
        pass(2);

        assertThat(meter.read(2 * SECOND).since(before)).isEqualTo(new Contention(0.25, 0.2));
    }

    @Test
    void thisKernelsFilesCanBeRead() throws IOException {
        assumeTrue(Files.exists(Path.of("/proc/self/schedstat")));
        assertThat(new ContentionMeter(Path.of("/proc")).read(0).cores()).isPositive();
    }

    private void pass(int seconds) throws IOException {
        write(
                "stat",
                "cpu  %d 0 0\ncpu0 %d 0 0\ncpu1 %d 0 %d\ncpu32 %d 0 0\nintr 5 5\n"
                        .formatted(250 * seconds, 100 * seconds, 70 * seconds, 30 * seconds, 80 * seconds));
        write("self/stat", "7 (a) b) S 1 7 7 0 -1 4 9 0 0 0 %d 3 0 0\n".formatted(100 * seconds));
        write("self/task/1/schedstat", "1 %d 1\n".formatted(seconds * SECOND));
        write("self/task/2/schedstat", "1 %d 1\n".formatted(seconds * SECOND / 5));
        write("self/task/3/schedstat", "1 %d 1\n".formatted(seconds * SECOND / 10));
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(proc.resolve(name).getParent());
        Files.writeString(proc.resolve(name), text);
    }
}
