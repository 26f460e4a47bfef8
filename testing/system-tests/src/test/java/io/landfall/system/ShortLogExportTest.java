package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An earlier copy of a log is sound in every byte, so only its node's note can show that it lacks its end.
class ShortLogExportTest {
    @RegisterExtension
    static final TestCluster fresh = new TestCluster(5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logsThatLackTheirEndsStopTheImport(boolean afterAReboot, @TempDir Path dir) throws IOException {
        LocalCluster old = LocalCluster.up(dir.resolve("old"), TestCluster.settings(5));
        try (Landfall client = Landfall.connect(old.addresses()).withDeadline(Await.LIMIT)) {
            client.createCollection("a");
            assertThat(client.transact("early", tx -> tx.put("a", "early", 1))).isInstanceOf(Outcome.Committed.class);
            CaughtUp.awaitInEveryFolder(old, client);
            old.killAll();
            for (int node : old.members()) {
                Command.run(
                                Map.of(),
                                "cp",
                                "-a",
                                old.data(node).toString(),
                                dir.resolve("copy-" + node).toString())
                        .succeeded();
            }
            old.up();
            assertThat(client.transact("late", tx -> tx.put("a", "late", 1))).isInstanceOf(Outcome.Committed.class);
            old.killAll();
            for (int node : ImportOutcomesTest.SURVIVORS) {
                if (afterAReboot) {
                    old.forgetPosition(node);
                }
                landfall("export", dir.resolve("copy-" + node), "--to", dir.resolve("export/" + node))
                        .succeeded();
            }
            for (int node : old.members()) {
                if (afterAReboot && !ImportOutcomesTest.SURVIVORS.contains(node)) {
                    old.forgetPosition(node);
                    landfall("export", dir.resolve("copy-" + node), "--to", dir.resolve("others/" + node))
                            .succeeded();
                }
            }
        } finally {
            NodeLogs.collectAndDestroy(old);
        }

        assertThat(refusalOf(dir.resolve("export"))).contains("copy of a may lack confirmed writes", "--allow-missing");
        if (afterAReboot) {
            Files.move(dir.resolve("others"), dir.resolve("export/others"));
            assertThat(refusalOf(dir.resolve("export"))).contains("nothing was loaded", "--without-notes");
        }
    }

    private static String refusalOf(Path exports) throws IOException {
        try (Stream<Path> files = Files.walk(exports)) {
            Command.Result stopped = landfall(Stream.concat(
                            Stream.of(
                                    "import",
                                    "--in-doubt",
                                    "include",
                                    "--cluster",
                                    String.join(",", fresh.nodes().addresses())),
                            files.filter(Files::isRegularFile))
                    .toArray());

            assertThat(stopped.exit()).isEqualTo(1);
            assertThat(fresh.client().listCollections()).isEmpty();
            return stopped.err();
        }
    }
}
