package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.Status;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.local.LocalCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Starts this build on folders whose histories an earlier one really damaged, which `formats/record-holes` made.
class HistoryHolesTest {
    private static final Path ARCHIVE =
            Command.ROOT.resolve("testing/system-tests/src/test/resources/formats/holes.tar.xz");

    @Test
    void aHoleIsHealedIfAnyReplicaCanAndIsOtherwiseAnError(@TempDir Path dir) throws IOException {
        Command.run(Map.of(), "tar", "-xf", ARCHIVE.toString(), "-C", dir.toString())
                .succeeded();
        JsonNode holes = Http.json(Files.readString(dir.resolve("holes.json"))).path("holes");

        RecordedCluster.run(ARCHIVE, dir, nodes -> {
            nodes.members().forEach(nodes::expectDamage);
            for (int node : nodes.members()) {
                long damaged = holes.valueStream()
                        .filter(byNode -> !byNode.get(node).isEmpty())
                        .count();
                Await.until("node " + node + " finds its holes, unasked", () -> damagedGroups(nodes, node) == damaged);
            }
            holes.forEachEntry((name, byNode) -> {
                List<Integer> sound = IntStream.range(0, 5)
                        .filter(node -> byNode.get(node).isEmpty())
                        .boxed()
                        .toList();
                if (sound.isEmpty()) {
                    assertLost(nodes, name, byNode.get(0));
                } else {
                    assertHealed(nodes, name, sound.getFirst());
                }
            });
        });
    }

    private static long damagedGroups(LocalCluster nodes, int node) {
        return contentOf(new File(nodes.node(node).log()))
                .lines()
                .filter(line -> line.contains("its history is damaged"))
                .map(line -> line.replaceAll(".*Group (\\d+):.*", "$1"))
                .distinct()
                .count();
    }

    private static void assertHealed(LocalCluster nodes, String name, int sound) {
        Http source = new Http(nodes.node(sound).api());
        String path = source.changesAfter(name).replace("?", "?local=true&detail=true&");
        long revision = source.post("/v1/collections/" + name + "/scan", "{}")
                .ok()
                .path("revision")
                .asLong();
        long pruned =
                Http.json(source.get(path + 0).body()).path("prunedThrough").asLong();
        List<JsonNode> pages = nodes.members().stream()
                .map(node -> new Http(nodes.node(node).api()))
                .map(node -> {
                    Await.until(
                            "it is up to date",
                            () -> node.get(path + revision)
                                            .ok()
                                            .path("revision")
                                            .asLong()
                                    == revision);
                    return node.get(path + pruned).ok().path("changes");
                })
                .toList();

        assertThat(pages.get(sound)
                        .valueStream()
                        .map(change -> change.path("revision").asLong()))
                .isEqualTo(LongStream.rangeClosed(pruned + 1, revision).boxed().toList());
        assertThat(pages.stream().distinct().count())
                .as("different histories of " + name)
                .isEqualTo(1);
    }

    private static void assertLost(LocalCluster nodes, String name, JsonNode hole) {
        long first = hole.get(0).asLong();
        long last = hole.get(hole.size() - 1).asLong();
        String which = "revisions " + first + " to " + last;
        Http http = new Http(nodes.node(0).api());
        String cursor = name + ":" + (first - 1) + "@" + http.clusterId();
        assertThat(landfall(
                                "changes",
                                name,
                                "--cursor",
                                cursor,
                                "--cluster",
                                nodes.node(0).api())
                        .error())
                .contains(which);
        try (Landfall landfall = Landfall.connect(nodes.addresses()).withDeadline(Await.LIMIT)) {
            assertThatThrownBy(() ->
                            landfall.followChanges(name, cursor).iterator().next())
                    .hasMessageContaining(which)
                    .isInstanceOfSatisfying(
                            LandfallException.class, e -> assertThat(e.code()).isEqualTo(Status.Code.DATA_LOSS));
            assertThat(landfall.read(name, "k0").getInt()).isGreaterThanOrEqualTo(last);
            var _ = landfall.transact(name + "-later", tx -> tx.put(name, "long/" + last, "later"));
            assertThat(http.get(http.changesAfter(name) + last + "&detail=true").body())
                    .contains(name + "-later");
        }
    }
}
