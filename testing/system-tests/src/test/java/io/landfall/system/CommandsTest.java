package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.api.NodeStatus;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.client.Settings;
import io.landfall.local.Admins;
import io.landfall.local.Formation;
import io.landfall.local.FreePorts;
import io.landfall.local.Health;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// `./landfall` as an operator types it.
class CommandsTest {
    private final int port = FreePorts.base();
    private final String first = "127.0.0.1:" + port;
    private final List<Command> running = new ArrayList<>();
    private final Path temp;
    private final Path dir;

    /// Runs before [#stopEverything], so it shows which of them had ended by themselves.
    @RegisterExtension
    final AfterTestExecutionCallback keepLogs = context -> {
        if (context.getExecutionException().isPresent() && !running.isEmpty()) {
            Path kept = Files.createDirectories(Path.of(
                    "target", "node-logs", context.getRequiredTestMethod().getName()));
            for (int i = 0; i < running.size(); i++) {
                String transcript = running.get(i).transcript();
                Files.writeString(kept.resolve("command-" + i + ".log"), transcript);
                System.err.println("Command " + i + ": " + transcript);
            }
        }
    };

    CommandsTest(@TempDir Path temp) {
        this.temp = temp;
        this.dir = temp.resolve("my cluster");
    }

    @AfterEach
    void stopEverything() {
        running.forEach(Command::close);
        if (LocalCluster.exists(dir)) {
            NodeLogs.collectAndDestroy(LocalCluster.open(dir));
        }
    }

    @Test
    void aLocalClusterOutlivesItsCommandAndKeepsItsFileAndItsData() throws IOException {
        landfall("cluster", "up", "--dir", dir, "--base-port", port, "--", "--loops=2")
                .succeeded();
        JsonNode nodes = nodesInFile();
        assertThat(nodes).hasSize(5);
        assertThat(nodes.at("/2/index").asInt()).isEqualTo(2);
        assertThat(nodes.at("/2/api").asText()).isEqualTo("127.0.0.1:" + (port + 2));
        assertThat(Path.of(nodes.at("/2/data").asText()))
                .isEqualTo(dir.toRealPath().resolve("node-2"))
                .isNotEmptyDirectory();
        Command.Result told = Await.present(
                "status can tell, which it cannot while a node stands still",
                () -> Optional.of(landfall("status", "--cluster", first))
                        .filter(result -> !result.out().contains("Cannot tell")));
        assertThat(told.succeeded().out()).contains("can take 2 more failures");
        book();

        ProcessHandle.of(nodes.at("/2/pid").asLong()).orElseThrow().destroyForcibly();
        Await.until("status shows the failure", () -> {
            JsonNode status = landfall("status", "--cluster", first, "--json").json();
            return status.path("failures_tolerated").asInt() == 1
                    && status.at("/nodes/2/state").asText().equals("UNREACHABLE");
        });
        landfall("cluster", "start", 2, "--dir", dir).succeeded();
        assertThat(nodesInFile().at("/2/pid")).isNotEqualTo(nodes.at("/2/pid"));

        JsonNode before = nodesInFile();
        landfall("cluster", "up", "--dir", dir).succeeded();
        assertThat(nodesInFile()).as("up leaves running nodes alone").isEqualTo(before);
        assertThat(landfall("node", "--data", dir.resolve("node-1"), "--api", "127.0.0.1:" + (port + 9))
                        .error())
                .contains("in use");
        assertThat(new Http(first).post("/v1/admin/faults", "{}").refused(403)).contains("--test-faults");

        landfall("cluster", "down", "--dir", dir).succeeded();
        assertThat(landfall("status", "--dir", dir).error()).contains("no node answers");
        landfall("cluster", "up", "--dir", dir).succeeded();
        assertThat(new Http(first).read("orders", "n").path("int").asInt()).isEqualTo(1);

        JsonNode bench = landfall("bench", "--cluster", first, "--rate", 100, "--seconds", 3, "--json")
                .succeeded()
                .json();
        assertThat(bench.path("committed").asInt()).isPositive();
        assertThat(bench.path("wrong").asInt(-1)).isZero();
    }

    @Test
    void nodesRunInTheForegroundAndWaitForInit() throws IOException {
        List<String> addresses =
                IntStream.range(0, 5).mapToObj(i -> "127.0.0.1:" + (port + i)).toList();
        for (int i = 0; i < 5; i++) {
            running.add(Command.start("node", "--data", temp.resolve("node-" + i), "--api", addresses.get(i)));
        }
        Await.until(
                "an empty node answers",
                () -> landfall("status", "--cluster", first).out().contains("landfall init"));

        String all = String.join(",", addresses);
        JsonNode formed = landfall("init", all, "--json").succeeded().json();
        book();
        JsonNode again = landfall("init", all, "--json").succeeded().json();

        assertThat(again.path("cluster")).isEqualTo(formed.path("cluster"));
        assertThat(new Http(addresses.getLast()).read("orders", "n").path("int").asInt())
                .isEqualTo(1);

        // A member needs no token to start, and an empty node whose join is refused says so.
        running.getLast().close();
        running.add(Command.start(
                "node",
                "--data",
                temp.resolve("node-4"),
                "--api",
                addresses.getLast(),
                "--join",
                first,
                "--token-file",
                temp.resolve("deleted.token")));
        Await.until(
                "the member is back",
                () -> landfall("status", "--cluster", addresses.getLast()).exit() == 0);
        Command.Result refused = landfall(
                "node",
                "--data",
                temp.resolve("other"),
                "--api",
                "127.0.0.1:" + (port + 5),
                "--join",
                first,
                "--token-file",
                temp.resolve("deleted.token"));
        assertThat(refused.exit()).isEqualTo(1);
        assertThat(refused.err()).contains("deleted.token").doesNotContain("signal");

        // One of these folders in a local cluster, which is another cluster.
        running.forEach(Command::close);
        Files.move(temp.resolve("node-3"), Files.createDirectories(dir).resolve("node-3"));
        assertThat(landfall("cluster", "up", "--dir", dir, "--base-port", port).error())
                .contains("node 3", "is from cluster " + formed.path("cluster").asText());
        assertThat(dir.resolve("node-3/identity")).exists();
        try (LocalCluster local = LocalCluster.open(dir)) {
            assertThat(local.members()).noneMatch(local::isRunning);
        }
        for (int i = 0; i < 5; i++) {
            Files.deleteIfExists(
                    Path.of("/dev/shm/landfall-" + formed.path("cluster").asText() + "@" + i));
        }
    }

