package io.landfall.system;

import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.bench.BenchCommand;
import io.landfall.local.FreePorts;
import io.landfall.ycsb.LandfallDb;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/// The benchmark's counting and checking. Nothing here is timed.
class BenchTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--rate 200 --collections 15",
                "--rate 200 --collections 15 --add --workload moving-hot --move-every 0.5",
                "--rate 200 --collections 15 --workload hot-parts",
                "--rate 200 --collections 15 --workload shippers --shippers 3000",
                "--rate 200 --workload one-key-add",
                "--clients 10 --workload one-key-rmw",
                "--clients 5 --workload crossing --whole-collection"
            })
    void everyWorkloadChecksOutOnTopOfEarlierRuns(String options) {
        JsonNode result = bench(options + " --seconds 1.5").succeeded().json();

        assertThat(result.path("committed").asLong()).isPositive();
        assertThat(Stream.of("wrong", "unchecked", "failed", "partial", "refused"))
                .allMatch(count -> result.path(count).asLong(-1) == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDrawnWorkloadWithEverythingInItChecksOut(boolean saleByRmw) {
        String figures =
                "collections=10,most_parts=4,most_ops=3,records=500,counters=500,median_bytes=300,size_spread=2,"
                        + "inserts=1,puts=1,rewrites=1,deletes=1,checks=2,adds=1,rmws=1,reads_per_booking=1,resend_share=0.2,"
                        + "heat_moves_every=0.5,burst_factor=2,burst_every=1,burst_length=0.2,"
                        + "sale_share=0.3,sale_length=1,sale_cover=0.3,sale_by_rmw=" + saleByRmw;

        JsonNode result = bench("--workload drawn --rate 100 --seconds 2 --set " + figures)
                .succeeded()
                .json();

        assertThat(Stream.of("/committed", "/refused", "/repeated", "/reads/count"))
                .allMatch(count -> result.at(count).asLong() > 0);
        assertThat(result.path("failed").asLong(-1)).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " --add"})
    void aSellOutSellsExactlyTheStock(String how) {
        JsonNode result = bench("--workload sell-out --stock 20 --rate 50 --seconds 1 --seed " + how.length() + how)
                .succeeded()
                .json();

        assertThat(result.path("sale").path("sold").asLong()).isEqualTo(20);
        assertThat(result.path("refused").asLong()).isPositive();
    }

    @Test
    void replaysEveryOperationAndARepeatedIdHasNoSecondEffect(@TempDir Path dir) throws IOException {
        String booking = """
            {"stock": [{"op": "add", "key": "a", "delta": -2, "min": 0}, {"op": "rmw", "key": "r", "delta": 7}],
             "orders": [{"op": "insert", "key": "o/1", "bytes": 200}, {"op": "check", "key": "shipper"}]}""".replace("\n", "");
        Path trace = Files.writeString(dir.resolve("trace.jsonl"), """
            {"trace": 1, "name": "all", "collections": ["orders", "stock"]}
            {"load": "stock", "key": "a", "int": 5}
            {"load": "orders", "key": "shipper", "bytes": 120}
            {"load": "orders", "key": "quote", "bytes": 10}
            {"at": 0, "id": "b-1", "parts": BOOKING}
            {"at": 0, "id": "b-1", "parts": BOOKING}
            {"at": 0, "id": "b-2", "parts": {"orders": [{"op": "put", "key": "p", "bytes": 3}, {"op": "delete", "key": "quote"}, {"op": "delete", "key": "never"}], "stock": [{"op": "check", "key": "none"}]}}
            {"at": 0, "id": "b-3", "parts": {"stock": [{"op": "add", "key": "a", "delta": -9, "min": 0}]}}
            {"at": 0, "id": "b-4", "parts": {"stock": [{"op": "rmw", "key": "a", "delta": 9, "max": 10}]}}
            {"at": 0, "id": "b-5", "parts": {"orders": [{"op": "insert", "key": "shipper", "bytes": 1}]}}
            {"at": 0, "id": "b-6", "parts": {"orders": [{"op": "add", "key": "shipper", "delta": 1}]}}
            {"at": 0.5, "get": {"orders": ["o/1", "shipper", "quote"], "stock": ["a"]}}
            {"at": 1, "id": "b-1", "parts": BOOKING}
            """.replace("BOOKING", booking));

        JsonNode first = bench("--trace " + trace).succeeded().json();
        assertThat(Stream.of("offered", "committed", "refused", "repeated")
                        .map(count -> first.path(count).asInt()))
                .containsExactly(8, 2, 4, 2);
        assertThat(first.path("reads").path("count").asInt()).isEqualTo(1);
        assertThat(first.path("replicas_compared").asInt()).isBetween(2 * 3, 2 * 5);
        assertThat(cluster.client().read("stock", "a").getInt()).isEqualTo(3);

        assertThat(bench("--trace " + trace)
                        .succeeded()
                        .json()
                        .path("committed")
                        .asInt(-1))
                .isZero();
        assertThat(cluster.client().read("stock", "r").getInt()).isEqualTo(7);
    }

    /// Four bookings at a time take a lane's last pallet, and none can pay. So a run may give up on a staged value
    /// that never commits, and the next be refused for another key.
    @Test
    void aRefusalIsJudgedByTheLastRunOfItsFunction(@TempDir Path dir) throws IOException {
        StringBuilder lines = new StringBuilder("""
                {"trace": 1, "name": "unpaid", "collections": ["pallets", "purses"]}
                """);
        IntStream.range(0, 25).forEach(lane -> lines.append("""
                {"load": "pallets", "key": "lane/%d", "int": 1}
                """.formatted(lane)));
        IntStream.range(0, 100).forEach(i -> lines.append("""
                {"at": %s, "id": "unpaid-%d", "parts": {\
                "pallets": [{"op": "rmw", "key": "lane/%d", "delta": -1, "min": 0}], \
                "purses": [{"op": "add", "key": "a%d", "delta": -5, "min": 0}]}}
                """.formatted(Math.floorDiv(i, 4) / 25.0, i, i / 4, i)));

        JsonNode result = bench("--trace " + Files.writeString(dir.resolve("trace.jsonl"), lines))
                .succeeded()
                .json();

        assertThat(result.path("refused").asLong()).isPositive();
        assertThat(result.path("wrong").asLong(-1)).isZero();
    }

    @Test
    void tracedBookingsAreFollowedThroughBothRounds(@TempDir Path dir) {
        Path picture = dir.resolve("hops.svg");

        JsonNode result = bench("--rate 100 --seconds 1 --collections 15 --hops-every 1 --hops " + picture)
                .succeeded()
                .json();

        assertThat(result.at("/hops/bookings").asLong())
                .isEqualTo(result.path("committed").asLong());
        assertThat(result.at("/hops/legs"))
                .filteredOn(leg -> leg.path("name").asText().startsWith("round that"))
                .hasSize(2)
                .allMatch(leg -> leg.path("mean_ms").asDouble() > 0);
        assertThat(picture).content().contains("round that commits");
    }

    /// Generators on separate machines are separate tenants, and each then has only a small share of a node's memory.
    @Test
    void bookingsAreTracedWhenTheNodesKeepManyHopsAndServeOtherTenants(@TempDir Path dir) {
        List<String> collections = cluster.newCollections("traced", 3);
        IntStream.range(0, 3_000)
                .mapToObj(_ -> cluster.client().async().transact(unique("traced-" + "n".repeat(230)), tx -> {
                    collections.forEach(collection -> tx.add(collection, "count", 1));
                    return CompletableFuture.completedFuture(null);
                }))
                .toList()
                .forEach(CompletableFuture::join);
        AtomicBoolean over = new AtomicBoolean();
        List<CompletableFuture<Void>> tenants = Stream.of("127.0.0.2", "127.0.0.3")
                .map(source ->
                        CompletableFuture.runAsync(() -> callEveryNode(source, over), Thread::startVirtualThread))
                .toList();

        Command.Result run = bench(
                "--rate 100 --seconds 1 --collections 15 --hops-every 1 --hops " + dir.resolve("hops.svg"),
                () -> over.set(true));
        over.set(true);
        tenants.forEach(CompletableFuture::join);

        JsonNode result = run.succeeded().json();
        assertThat(result.at("/hops/bookings").asLong())
                .isPositive()
                .isEqualTo(result.path("committed").asLong());
    }

    private static void callEveryNode(String source, AtomicBoolean over) {
        try (HttpClient http = HttpClient.newBuilder()
                .localAddress(InetAddress.ofLiteral(source))
                .build()) {
            while (!over.get()) {
                for (String node : cluster.nodes().addresses()) {
                    URI clock = URI.create("http://" + node + "/v1/admin/hops?clock_only=true");
                    http.sendAsync(HttpRequest.newBuilder(clock).build(), HttpResponse.BodyHandlers.discarding())
                            .join();
                }
            }
        }
    }

    @Test
    void anEffectThatNoOutcomeReportedFailsTheRun() {
        Runnable secondEffect = () -> cluster.client().transact(unique("rogue"), tx -> tx.add("one-key", "stock", -1));

        Command.Result result = bench("--workload one-key-add --rate 100 --seconds 0.5", secondEffect);

        assertThat(result.exit()).isEqualTo(1);
        assertThat(result.json().path("wrong").asInt()).isEqualTo(1);
        assertThat(result.json().path("problems").toString()).contains("rogue");
    }

    @Test
    void aRunWhoseChangesCannotBeReadFailsAsUncheckedAndNotAsWrong() {
        Http http = cluster.http(0);
        Runnable prune = () -> {
            long last = cluster.client().read("one-key", List.of("stock")).getRevision();
            http.post("/v1/admin/retention", "{\"changes\": \"1s\"}").ok();
            String changes = http.changesAfter("one-key") + (last - 1);
            Await.until("the changes are pruned", () -> http.get(changes).code() == 400);
            http.post("/v1/admin/retention", "{\"changes\": \"0s\"}").ok();
        };

        Command.Result result = bench("--workload one-key-add --rate 100 --seconds 0.5", prune);

        assertThat(result.exit()).isEqualTo(1);
        assertThat(result.json().path("wrong").asInt(-1)).isZero();
        assertThat(result.json().path("unchecked").asInt()).isPositive();
    }

    @Test
    void aRunUnderARetentionIsCheckedWholeThoughItsChangesAreGone() {
        Http http = cluster.http(0);
        Runnable awaitPruning = () -> {
            long last = cluster.client().read("one-key", List.of("stock")).getRevision();
            String changes = http.changesAfter("one-key") + (last - 1);
            Await.until("the changes are pruned", () -> http.get(changes).code() == 400);
        };
        http.post("/v1/admin/retention", "{\"changes\": \"15s\"}").ok();
        try {
            JsonNode result = bench("--workload one-key-add --rate 100 --seconds 0.5", awaitPruning)
                    .succeeded()
                    .json();

            assertThat(result.path("committed").asLong()).isPositive();
            assertThat(result.path("unchecked").asInt(-1)).isZero();
        } finally {
            http.post("/v1/admin/retention", "{\"changes\": \"0s\"}").ok();
        }
    }

    @Test
    void generatorsShareARunAndEachReportsTheWhole() {
        List<JsonNode> results = together("--rate 300 --collections 15 --seconds 1.5 --timeline", () -> {}).stream()
                .map(result -> result.succeeded().json())
                .toList();

        assertThat(results.getFirst().path("committed").asLong()).isPositive();
        assertThat(results.getFirst().path("nodes_measured").asInt()).isEqualTo(5);
        assertThat(results.getFirst().path("machines")).hasSize(1);
        assertThat(results.getFirst().at("/per_booking/server_allocated_bytes").asLong())
                .isPositive();
        for (String figure : List.of("offered", "committed", "p50_ms", "p99_ms", "timeline")) {
            assertThat(results)
                    .extracting(result -> result.get(figure))
                    .containsOnly(results.getFirst().get(figure));
        }
    }

    @Test
    void anEffectThatNoGeneratorReportedFailsThemAll() {
        Runnable secondEffect = () -> cluster.client().transact(unique("rogue"), tx -> tx.add("one-key", "stock", -1));

        assertThat(together("--workload one-key-add --rate 150 --seconds 0.5", secondEffect))
                .allSatisfy(result -> {
                    assertThat(result.exit()).isEqualTo(1);
                    assertThat(result.json().path("wrong").asInt()).isEqualTo(1);
                });
    }

    @Test
    @SuppressWarnings("JdkObsolete")
    void ycsbUpdatesOneFieldAndScansInOrderAcrossCollections() throws DBException {
        Properties properties = new Properties();
        properties.putAll(Map.of("landfall.cluster", cluster.addresses(), "landfall.collections", "3"));
        DB db = new LandfallDb();
        db.setProperties(properties);
        db.init();
        for (String key : List.of("user9", "user1", "user2", "user5", "user6", "user99")) {
            db.insert("usertable", key, StringByteIterator.getByteIteratorMap(Map.of("key", key, "field", "old")));
        }
        var change = Map.of("field", "new");
        assertThat(db.update("usertable", "user5", StringByteIterator.getByteIteratorMap(change)))
                .isEqualTo(Status.OK);
        db.delete("usertable", "user6");
        assertThat(db.update("usertable", "user6", StringByteIterator.getByteIteratorMap(change)))
                .isEqualTo(Status.NOT_FOUND);

        Vector<HashMap<String, ByteIterator>> records = new Vector<>();
        db.scan("usertable", "user2", 3, null, records);
        db.cleanup();

        assertThat(records)
                .map(record -> record.get("key") + " " + record.get("field"))
                .containsExactly("user2 old", "user5 new", "user9 old");
    }

    private static List<Command.Result> together(String options, Runnable beforeTheFirstOnesCheck) {
        int port = FreePorts.base();
        String team = " --generators 127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
        return IntStream.range(0, 3)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> bench(
                                options + team + " --generator " + index,
                                index == 0 ? beforeTheFirstOnesCheck : () -> {}),
                        task -> new Thread(task).start()))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static Command.Result bench(String options) {
        return bench(options, () -> {});
    }

    private static Command.Result bench(String options, Runnable beforeTheCheck) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        PrintWriter progress = new PrintWriter(err) {
            @Override
            public void println(String line) {
                super.println(line);
                if (line.startsWith("Checking every answer")) {
                    beforeTheCheck.run();
                }
            }
        };
        int exit = new CommandLine(new BenchCommand())
                .setOut(new PrintWriter(out))
                .setErr(progress)
                .execute(("--json --cluster " + cluster.addresses() + " " + options).split(" "));
        return new Command.Result(exit, out.toString(), err.toString());
    }
}
