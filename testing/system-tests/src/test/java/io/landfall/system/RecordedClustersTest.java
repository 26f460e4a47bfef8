package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
        unpack(archive, dir);
        Command.Result export = Command.landfall("export", dir.resolve("node-0"), "orders", "--json");
        assertThat(export.succeeded().out()).isEqualTo(Files.readString(dir.resolve("export.jsonl")));
        Path recorded = dir.resolve("answers.jsonl");
        assertThat(recorded).content().contains("PARTIAL", "LOST", "half-landed", "state-staged");

        RecordedCluster.run(archive, dir, nodes -> {
            assertAnswers(new Http(nodes.node(0).api()), recorded);
            for (int node : nodes.members()) {
                assertThat(nodes.data(node).resolve("set-aside")).doesNotExist();
            }
        });
    }

    @Test
    void aClusterThatIsSeveralVersionsBehindIsFinalizedInOneStep(@TempDir Path dir) throws IOException {
        Path archive = Path.of("src/test/resources/formats/clusters/13.tar.gz").toAbsolutePath();
        unpack(archive, dir);
        RecordedCluster.run(archive, dir, nodes -> {
            Http node = new Http(nodes.node(0).api());
            assertThat(GatedFeatures.ofVersion14(node))
                    .allSatisfy(reply -> assertThat(reply.body()).contains("landfall upgrade finalize"));
            assertThat(GatedFeatures.ofVersion16(node, "orders").body()).contains("landfall upgrade finalize");

            Await.until(
                    "every node answers and pins",
                    () -> Command.landfall("upgrade", "finalize", "--dir", dir).exit() == 0);
            Await.until(
                    "every node has heard",
                    () -> nodes.members().stream()
                            .allMatch(each -> nodes.status(each)
                                    .filter(status -> status.getClusterVersion() == ClusterVersion.HIGHEST)
                                    .isPresent()));

            assertThat(GatedFeatures.ofVersion14(node)).allSatisfy(Http.Reply::ok);
        });
    }

    @Test
    void aConvoyThatWasCutOffKeepsItsWholeBlocksAndNoOtherInItsFoldersAndItsExports(@TempDir Path dir)
            throws IOException {
        Path archive = Path.of("src/test/resources/formats/convoys/15.tar.gz").toAbsolutePath();
        unpack(archive, dir);
        RecordedCluster.run(archive, dir, RecordedClustersTest::assertOnlyWholeBlocks);

        unpack(archive, Files.createDirectories(dir));
        try (Stream<Path> files = Files.walk(dir.resolve("export"))) {
            load(
                    dir.resolve("new"),
                    Stream.concat(
                            Stream.of("import", "--without-notes"),
                            files.filter(Files::isRegularFile).sorted()),
                    RecordedClustersTest::assertOnlyWholeBlocks);
        }
    }

    private static void assertOnlyWholeBlocks(LocalCluster nodes) {
        Http node = new Http(nodes.node(0).api());
        for (String collection : List.of("orders", "capacity")) {
            assertThat(node.post("/v1/collections/" + collection + "/scan", "{}")
                            .ok()
                            .findValuesAsText("key"))
                    .contains("saved", "logged")
                    .doesNotContain("split");
        }
        assertThat(node.get("/v1/transactions/logged").body()).contains("COMMITTED");
        assertThat(node.get("/v1/transactions/split").body()).doesNotContain("COMMITTED");
    }

    @ParameterizedTest
    @MethodSource("archivesWithBackups")
    void itRestoresTheirBackups(Path archive, @TempDir Path dir) throws IOException {
        unpack(archive, dir);
        assertLoads(
                dir.resolve("restored.jsonl"),
                Stream.of("restore", dir.resolve("backup"), "--undone", dir.resolve("undone.jsonl")));
    }

    @ParameterizedTest
    @MethodSource("archivesWithBackups")
    void itImportsTheirExports(Path archive, @TempDir Path dir) throws IOException {
        unpack(archive, dir);
        try (Stream<Path> files = Files.walk(dir.resolve("export"))) {
            assertLoads(
                    dir.resolve("imported.jsonl"),
                    Stream.concat(
                            Stream.of("import", "--allow-missing"),
                            files.filter(Files::isRegularFile).sorted()));
        }
    }

    private static void assertLoads(Path recorded, Stream<Object> command) throws IOException {
        assertThat(recorded).content().contains("state/sum", "reserved 2 of lane/1");
        load(
                recorded.resolveSibling("new"),
                command,
                nodes -> assertAnswers(new Http(nodes.node(0).api()), recorded));
    }

    /// Runs the command on a new cluster.
    private static void load(Path dir, Stream<Object> command, RecordedCluster.Use check) throws IOException {
        Command.landfall("cluster", "up", "--dir", dir, "--base-port", FreePorts.base())
                .succeeded();
        LocalCluster nodes = LocalCluster.open(dir);
        try {
            Command.landfall(Stream.concat(command, Stream.of("--dir", dir)).toArray())
                    .succeeded();
            check.on(nodes);
        } finally {
            NodeLogs.collectAndDestroy(nodes);
        }
    }

    private static void unpack(Path archive, Path dir) {
        Command.run(Map.of(), "tar", "-xzf", archive.toString(), "-C", dir.toString())
                .succeeded();
    }

    private static void assertAnswers(Http node, Path recorded) throws IOException {
        for (String line : Files.readAllLines(recorded)) {
            JsonNode call = Http.json(line);
            String path = call.path("path").asText();
            String body = call.path("body").asText();
            if (path.startsWith("/v1/transactions/")) {
                Await.until(path + " has ended", () -> !node.get(path).body().contains("PENDING"));
            }
            if (path.equals("/v1/collections/quotes/scan") && !line.contains("-quote")) {
                Await.until(
                        "the quotes have lapsed",
                        () -> !node.post(path, body).body().contains("-quote"));
            }
            JsonNode answer = (body.isEmpty() ? node.get(path) : node.post(path, body)).ok();
            if (path.equals("/v1/collections/holds/scan")
                    && line.contains("reserved 2 of lane/1")
                    && !lacksExpiries(recorded)) {
                assertThat(answer.findValue("expiry"))
                        .asString()
                        .contains("ttl", "deadline", "{\"collection\":\"holds\",\"key\":\"lane/1\",\"delta\":\"2\"}");
            }
            if (path.endsWith("/feed")) {
                assertHas(path, partialsById(answer), partialsById(call.path("answer")));
            } else if (path.startsWith("/v1/changes?")) {
                assertHas(path, changesById(node, path), call.path("answer"));
            } else {
                assertHas(path, answer, call.path("answer"));
            }
        }
    }

    /// Whether the answers are those after importing an export that was written before exports had expiries.
    private static boolean lacksExpiries(Path recorded) throws IOException {
        if (!recorded.endsWith("imported.jsonl")) {
            return false;
        }
        try (Stream<Path> files = Files.walk(recorded.resolveSibling("export"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file).contains("onExpiry")) {
                    return false;
                }
            }
        }
        return true;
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
    /// A null stands for a field that was absent.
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
        } else if (expected.isNull()) {
            assertThat(actual.isMissingNode()).as("%s: %s", where, actual).isTrue();
        } else if (where.endsWith(" expiry deadline")) {
            // It is worked out from the time that is left and this machine's clock, so it is never the same twice.
            assertThat(actual.isTextual()).as("%s: %s", where, actual).isTrue();
        } else {
            assertThat(actual.toString()).as(where).isEqualTo(expected.toString());
        }
    }

    static Stream<Path> archivesWithBackups() throws IOException {
        return archives().stream()
                .filter(archive -> !archive.getFileName().toString().matches("[4-8]\\..*"));
    }

    static List<Path> archives() throws IOException {
        try (Stream<Path> files =
                Files.list(Command.ROOT.resolve("testing/system-tests/src/test/resources/formats/clusters"))) {
            return files.sorted().toList();
        }
    }
}