    /// All three have seen five empty nodes, and each has its own name for the cluster and its own order.
    @Test
    void ofThreeInitsAtOnceOneFormsTheCluster() throws IOException {
        List<String> addresses =
                IntStream.range(0, 5).mapToObj(i -> "127.0.0.1:" + (port + i)).toList();
        addresses.forEach(api -> running.add(Command.start("node", "--data", temp.resolve(api), "--api", api)));
        try (Admins admins = new Admins()) {
            assertThat(admins.awaitAll(addresses, Await.LIMIT, _ -> true)).isTrue();
            List<Map<String, NodeStatus>> views = new ArrayList<>();
            for (int init = 0; init < 3; init++) {
                List<String> order = new ArrayList<>(addresses);
                Collections.rotate(order, 2 * init);
                views.add(admins.statuses(order, false));
            }
            List<CompletableFuture<Boolean>> inits = views.stream()
                    .map(view -> CompletableFuture.supplyAsync(
                            () -> Formation.formIfEmpty(
                                    admins, view, UUID.randomUUID().toString(), 1),
                            Thread::startVirtualThread))
                    .toList();

            assertThat(inits).map(CompletableFuture::join).containsExactlyInAnyOrder(true, false, false);
            assertThat(admins.awaitAll(addresses, Await.LIMIT, status -> status.getState() == NodeStatus.State.SERVING))
                    .isTrue();
            String cluster = Health.ask(admins, addresses).cluster().orElseThrow();
            running.forEach(Command::close);
            for (int i = 0; i < 5; i++) {
                Files.deleteIfExists(Path.of("/dev/shm/landfall-" + cluster + "@" + i));
            }
        }
    }

    @Test
    void theTortureKeepsItsEvidenceInANewFolder() {
        landfall("torture", "--scenario", "crashes", "--seconds", 3, "--dir", temp.resolve("evidence"))
                .succeeded();
        assertThat(temp.resolve("evidence")).isNotEmptyDirectory();
    }

    @Test
    void aTakenPortIsExplained() throws IOException {
        try (var _ = new ServerSocket(port + 3, 1, InetAddress.getLoopbackAddress())) {
            assertThat(landfall("cluster", "up", "--dir", dir, "--base-port", port)
                            .error())
                    .contains("port " + (port + 3) + " is in use", "--base-port");
            assertThat(landfall("node", "--data", temp.resolve("node"), "--api", "127.0.0.1:" + (port + 3))
                            .error())
                    .contains(":" + (port + 3), "--api");
        }
    }

    @Test
    void downSparesAProcessThatOnlyHasANodesOldPid() throws IOException {
        LocalCluster.create(dir, TestCluster.settings(5)).close();
        Command bystander = new Command(Map.of(), List.of("sleep", "600"));
        running.add(bystander);
        Path file = dir.resolve("cluster.json");
        Files.writeString(
                file,
                Files.readString(file)
                        .replace(
                                "\"pid\" : 0",
                                "\"pid\" : " + bystander.process().pid()));
        assertThat(nodesInFile().at("/0/pid").asLong())
                .isEqualTo(bystander.process().pid());

        landfall("cluster", "down", "--dir", dir).succeeded();

        assertThat(bystander.process().isAlive()).isTrue();
    }

    @Test
    void aMistakeGetsOneLineThatSaysWhatToDo() {
        assertThat(landfall("stauts").error()).contains("--help");
        assertThat(landfall("cluster", "up").error()).contains("--dir");
        assertThat(landfall("cluster", "down", "--dir", dir).error()).contains("cluster up");
        assertThat(landfall("cluster", "up", "--dir", dir, "--nodes", 2).error())
                .contains("5 to 100");
        assertThat(landfall("status", "--cluster", "no port").error()).contains("HOST:PORT");
        assertThat(landfall("init", first, "--wait", 0).error()).contains("no node answers at " + first);
    }

    private JsonNode nodesInFile() throws IOException {
        return Http.json(Files.readString(dir.resolve("cluster.json"))).path("nodes");
    }

    private void book() {
        try (Landfall landfall = Landfall.connect(first, Settings.defaults().withDiscovery(false))
                .withDeadline(Await.LIMIT)) {
            landfall.createCollection("orders");
            assertThat(landfall.transact("booking", tx -> tx.add("orders", "n", 1)))
                    .isInstanceOf(Outcome.Committed.class);
        }
    }
}
