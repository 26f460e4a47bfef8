package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.stall;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Entry;
import io.landfall.api.Write;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// The exports are written here, since a real key with a millisecond left would lapse before its node had stopped.
class ImportExpiriesTest {
    private static final String AT_ONCE = "0.001s";
    private static final String TOMORROW = "86400s";

    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private final Landfall landfall = cluster.client();

    @Test
    void chainsAndCyclesThatLapseDuringAnInterruptedImportLoseNoAdd(@TempDir Path to) throws IOException {
        Path holds = export(
                to,
                "holds",
                expiring("hold", 2, AT_ONCE, "lanes", "lane", 2),
                expiring("ping", 1, AT_ONCE, "lanes", "pong", 5));
        // Collections are loaded in the order of their names, so this one stops the last pass between the others.
        Path invoices = export(to, "invoices", expiring("invoice", 1, TOMORROW, "lanes", "closing", 1));
        Path lanes = export(
                to,
                "lanes",
                expiring("closing", 3, AT_ONCE, "lanes", "open", -1),
                expiring("lane", 8, TOMORROW, "lanes", "open", -1),
                "{\"key\":\"open\",\"int\":\"2\"}",
                expiring("pong", 20, TOMORROW, "holds", "ping", 1));
        Object[] command = {
            "import", "--allow-missing", holds, invoices, lanes, "--cluster", cluster.addresses(), "--deadline", "90s"
        };
        List.of("holds", "invoices", "lanes").forEach(landfall::createCollection);
        cluster.setFaults(stall("invoices", COMMIT));
        try (Command killed = Command.start(command)) {
            Await.until(
                    "the hold has lapsed",
                    () -> landfall.read("lanes", "lane").getTransaction().startsWith("expiry-"));
            killed.process().destroyForcibly().onExit().join();
        }
        cluster.heal();

        var _ = landfall(command).succeeded();

        Await.until(
                "the others that were due have lapsed",
                () -> values("holds").isEmpty() && !values("lanes").containsKey("closing"));
        assertThat(landfall(command).succeeded().out())
                .as("one total for each collection")
                .hasLineCount(3)
                .contains("An earlier run had loaded 2.");
        assertThat(values("lanes")).isEqualTo(Map.of("lane", 10L, "open", 1L, "pong", 25L));
        assertThat(landfall.read("lanes", List.of("lane", "pong")).getEntriesList())
                .as("counters that a lapse has added to keep their expiries")
                .allSatisfy(counter -> {
                    assertThat(counter.getExpiry().getTtl().getSeconds()).isEqualTo(86_400);
                    assertThat(counter.getExpiry().getOnExpiryCount()).isOne();
                });
        assertThat(values("invoices")).containsOnlyKeys("invoice");
        assertThat(values("holds")).isEmpty();
    }

    @Test
    void aCounterOutlastsTheWaitForItsHolds(@TempDir Path to) throws IOException {
        Path quotas = export(
                to,
                "quotas",
                "{\"key\":\"counter\",\"int\":\"8\",\"ttl\":\"0.5s\"}",
                "{\"key\":\"lasting\",\"int\":\"1\"}",
                "{\"key\":\"later\",\"int\":\"1\",\"ttl\":\"1s\"}");
        Path seats = export(to, "seats", expiring("hold", 2, AT_ONCE, "quotas", "counter", 2));
        List.of("quotas", "seats").forEach(landfall::createCollection);

        cluster.setFaults(stall("seats", COMMIT));
        try (Command slow = Command.start(
                "import", "--allow-missing", quotas, seats, "--cluster", cluster.addresses(), "--deadline", "90s")) {
            Await.until(
                    "a key with more time than the counter has lapsed",
                    () -> values("quotas").containsKey("lasting")
                            && !values("quotas").containsKey("later"));
            assertThat(values("quotas")).containsEntry("counter", 8L);
            cluster.heal();
            var _ = slow.finish().succeeded();
        }
    }

