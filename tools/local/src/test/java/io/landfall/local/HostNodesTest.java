package io.landfall.local;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNodesTest {
    @Test
    void downStopsEveryNodeAlthoughAnEarlierFolderHasBeenDeleted(@TempDir Path dir)
            throws IOException, InterruptedException {
        Path folder = Files.createDirectories(dir.toRealPath().resolve("node-1"));
        // It waits for its input, and has the argument by which a node's process is recognised.
        Process node = new ProcessBuilder("sh", "-c", "read line", "-Dlandfall.local=" + folder).start();
        try {
            assertThat(Poll.until(
                            Duration.ofSeconds(30),
                            () -> node.info().commandLine().orElse("").contains("-Dlandfall.local")))
                    .isTrue();
            Files.writeString(folder.resolve("pid"), node.pid() + "\n");

            new HostNodes(dir).down();

            assertThat(node.waitFor(10, SECONDS)).isTrue();
        } finally {
            node.destroyForcibly();
        }
    }
}
