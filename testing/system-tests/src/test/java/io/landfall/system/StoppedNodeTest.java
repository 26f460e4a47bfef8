package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Entry;
import io.landfall.client.Draft;
import io.landfall.client.Expiry;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.core.directory.Catalog;
import io.landfall.local.LocalCluster;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.storage.RocksStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/// `export` and `set-aside`, which read what a node has left on its disk. `NewClusterTest` goes on to `import`.
class StoppedNodeTest {
    /// With so little log, the state is flushed early and the log alone cannot rebuild it.
    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster(5, settings -> settings.withNodeOptions("--tiny-log")).withSteadyLeaders();

    private final LocalCluster nodes = cluster.nodes();
    private final Landfall landfall = cluster.client();
    private final String orders = cluster.newCollection("orders");

    @Test
    void anExportHasTheLastWriteNamesWhatIsOnlyStagedAndChangesNothing(@TempDir Path to) throws IOException {
        put(orders, "confirmed", "yes");
        cluster.setFaults(stall(orders, COMMIT));
        var _ = landfall.async()
                .submit(new Draft().put(orders, "staged", "not yet").build("half-way"));
        int leader = cluster.leaderOf(orders);
        Path data = nodes.data(leader);
        Await.until("its log has the staged part", () -> holds(data.resolve("log"), "not yet"));
        assertThat(landfall("export", data, orders).error()).contains("is in use");
        nodes.kill(leader);
        Map<Path, String> before = contents(data);

        Command.Result listed = landfall("export", data, orders, "--json").succeeded();
        Command.Result written = landfall("export", data, orders, "--to", to).succeeded();

        assertThat(listed.out()).hasLineCount(1);
        assertThat(listed.json().path("text").asText()).isEqualTo("yes");
        assertThat(written.err()).contains("'half-way' is only staged");
        assertThat(contents(to)).containsOnlyKeys(to.resolve(orders + ".jsonl"));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(to.resolve(orders + ".jsonl"))))
                .isEqualTo("rw-------");
        assertThat(landfall("export", data, orders, "--to", to).error()).contains("exists");
        assertThat(landfall("export", data, "unheard-of").error()).contains("knows no collection");
        assertThat(landfall("export", to.resolve("typo"), orders).error()).contains("not the data folder of a node");
        assertThat(contents(data).equals(before)).as("the folder is as it was").isTrue();
    }

    @Test
    void expiriesAndAConfirmedAtomicWriteThatIsOnlyStagedAreExportedAndImported(@TempDir Path to) {
        String capacity = cluster.newCollection("capacity");
        Expiry hour = Expiry.after(Duration.ofHours(1));
        var quote = new Draft()
                .put(orders, "quote", "950", hour)
                .put(orders, "kept", 1, hour)
                .put(capacity, "lane", 10);
        var _ = Retrying.commit(landfall, "quoted", quote);
        put(orders, "kept", "for good");
        cluster.setFaults(stall(orders, COMMIT));
        var order = new Draft()
                .put(orders, "order", "was confirmed")
                .put(orders, "hold", 2, Expiry.after(Duration.ofMillis(1)).add(capacity, "lane", 2))
                .add(capacity, "lane", -5)
                .atomic();
        String ordered = Retrying.commit(landfall, "ordered", order);
        int leader = cluster.leaderOf(orders);
        CaughtUp.awaitInEveryFolder(nodes, landfall);
        nodes.killAll();

        Command.Result listed = landfall("export", nodes.data(leader), orders, "--json");
        assertThat(listed.exit()).as("one copy cannot show the order whole").isEqualTo(1);
        assertThat(listed.out()).containsPattern("950.*\"ttl\":\"3\\d{3}").doesNotContainPattern("for good.*ttl");
        for (int node : nodes.members()) {
            var _ = landfall("export", nodes.data(node), orders, capacity, "--to", to.resolve("node-" + node));
        }
        LocalCluster fresh = LocalCluster.up(to.resolve("new"), TestCluster.settings(5));
        try (Landfall client = Landfall.connect(fresh.addresses()).withDeadline(Await.LIMIT)) {
            Path half = to.resolve("node-" + leader + "/" + orders + ".jsonl");
            Command.Result stopped = landfall("import", half, "--cluster", String.join(",", fresh.addresses()));
            assertThat(stopped.exit()).isEqualTo(1);
            assertThat(stopped.err()).contains("'" + ordered + "' is only staged", "nothing was loaded", "--in-doubt");
            assertThat(client.listCollections()).isEmpty();

            Stream<Path> files =
                    nodes.members().stream().flatMap(node -> contents(to.resolve("node-" + node)).keySet().stream());
            var _ = landfall(Stream.concat(
                                    Stream.of(
                                            "import",
                                            "--deadline",
                                            "90s",
                                            "--cluster",
                                            String.join(",", fresh.addresses())),
                                    files)
                            .toArray())
                    .succeeded();

            Await.until("the hold has lapsed", () -> client.read(orders, "hold").getRevision() == 0);
            assertThat(client.scan(orders, "").map(Entry::getText)).containsExactly("for good", "was confirmed", "950");
            assertThat(client.read(capacity, "lane").getInt()).isEqualTo(7);
        } finally {
            NodeLogs.collectAndDestroy(fresh);
        }
    }

    @Test
    void aLapseThatIsOnlyStagedLeavesItsCounterItsExpiry(@TempDir Path to) {
        String capacity = cluster.newCollection("capacity");
        var counter = new Draft()
                .put(capacity, "sum", 5, Expiry.after(Duration.ofHours(1)).add(capacity, "lane", 7));
        var _ = Retrying.commit(landfall, "counted", counter);
        cluster.setFaults(stall(capacity, COMMIT));
        var hold = new Draft()
                .put(orders, "hold", 2, Expiry.after(Duration.ofMillis(1)).add(capacity, "sum", 2));
        var _ = Retrying.commit(landfall, "held", hold);
        Await.until("the hold has lapsed", () -> landfall.read(orders, "hold").getRevision() == 0);
        nodes.killAll();

        List<Object> command = new ArrayList<>(List.of("import", "--deadline", "90s"));
        for (int node : nodes.members()) {
            var _ = landfall("export", nodes.data(node), orders, capacity, "--to", to.resolve("node-" + node));
            command.addAll(contents(to.resolve("node-" + node)).keySet());
        }
        LocalCluster fresh = LocalCluster.up(to.resolve("new"), TestCluster.settings(5));
        try (Landfall client = Landfall.connect(fresh.addresses()).withDeadline(Await.LIMIT)) {
            command.addAll(List.of("--cluster", String.join(",", fresh.addresses())));
            assertThat(landfall(command.toArray()).succeeded().err()).contains("is only staged in " + capacity);

            Entry sum = client.read(capacity, "sum");
            assertThat(sum.getInt()).isEqualTo(7);
            assertThat(sum.getExpiry().getOnExpiryList())
                    .extracting(add -> add.getKey())
                    .containsExactly("lane");
        } finally {
            NodeLogs.collectAndDestroy(fresh);
        }
    }

    /// A node flushes its catalog after it changes, so a crash can leave the writes of a collection without its name.
    @Test
    void aCollectionIsExportedAlthoughTheSavedCatalogLacksIt(@TempDir Path copy, @TempDir Path to) throws IOException {
        put(orders, "k", "confirmed");
        Path data = flushedCopy(orders, copy);
        forget(data, CatalogCache.ROWS);

        var _ = landfall("export", data, "--to", to.resolve("named")).succeeded();
        assertThat(to.resolve("named/" + orders + ".jsonl")).content().contains("confirmed");

        // Now it is like a node that is no member of the directory.
        forget(data, Catalog.DIRECTORY);
        Command.Result unnamed = landfall("export", data, "--to", to.resolve("unnamed"));
        assertThat(unnamed.exit()).isEqualTo(1);
        assertThat(unnamed.err()).contains("lacks the real names of unnamed-group-");
        assertThat(contents(to.resolve("unnamed")).values()).anyMatch(file -> file.contains(orders + "-mid"));
    }

    @Test
    void aCollectionThatWasCreatedJustBeforeACrashIsExported(@TempDir Path to) {
        String young = cluster.newCollection("young");
        put(young, "k", "confirmed");
        nodes.members().forEach(nodes::kill);

        for (int node : nodes.members()) {
            var _ = landfall("export", nodes.data(node), "--to", to.resolve("node-" + node));
        }

        assertThat(contents(to)).anySatisfy((file, text) -> {
            assertThat(file).hasFileName(young + ".jsonl");
            assertThat(text).contains("confirmed");
        });
    }

    /// A start cuts a damaged log back to an intact one.
    @Test
    void anExportWarnsOfDamageThatAStartHasFound(@TempDir Path copy) throws IOException {
        put(orders, "k", "early");
        var _ = flushedCopy(orders, copy);
        nodes.killAll();
        nodes.expectDamage(0);
        try (Stream<Path> files = Files.list(nodes.data(0).resolve("log"))) {
            Path newest = files.filter(file -> file.toString().endsWith(".log"))
                    .max(Path::compareTo)
                    .orElseThrow();
            Files.write(newest, new byte[(int) Files.size(newest)]);
        }
        nodes.launch(0);
        Await.until(
                "it has started",
                () -> nodes.status(0)
                        .filter(status -> status.getGroupsCatchingUp() > 0)
                        .isPresent());
        nodes.stop(0);

        assertThat(landfall("export", nodes.data(0), orders).err()).contains("may lack later writes");
    }

    static void forget(Path data, int group) throws IOException {
        try (RocksStore store = RocksStore.open(data.resolve("state"), _ -> {})) {
            store.startImport(group).finish().join();
            store.flush().join();
        }
    }

    @Test
    void damageToOneCollectionIsToldAndDoesNotKeepAnotherFromBeingExported(@TempDir Path copy) throws IOException {
        String spoiled = cluster.newCollection("spoiled");
        put(orders, "k", "intact");
        Path data = flushedCopy(spoiled, copy);
        // If the part was flushed while it was staged, its body is in another table too, beside other groups' rows.
        for (Map.Entry<Path, String> file : contents(data.resolve("state")).entrySet()) {
            if (isTableOfKeys(file.getKey())) {
                String damaged = file.getValue().replace(spoiled + "-mid", spoiled + "-mud");
                Files.writeString(file.getKey(), damaged, ISO_8859_1);
            }
        }

        assertThat(landfall("export", data, spoiled).error()).contains("no readable copy of " + spoiled);
        assertThat(landfall("export", data, orders).succeeded().out()).contains("intact");
    }

    @Test
    void setAsideListsTheChangesOfACopyAndRefusesOneThatIsCutShort(@TempDir Path copy) throws IOException {
        String first = put(orders, "k", "kept");
        Path data = flushedCopy(orders, copy);
        // Groups are numbered in the order of their making, and only the filler is younger.
        int group = nodes.health().groups().size() - 2;
        try (RocksStore store = RocksStore.open(data.resolve("state"), _ -> {})) {
            store.setAside(group, new byte[1]).join();
            store.setAside(1, new byte[0]).join();
        }
        Path rows = data.resolve("set-aside/group-" + group + ".1.rows");

        Command.Result shown = landfall("set-aside", rows, "--json").succeeded();

        assertThat(shown.out()).contains(first, "kept", orders + "-mid");
        assertThat(landfall("changes", orders, "--json", "--cluster", cluster.addresses())
                        .out()
                        .replaceAll(",\"cursor\":\"[^\"]*\"", ""))
                .startsWith(shown.out());
        assertThat(shown.err()).contains("later log entries");
        assertThat(landfall("set-aside", data.resolve("set-aside/group-1.1.rows"))
                        .error())
                .contains("not a copy of a collection");
        byte[] whole = Files.readAllBytes(rows);
        Files.write(rows, Arrays.copyOf(whole, whole.length - 10));
        assertThat(landfall("set-aside", rows).error()).contains("not a whole copy");
    }

    /// A copy of a stopped node's folder in which only the state has the collection's key `COLLECTION-mid`. Other keys
    /// lie on both sides of that one, so that its row shares no block with another group.
    private Path flushedCopy(String collection, Path to) {
        Draft keys = new Draft().put(collection, "m", collection + "-mid");
        for (int key = 0; key < 2000; key++) {
            keys.put(collection, "a" + key, unique("a")).put(collection, "z" + key, unique("z"));
        }
        var _ = Retrying.commit(landfall, unique("keys"), keys);
        // A staged part is flushed too, so only a later write shows that the commit has left the log.
        put(collection, "n", collection + "-later");
        String filler = cluster.newCollection("filler");
        Await.until("the write is flushed, and trimmed from the log", () -> {
            byte[] noise = new byte[50_000];
            new Random().nextBytes(noise);
            var _ = landfall.transact(unique("filler"), tx -> tx.put(filler, "k", noise));
            return holds(nodes.data(0).resolve("state"), collection + "-later")
                    && !holds(nodes.data(0).resolve("log"), collection + "-later");
        });
        nodes.kill(0);
        nodes.copyData(0, to);
        nodes.up();
        return to;
    }

    private String put(String collection, String key, String text) {
        Outcome outcome = landfall.transact(unique("put"), tx -> tx.put(collection, key, text));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return outcome.id();
    }

    private static boolean isTableOfKeys(Path file) {
        RocksDB.loadLibrary();
        try (Options options = new Options();
                SstFileReader table = new SstFileReader(options)) {
            table.open(file.toString());
            return new String(table.getTableProperties().getColumnFamilyName(), ISO_8859_1).startsWith("keys-");
        } catch (RocksDBException noWholeTable) {
            return false;
        }
    }

    static boolean holds(Path folder, String text) {
        return contents(folder).entrySet().stream()
                .anyMatch(file -> !file.getKey().toString().endsWith(".spare")
                        && file.getValue().contains(text));
    }

    /// Of the folder and those within it, with one character for each byte.
    private static Map<Path, String> contents(Path folder) {
        return Stream.of(Objects.requireNonNull(folder.toFile().listFiles()))
                .flatMap(file -> file.isDirectory()
                        ? contents(file.toPath()).entrySet().stream()
                        : Stream.of(Map.entry(file.toPath(), read(file.toPath()))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /// Empty if a running node has just deleted the file.
    private static String read(Path file) {
        try {
            return Files.readString(file, ISO_8859_1);
        } catch (NoSuchFileException e) {
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