    /// A batch's name has its rows, so a run of an earlier build is resumed only if they end at the same ones.
    @Test
    void theExpiriesOfCountersNeitherEndABatchNorOverfillIt(@TempDir Path to) throws IOException {
        String add = "{\"collection\":\"ring\",\"key\":\"%s\",\"delta\":\"1\"}";
        String line = "{\"key\":\"k%04d\",\"int\":\"1\",\"ttl\":\"86400s\",\"onExpiry\":[%s,%s,%s]}";
        Path ring = export(
                to,
                "ring",
                IntStream.range(0, 1000)
                        .mapToObj(i -> line.formatted(
                                i,
                                add.formatted("k%04d".formatted((i + 1) % 1000)),
                                add.formatted("a".repeat(700)),
                                add.formatted("b".repeat(700))))
                        .toArray(String[]::new));

        landfall("import", ring, "--allow-missing", "--cluster", cluster.addresses(), "--deadline", "90s")
                .succeeded();

        Entry last = landfall.read("ring", "k0999");
        assertThat(last.getExpiry().getTtl().getSeconds()).isEqualTo(86_400);
        assertThat(last.getExpiry().getOnExpiryCount()).isEqualTo(3);
        String firstBatch = last.getTransaction().replaceAll("ttl-(import-[0-9a-f]+)-.*", "$1-1-1000");
        assertThat(landfall.fate(firstBatch))
                .hasValueSatisfying(fate -> assertThat(fate.landed()).isTrue());

        var changes = ChangesRequest.newBuilder().setCollection("ring").setDetail(true);
        List<Write> writes = new ArrayList<>();
        for (var page = landfall.changes(changes.build());
                page.getChangesCount() > 0;
                page = landfall.changes(changes.setCursor(page.getCursor()).build())) {
            page.getChangesList().forEach(change -> writes.addAll(change.getWritesList()));
        }
        assertThat(writes)
                .as("only a key's adds keep another write from cancelling them")
                .hasSize(2000)
                .allMatch(write -> write.getExpiry().getOnExpiryCount() == 3);
    }

    /// An earlier release let a put drop a reservation's adds.
    @Test
    void aReservationThatHasLostItsAddOverwritesAKey(@TempDir Path to) throws IOException {
        String line = "{\"key\":\"%s\",\"text\":\"reserved 2 of lane\",\"ttl\":\"%s\"}";
        Path berths = export(
                to,
                "berths",
                line.formatted("brief", AT_ONCE),
                line.formatted("new", TOMORROW),
                line.formatted("old", TOMORROW));
        landfall.createCollection("berths");
        assertThat(landfall.transact(
                        "berths", tx -> tx.put("berths", "brief", 1).put("berths", "old", 1)))
                .isInstanceOf(Outcome.Committed.class);
        Object[] command = {
            "import", berths, "--overwrite", "--allow-missing", "--cluster", cluster.addresses(), "--deadline", "90s"
        };

        assertThat(landfall(command).succeeded().out()).contains("loaded 3 keys");
        assertThat(landfall(command).succeeded().out()).contains("loaded 0 keys");

        Await.until("the brief one has lapsed", () -> !values("berths").containsKey("brief"));
        assertThat(landfall.scan("berths", "").map(entry -> entry.getKey() + ": " + entry.getText()))
                .containsExactly("new: reserved 2 of lane", "old: reserved 2 of lane");
    }

    private Map<String, Long> values(String collection) {
        return landfall.scan(collection, "").collect(Collectors.toMap(Entry::getKey, Entry::getInt));
    }

    private static String expiring(String key, int value, String ttl, String collection, String counter, int delta) {
        return """
                {"key":"%s","int":"%d","ttl":"%s","onExpiry":[{"collection":"%s","key":"%s","delta":"%d"}]}""".formatted(key, value, ttl, collection, counter, delta);
    }

    private static Path export(Path folder, String collection, String... keys) throws IOException {
        String lines = """
                {"landfallExport":2,"cluster":"old","collection":"%s","term":1,"index":1,"revision":1,"underWay":[]}
                %s
                """.formatted(collection, String.join("\n", keys));
        String last = "{\"keys\":%d,\"sha256\":\"%s\"}"
                .formatted(keys.length, Hashing.sha256().hashString(lines, UTF_8));
        return Files.writeString(folder.resolve(collection + ".jsonl"), lines + last + "\n");
    }
}
