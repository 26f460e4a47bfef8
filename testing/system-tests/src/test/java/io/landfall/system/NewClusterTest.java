package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.landfall.api.Change;
import io.landfall.api.Collection;
import io.landfall.api.Entry;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// Three of five disks are lost. The old cluster refuses work, and `export` and `import` take its data to a new one.
@SuppressWarnings("NullAway.Init")
class NewClusterTest {
    /// The new cluster.
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private static final int ORDERS = 12_000;
    /// Node 2 has every write. Node 3 was down for all but the first.
    private static final int CURRENT = 2;

    private static final int STALE = 3;

    @TempDir
    static Path rescue;

    private static final Map<String, List<Entry>> confirmed = new TreeMap<>();

    private final Landfall landfall = cluster.client();

    @BeforeAll
    static void loseThreeDisksAndExportTheOthers(@TempDir Path folder) {
        LocalCluster old = LocalCluster.up(folder.resolve("old"), TestCluster.settings(5));
        try (Landfall client = Landfall.connect(old.addresses()).withDeadline(Await.LIMIT)) {
            write(old, client);
            old.killAll();
            old.members().forEach(old::forgetPosition);
            List.of(0, 1, 4).forEach(old::wipe);
            old.members().forEach(old::launch);
            old.members().forEach(old::start);
            assertThatItRefusesWhateverTheOperatorSays(old, client);
            old.killAll();

            assertThat(landfall("export", old.data(0), "--to", rescue.resolve("0"))
                            .error())
                    .contains("no readable copy");
            for (int node : List.of(CURRENT, STALE)) {
                landfall("export", old.data(node), "--to", rescue.resolve("" + node))
                        .succeeded();
            }
        } finally {
            NodeLogs.collectAndDestroy(old);
        }
    }

    private static void write(LocalCluster old, Landfall client) {
        List<String> collections = List.of("capacity", "customers", "empty", "huge", "orders");
        collections.forEach(client::createCollection);
        commit(
                client,
                new Draft()
                        .put("orders", "cancelled", 1)
                        .put("customers", "ada", 1)
                        .put("customers", "bob", 2));
        CaughtUp.awaitInEveryFolder(old, client);
        old.kill(STALE);
        old.kill(4);
        commit(
                client,
                new Draft()
                        .delete("orders", "cancelled")
                        .put("capacity", "zero", 0)
                        .put("capacity", "least", Long.MIN_VALUE)
                        .put("capacity", "nothing", "")
                        .put("capacity", "Zürich \"<\n\r\u2028", "\0\r\n\uD83D\uDEA2")
                        .put("capacity", "bytes", new byte[] {0, -1, '\n'})
                        .put("capacity", "large", new byte[900_000]));
        Draft largest = new Draft().put("huge", "b", new byte[(1 << 20) - 40]);
        assertThat(client.submit(largest.build("h"))).isInstanceOf(Outcome.Committed.class);
        commit(client, new Draft().put("huge", "a", 1).put("huge", "c", 3));
        for (int first = 0; first < ORDERS; first += 2000) {
            Draft orders = new Draft();
            for (int order = first; order < first + 2000; order++) {
                orders.put("orders", "order/%05d".formatted(order), order + " pallets");
            }
            commit(client, orders);
        }
        collections.forEach(collection -> confirmed.put(collection, values(client, collection)));
    }

    private static void assertThatItRefusesWhateverTheOperatorSays(LocalCluster old, Landfall client) {
        String addresses = String.join(",", old.addresses());
        Await.until(
                "status says what is lost, and what to do",
                () -> landfall("status", "--cluster", addresses)
                        .out()
                        .matches("(?s).*have lost data.*landfall export.*"));
        assertThat(landfall("proceed-without", "0,1,4", "--cluster", addresses).error())
                .contains("is running");
        List.of(0, 1, 4).forEach(old::kill);
        assertThat(landfall("proceed-without", "0,1,4", "--cluster", addresses, "--wait", 3)
                        .exit())
                .isEqualTo(1);
        List.of(0, 1, 4).forEach(old::launch);
        List.of(0, 1, 4).forEach(old::start);
        assertThatExceptionOfType(LandfallException.class)
                .isThrownBy(() -> client.withDeadline(Duration.ofSeconds(4)).read("orders", "order/00000"));
    }

