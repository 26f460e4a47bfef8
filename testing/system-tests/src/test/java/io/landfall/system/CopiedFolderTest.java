package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Landfall;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A copy of a local cluster's folder has the same ID and ports.
class CopiedFolderTest {
    @Test
    void aRunningCommandDoesNotGoOnWithTheCopy(@TempDir Path dir, @TempDir Path copied) throws IOException {
        LocalCluster original = LocalCluster.up(dir, TestCluster.settings(5));
        try (Landfall client = Landfall.connect(original.addresses()).withDeadline(Await.LIMIT)) {
            client.createCollection("orders");
            client.transact("of-the-original", tx -> tx.add("orders", "count", 1));
            try (Command follower = Command.start("changes", "orders", "--follow", "--deadline", "5m", "--dir", dir)) {
                Await.until(
                        "the follower has caught up",
                        () -> follower.outputSoFar().contains("of-the-original"));
                original.killAll();
                LocalCluster copy = copy(original, copied);
                try {
                    copy.up();
                    client.transact("of-the-copy", tx -> tx.add("orders", "count", 1));
                    Await.until(
                            "the follower ends or goes on",
                            () -> !follower.process().isAlive()
                                    || follower.outputSoFar().contains("of-the-copy"));
                } finally {
                    NodeLogs.collectAndDestroy(copy);
                }

                assertThat(follower.outputSoFar()).doesNotContain("of-the-copy");
                assertThat(follower.errorsSoFar()).contains("a copy of yours");
            }
        } finally {
            NodeLogs.collectAndDestroy(original);
        }
    }

    private static LocalCluster copy(LocalCluster original, Path to) throws IOException {
        Files.copy(original.dir().resolve("cluster.json"), to.resolve("cluster.json"));
        LocalCluster copy = LocalCluster.open(to);
        original.members().forEach(node -> original.copyData(node, copy.data(node)));
        return copy;
    }
}
