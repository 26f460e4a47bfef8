package io.landfall.system;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Starts this build on the folders of five nodes that an earlier build was killed on, which `formats/record` made.
/// They hold staged parts and open partials, and from format 9 on staged atomic parts, running expiries and a feed with
/// cuts. It must answer as that build did when it was started on them again.
class RecordedClustersTest {
    @ParameterizedTest
    @MethodSource("archives")
    void thisBuildGivesTheSameKeysChangesOutcomesAndPartials(Path archive, @TempDir Path dir) throws IOException {
        Command.run(Map.of(), "tar", "-xzf", archive.toString(), "-C", dir.toString())
                .succeeded();
        Command.Result export = Command.landfall("export", dir.resolve("node-0"), "orders", "--json");
        assertThat(export.succeeded().out().lines().map(Http::json))
                .containsExactlyElementsOf(Files.readAllLines(dir.resolve("export.jsonl")).stream()
                        .map(Http::json)
                        .toList());
        List<JsonNode> recorded = Files.readAllLines(dir.resolve("answers.jsonl")).stream()
                .map(Http::json)
                .toList();

        // A recording has its own ports and cluster ID, so other runs on this machine take turns with it.
        Path turn =
                Path.of("/tmp", "landfall-" + System.getProperty("user.name") + "-" + archive.getFileName() + ".lock");
        try (FileChannel lock = FileChannel.open(turn, CREATE, WRITE)) {
            lock.lock();
            LocalCluster nodes = LocalCluster.open(dir);
            try {
                nodes.setSettings(nodes.settings().withJvmOptions("-XX:TieredStopAtLevel=1", "-ea:io.landfall..."));
                nodes.members().forEach(nodes::forgetPosition);
                nodes.up();
                assertAnswers(new Http(nodes.node(0).api()), recorded);
                for (int node : nodes.members()) {
                    assertThat(nodes.data(node).resolve("set-aside")).doesNotExist();
                }
            } finally {
                nodes.destroy();
            }
        }
    }

    private static void assertAnswers(Http node, List<JsonNode> recorded) {
        assertThat(recorded.toString()).contains("PARTIAL", "LOST", "half-landed", "state-staged");
        for (JsonNode call : recorded) {
            String path = call.path("path").asText();
            String body = call.path("body").asText();
            if (path.startsWith("/v1/transactions/")) {
                Await.until(path + " has ended", () -> !node.get(path).body().contains("PENDING"));
            }
            if (path.equals("/v1/collections/quotes/scan")) {
                Await.until(
                        "the quotes have lapsed",
                        () -> !node.post(path, body).body().contains("-quote"));
            }
            JsonNode answer = (body.isEmpty() ? node.get(path) : node.post(path, body)).ok();
            if (path.endsWith("/feed")) {
                assertHas(path, partialsById(answer), partialsById(call.path("answer")));
            } else if (path.startsWith("/v1/changes?")) {
                assertHas(path, changesById(node, path), call.path("answer"));
            } else {
                assertHas(path, answer, call.path("answer"));
            }
        }
    }

    /// Follows the cluster's stream from a cursor to its end. Pages differ from one start to the next.
    private static JsonNode changesById(Http node, String path) {
        node.post("/v1/cuts", "{\"follow\": true}").ok();
        ObjectNode changes = JsonNodeFactory.instance.objectNode();
        JsonNode page = node.get(path).ok();
        while (true) {
            for (JsonNode transaction : page.findValues("transaction")) {
                String id = transaction.path("outcome").path("id").asText();
                assertThat(changes.replace(id, transaction.path("changes")))
                        .as("an earlier %s", id)
                        .isNull();
            }
            if (page.path("caughtUp").asBoolean()) {
                return changes;
            }
            page = node.get("/v1/changes?cursor=" + page.path("cursor").asText())
                    .ok();
        }
    }

    /// The feed keeps an order only within each ledger shard, and its cursors follow the order that it happens to have.
    private static JsonNode partialsById(JsonNode feed) {
        return JsonNodeFactory.instance
                .arrayNode()
                .addAll(feed.findValues("partial").stream()
                        .sorted(Comparator.comparing(
                                partial -> partial.path("id").asText()))
                        .toList());
    }

    /// A later build may add fields to an answer, and reword its message, which is not stored.
    private static void assertHas(String where, JsonNode actual, JsonNode expected) {
        if (expected.isObject()) {
            expected.properties().stream()
                    .filter(field -> !field.getKey().equals("message"))
                    .forEach(field ->
                            assertHas(where + " " + field.getKey(), actual.path(field.getKey()), field.getValue()));
        } else if (expected.isArray()) {
            assertThat(actual.size()).as("%s: %s", where, actual).isEqualTo(expected.size());
            for (int i = 0; i < expected.size(); i++) {
                assertHas(where + " " + i, actual.get(i), expected.get(i));
            }
        } else {
            assertThat(actual.toString()).as(where).isEqualTo(expected.toString());
        }
    }

    static List<Path> archives() throws IOException {
        try (Stream<Path> files =
                Files.list(Command.ROOT.resolve("testing/system-tests/src/test/resources/formats/clusters"))) {
            return files.sorted().toList();
        }
    }
}