    @Test
    void anImportThatIsKilledAndRunAgainLoadsEveryConfirmedKeyOnce() {
        List<Path> files = List.of(
                file(STALE, "orders"),
                file(CURRENT, "orders"),
                file(CURRENT, "capacity"),
                file(STALE, "capacity"),
                file(CURRENT, "empty"));
        landfall.createCollection("orders");
        cluster.setFaults(stall("orders", COMMIT));
        try (Command crashing = startImport(files)) {
            Await.until(
                    "capacity is loaded, and orders are under way",
                    () -> crashing.outputSoFar().contains("empty: loaded")
                            && cluster.statuses().anyMatch(status -> status.getOpenParts() > 1));
            crashing.process().destroyForcibly().onExit().join();
        }
        assertThat(values(landfall, "capacity")).isEqualTo(confirmed.get("capacity"));
        commit(landfall, new Draft().delete("capacity", "large").add("capacity", "zero", 5));
        List<Entry> changedSince = values(landfall, "capacity");
        cluster.nodes().kill(cluster.leaderOf("orders"));
        cluster.heal();

        Command.Result again = runImport(files).succeeded();

        assertThat(again.out()).contains("capacity: loaded 0 keys", "An earlier run had loaded 6.");
        assertThat(again.err()).contains(" of " + ORDERS + " keys");
        assertThat(values(landfall, "orders")).hasSize(ORDERS).isEqualTo(confirmed.get("orders"));
        assertThat(landfall.changes("orders", 0)
                        .mapToInt(Change::getWritesCount)
                        .sum())
                .isEqualTo(ORDERS);
        assertThat(values(landfall, "capacity")).isEqualTo(changedSince);
        assertThat(values(landfall, "empty")).isEmpty();
        assertThat(runImport(files).succeeded().out()).contains("orders: loaded 0 keys");
        commit(landfall, new Draft().insert("orders", "new", "1 pallet").add("capacity", "zero", -1, 0));
    }

    @Test
    void oneBadFileStopsTheImportBeforeItLoadsAnything(@TempDir Path temp) throws IOException {
        String whole = Files.readString(file(CURRENT, "orders"));
        Path damaged = Files.writeString(temp.resolve("damaged"), whole.replace("11999 pallets", "11998 pallets"));
        Path unfinished = Files.writeString(temp.resolve("cut"), whole.substring(0, whole.lastIndexOf('{')));
        List<Collection> before = landfall.listCollections();
        long submits = cluster.counter("submit");

        assertThat(runImport(List.of(file(CURRENT, "customers"), damaged)).error())
                .contains(damaged + " is damaged");
        assertThat(runImport(List.of(file(CURRENT, "customers"), unfinished)).error())
                .contains(unfinished + " is unfinished");

        assertThat(landfall.listCollections()).hasSameSizeAs(before);
        assertThat(cluster.counter("submit")).isEqualTo(submits);
    }

    @Test
    void anImportOverwritesNothingAndGoesOnOnceTheKeyIsGone() {
        List<Path> files = List.of(file(CURRENT, "customers"));
        landfall.createCollection("customers");
        commit(landfall, new Draft().put("customers", "bob", 77));

        assertThat(runImport(files).error()).contains("already has the key 'bob'");
        assertThat(landfall.read("customers", "bob").getInt()).isEqualTo(77);

        commit(landfall, new Draft().delete("customers", "bob"));
        runImport(files).succeeded();
        assertThat(values(landfall, "customers")).isEqualTo(confirmed.get("customers"));
    }

    @Test
    void aValueThatFillsAWholeTransactionIsLoaded() {
        runImport(List.of(file(CURRENT, "huge"))).succeeded();
        assertThat(values(landfall, "huge")).hasSize(3).isEqualTo(confirmed.get("huge"));
    }

    private static Path file(int node, String collection) {
        return rescue.resolve(node + "/" + collection + ".jsonl");
    }

    private static Command startImport(List<Path> files) {
        List<Object> words = new ArrayList<>(
                List.of("import", "--allow-missing", "--cluster", cluster.addresses(), "--deadline", "90s"));
        return Command.start(Stream.concat(words.stream(), files.stream()).toArray());
    }

    private static Command.Result runImport(List<Path> files) {
        try (Command command = startImport(files)) {
            return command.finish();
        }
    }

    private static void commit(Landfall client, Draft draft) {
        var _ = Retrying.commit(client, unique("write"), draft);
    }

    /// Revisions and writers start afresh in a new cluster.
    private static List<Entry> values(Landfall client, String collection) {
        return client.scan(collection, "")
                .map(entry ->
                        entry.toBuilder().clearRevision().clearTransaction().build())
                .toList();
    }
}
