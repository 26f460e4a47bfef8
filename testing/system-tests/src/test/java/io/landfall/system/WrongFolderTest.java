package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Landfall;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// `--dir` names a cluster, and not whatever has its ports.
class WrongFolderTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    @Test
    void aStoppedClustersFolderDoesNotReachTheClusterThatHasItsPorts(@TempDir Path dir) throws IOException {
        LocalCluster.create(dir, cluster.nodes().settings()).close();
        String described = Files.readString(dir.resolve("cluster.json"));

        assertRefused("resolve", "booking-81", "--dir", dir);
        assertRefused("cluster", "drain", 2, "--dir", dir);
        assertRefused("cluster", "replace", 2, "--dir", dir);
        assertRefused("cluster", "add", "--dir", dir);

        assertThat(cluster.client().lookup("booking-81")).isEmpty();
        assertThat(dir.resolve("cluster.json")).hasContent(described);
    }

    @Test
    void aCopyOfTheFolderDoesNotReachTheOriginal(@TempDir Path dir) throws IOException {
        Files.copy(cluster.nodes().dir().resolve("cluster.json"), dir.resolve("cluster.json"));

        assertRefused("status", "--dir", dir);
    }

    @Test
    void aRunningCommandDoesNotReachALaterClusterOnItsPorts(@TempDir Path dir) throws IOException {
        LocalCluster first = cluster.nodes();
        String orders = cluster.newCollection("orders");
        cluster.client().transact("of-the-first", tx -> tx.add(orders, "count", 1));

        try (Command follower =
                Command.start("changes", orders, "--follow", "--deadline", "5m", "--dir", first.dir())) {
            Await.until(
                    "the follower has caught up", () -> follower.outputSoFar().contains("of-the-first"));
            first.killAll();
            LocalCluster later = LocalCluster.create(dir, first.settings());
            try (Landfall client = Landfall.connect(later.addresses()).withDeadline(Await.LIMIT)) {
                // It would end if it came before the collection and its revision.
                signal(follower, "-STOP");
                try {
                    later.up();
                    client.createCollection(orders);
                    client.transact("filler", tx -> tx.add(orders, "count", 1));
                    client.transact("of-the-later", tx -> tx.add(orders, "count", 1));
                } finally {
                    signal(follower, "-CONT");
                }
                Await.until(
                        "the follower ends or goes on",
                        () -> !follower.process().isAlive()
                                || follower.outputSoFar().contains("of-the-later"));
            } finally {
                NodeLogs.collectAndDestroy(later);
            }

            assertThat(follower.outputSoFar()).doesNotContain("of-the-later");
            assertThat(follower.errorsSoFar()).contains("belongs to another cluster");
        }
    }

    private static void signal(Command command, String signal) {
        Command.run(
                        Map.of(),
                        "sh",
                        "-c",
                        "kill " + signal + " " + command.process().pid())
                .succeeded();
    }

    private static void assertRefused(Object... command) {
        assertThat(landfall(command).error()).contains("is not running, and another node answers");
    }
}
