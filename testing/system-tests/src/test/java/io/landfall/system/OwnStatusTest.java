package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A node does not pass for sound when it may not be.
class OwnStatusTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5, settings -> settings);

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void aProcessThatHasSleptWaitsUntilAPeerAnswersIt() throws InterruptedException {
        nodes.members().forEach(nodes::pause);
        Thread.sleep(Duration.ofSeconds(4));

        nodes.resume(0);

        assertThat(cluster.status(0).getState()).isEqualTo(NodeStatus.State.WAITING);
    }

    @Test
    void aBenchmarkFailsIfANodeHealsMeanwhile() throws IOException {
        nodes.expectDamage(1);
        try (Command bench = Command.start("bench", "--cluster", cluster.addresses(), "--rate", 50, "--seconds", 10)) {
            Await.until("it measures", () -> bench.errorsSoFar().contains(" open"));
            replaceNewestSegment(nodes.data(1).resolve("log"));

            Command.Result result = bench.finish();

            assertThat(result.out())
                    .contains("MISHAP: the node at " + nodes.node(1).api(), "Every answer agrees");
            assertThat(result.exit()).isOne();
        }
    }

    private static void replaceNewestSegment(Path log) throws IOException {
        try (Stream<Path> files = Files.list(log)) {
            Path newest = files.filter(file -> file.toString().endsWith(".log"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            Files.move(Files.copy(newest, log.resolve("copy")), newest, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
