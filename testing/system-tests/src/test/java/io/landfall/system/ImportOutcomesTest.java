package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.api.PartOutcome.State.LANDED;
import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.stall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupRequest;
import io.landfall.api.Entry;
import io.landfall.api.Faults;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.RevokeRequest;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Expiry;
import io.landfall.client.Fate;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.local.Admins;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// One cluster is exported twice, so a file of the early export stands for a copy that lags. Each transaction of
/// `landed` puts its own name into its collections.
///
/// The nodes are killed only once they hold no block, and all is closed but `staged`. `ForgottenConvoyTest` has copies
/// that end in held blocks, and `SeededExportTest` kills nodes under load.
@SuppressWarnings("NullAway.Init")
class ImportOutcomesTest {
    private static final List<String> COLLECTIONS = List.of("a", "b");
    /// Any three nodes have every confirmed write between them.
    static final List<Integer> SURVIVORS = List.of(0, 2, 3);
    private static final String TOKEN = "0123456789abcdef";

    @TempDir
    static Path rescue;

    private static final List<Transaction> landed = new ArrayList<>();
    private static final Map<String, io.landfall.api.Fate> fates = new LinkedHashMap<>();
    private static List<Entry> keysOfA;
    private static BackupCatalog settings;

    private LocalCluster fresh;
    private Landfall client;

    @BeforeAll
    static void exportTwice(@TempDir Path folder) throws IOException {
        LocalCluster old = LocalCluster.up(folder.resolve("old"), TestCluster.settings(5));
        try (Landfall client = connect(old);
                Admins admins = new Admins()) {
            COLLECTIONS.forEach(client::createCollection);
            Random random = new Random(1);
            transfer(client, "early", random);
            commit(
                    client,
                    "reserve",
                    new Draft()
                            .put("a", "reserve", 1)
                            .put("b", "reserve", 1)
                            .put(
                                    "b",
                                    "hold",
                                    4,
                                    Expiry.after(Duration.ofDays(1)).add("a", "stock", 4)));
            awaitNothingOpen(old);
            export(old, client, "early");
            old.up();
            transfer(client, "late", random);
            Files.writeString(rescue.resolve("prices.csv"), "key,int\nprice,7\n");
            importPrices(old).succeeded();
            leaveAPartial(old, client);
            var _ = client.decline("declined", "sold out");
            var _ = client.resolve("lost");
            var _ = admins.at(old.node(0).api())
                    .revoke(RevokeRequest.newBuilder().setTokenId(TOKEN).build());
            landfall("retention", "--changes", "30d", "--cluster", String.join(",", old.addresses()))
                    .succeeded();
            awaitNothingOpen(old);
            settings = settingsOf(old);
            Stream.concat(landed.stream().map(ImportOutcomesTest::nameOf), Stream.of("torn", "declined", "lost"))
                    .forEach(name ->
                            fates.put(name, client.fate(name).orElseThrow().answer()));

            old.members().forEach(node -> old.setFaults(node, stall("b", COMMIT)));
            commit(
                    client,
                    "staged",
                    new Draft().put("a", "staged", 1).put("b", "staged", 1).atomic());
            keysOfA = client.scan("a", "").toList();
            export(old, client, "late");
        } finally {
            NodeLogs.collectAndDestroy(old);
        }
    }

    @BeforeEach
    void formANewCluster(@TempDir Path folder) {
        fresh = LocalCluster.up(folder.resolve("new"), TestCluster.settings(5));
        client = connect(fresh);
    }

    @AfterEach
    void destroyIt() {
        client.close();
        NodeLogs.collectAndDestroy(fresh);
    }

    @Test
    void everyOutcomePartialAndSettingMovesAndNoNameLandsAgain() throws IOException {
        importWithEarly("nothing").succeeded();

        fates.forEach(
                (name, fate) -> assertThat(client.fate(name).map(Fate::answer)).contains(fate));
        assertThat(settingsOf(fresh)).isEqualTo(settings);
        assertThat(settings.getRevokedTokensList()).containsExactly(TOKEN);
        assertThat(resendAndCompareWithTheKeys()).allMatch(Outcome.Committed.class::isInstance);
        assertThat(client.scan("a", "")).isEqualTo(keysOfA);
        assertThat(importWithEarly("nothing").succeeded().out()).contains("a: loaded 0 keys");

        List<Outcome.Partial> open = client.partials().toList();
        assertThat(open).singleElement().matches(partial -> partial.id().startsWith("torn"));
        assertThat(List.of(open.getFirst().label(), open.getFirst().context())).containsExactly("tear", "order 81");
        assertThat(landed)
                .allSatisfy(each -> assertThat(client.lookup(each.getId()).map(Outcome::result))
                        .contains(each.getResult()));
        assertThat(client.repair(open.getFirst(), tx -> tx.delete("a", "torn"))).isInstanceOf(Outcome.Committed.class);
        assertThat(client.partials()).isEmpty();
        assertThat(holdsAfterAnExport("whole")).anyMatch(line -> line.contains("onExpiry"));
    }

    @Test
    void aCollectionThatLagsStopsItAndThenLeavesPartialsAndUndoneNames() {
        Command.Result stopped = importWithEarly("b");
        assertThat(stopped.exit()).isEqualTo(1);
        assertThat(stopped.err()).contains("is missing from b", "--allow-missing");
        assertThat(client.listCollections()).isEmpty();

        importWithEarly("b", "--allow-missing").succeeded();

        List<Outcome> outcomes = resendAndCompareWithTheKeys();
        assertThat(outcomes.stream().filter(Outcome.Lost.class::isInstance))
                .isNotEmpty()
                .allMatch(outcome -> ((Outcome.Lost) outcome).reason() == Reason.UNDONE);
        assertThat(outcomes.stream().filter(Outcome.Partial.class::isInstance).map(Outcome::id))
                .isNotEmpty()
                .isSubsetOf(client.partials().map(Outcome::id).toList());

        assertThat(importPrices(fresh).err()).contains("has undone import-", "--again");
        assertThat(client.read("b", "price").getRevision()).isZero();
    }

    @Test
    void aHoldThatItsCounterMayHaveTakenBackLosesItsExpiry() throws IOException {
        assertThat(importWithEarly("b").err()).contains("b/hold would add 4 to a/stock", "nothing was loaded");

        importWithEarly("b", "--allow-missing").succeeded();

        assertThat(holdsAfterAnExport("torn")).isNotEmpty().noneMatch(line -> line.contains("onExpiry"));
    }

    private List<String> holdsAfterAnExport(String to) throws IOException {
        export(fresh, client, to);
        List<String> lines = new ArrayList<>();
        for (int node : SURVIVORS) {
            lines.addAll(Files.readAllLines(rescue.resolve(to + "/" + node + "/b.jsonl")));
        }
        return lines.stream()
                .filter(line -> line.startsWith("{\"key\":\"hold\""))
                .toList();
    }

    @Test
    void aLedgerThatLagsStopsItAndThenLearnsTheNamesFromTheCollections() {
        Command.Result stopped = importWithEarly("_ledger");
        assertThat(stopped.exit()).isEqualTo(1);
        assertThat(stopped.err()).contains("no copy of the ledger says", "--in-doubt");
        assertThat(client.listCollections()).isEmpty();

        importWithEarly("_ledger", "--in-doubt", "include").succeeded();

        assertThat(resendAndCompareWithTheKeys()).allMatch(Outcome.Committed.class::isInstance);
    }

    /// The early copies of two nodes agree with each other, and lack every late name.
    @Test
    void copiesThatAgreeStopItUnlessTheyAreOfAMajority() throws IOException {
        for (String leftOut : List.of("nothing", "_ledger.jsonl")) {
            List<Object> words = new ArrayList<>(
                    List.of("import", "--in-doubt", "include", "--cluster", String.join(",", fresh.addresses())));
            try (Stream<Path> files =
                    Stream.concat(Files.list(rescue.resolve("early/0")), Files.list(rescue.resolve("early/2")))) {
                files.filter(file -> !file.endsWith(leftOut)).forEach(words::add);
            }

            Command.Result stopped = landfall(words.toArray());

            assertThat(stopped.exit()).isEqualTo(1);
            assertThat(stopped.err()).contains("copy of a may lack confirmed writes", "--allow-missing");
            assertThat(stopped.err().contains("whose names could land again")).isEqualTo(leftOut.equals("nothing"));
            assertThat(client.listCollections()).isEmpty();
        }
    }

    private List<Outcome> resendAndCompareWithTheKeys() {
        List<Entry> before = allKeys();
        List<Outcome> outcomes = new ArrayList<>();
        for (Transaction sent : landed) {
            outcomes.add(client.submit(sent));
            assertThat(outcomes.getLast().replay())
                    .as("%s is a replay", sent.getId())
                    .isTrue();
            assertThat(outcomes.getLast().parts().stream()
                            .filter(part -> part.getState() == LANDED)
                            .map(PartOutcome::getCollection))
                    .as(sent.getId())
                    .containsExactlyElementsOf(COLLECTIONS.stream()
                            .filter(each -> client.read(each, nameOf(sent)).getRevision() > 0)
                            .toList());
        }
        assertThat(allKeys()).isEqualTo(before);
        return outcomes;
    }

    private List<Entry> allKeys() {
        return COLLECTIONS.stream().flatMap(each -> client.scan(each, "")).toList();
    }

    private Command.Result importWithEarly(String lagging, String... options) {
        List<Object> words = new ArrayList<>(
                List.of("import", "--deadline", "90s", "--cluster", String.join(",", fresh.addresses())));
        words.addAll(List.of(options));
        for (String name : List.of("a", "b", "_ledger")) {
            Path export = rescue.resolve(name.equals(lagging) ? "early" : "late");
            SURVIVORS.forEach(node -> words.add(export.resolve(node + "/" + name + ".jsonl")));
        }
        return landfall(words.toArray());
    }

    private static Command.Result importPrices(LocalCluster nodes) {
        return landfall(
                "import",
                rescue.resolve("prices.csv"),
                "--into",
                "b",
                "--deadline",
                "90s",
                "--cluster",
                String.join(",", nodes.addresses()));
    }

    private static void transfer(Landfall client, String prefix, Random random) {
        for (int i = 0; i < 30; i++) {
            String name = prefix + "-" + i;
            Draft draft = new Draft();
            for (String collection :
                    List.of(COLLECTIONS, List.of("a"), List.of("b")).get(random.nextInt(3))) {
                draft.put(collection, name, 1).add(collection, "count", 1);
            }
            String id = random.nextBoolean() ? name : client.resolve(name).id() + "~2";
            commit(client, id, random.nextBoolean() ? draft.atomic() : draft);
        }
    }

    private static void commit(Landfall client, String id, Draft draft) {
        draft.label("transfer").result("of " + id).actor("user:17");
        landed.add(draft.build(Retrying.commit(client, id, draft)));
    }

    /// The rival is atomic, so it is confirmed while it is only staged, and nothing revokes it.
    private static void leaveAPartial(LocalCluster old, Landfall client) {
        old.members().forEach(node -> old.setFaults(node, stall("b", COMMIT)));
        CompletableFuture<Outcome> victim = landHalf(client, "torn");
        commit(
                client,
                "rival",
                new Draft().put("b", "torn", 2).put("b", "rival", 1).atomic());
        old.members().forEach(node -> old.setFaults(node, Faults.getDefaultInstance()));
        assertThat(victim.join()).isInstanceOf(Outcome.Partial.class);
    }

    private static CompletableFuture<Outcome> landHalf(Landfall client, String id) {
        Transaction.Builder torn =
                new Draft().put("a", "torn", 1).insert("b", "torn", 1).label("tear").context("order 81").toBuilder(id);
        var victim = client.async()
                .submit(torn.setHold(TestCluster.seconds(1))
                        .setTimeout(TestCluster.seconds(60))
                        .build());
        Await.until(
                "half has landed",
                () -> victim.isDone() || client.read("a", "torn").getRevision() > 0);
        return victim.isDone() && victim.join() instanceof Outcome.Lost lost && lost.retryable()
                ? landHalf(client, lost.answer().getFate().getNextId())
                : victim;
    }

    private static void awaitNothingOpen(LocalCluster nodes) {
        Await.until(
                "nothing is open",
                () -> nodes.health().isServing()
                        && nodes.members().stream()
                                .allMatch(node -> nodes.status(node)
                                        .filter(status -> status.getOpenTransactions() + status.getOpenParts() == 0)
                                        .isPresent()));
    }

    private static void export(LocalCluster old, Landfall client, String to) {
        CaughtUp.awaitInEveryFolder(old, client);
        old.killAll();
        SURVIVORS.forEach(node -> landfall("export", old.data(node), "--to", rescue.resolve(to + "/" + node))
                .succeeded());
    }

    private static BackupCatalog settingsOf(LocalCluster nodes) {
        try (Admins admins = new Admins()) {
            return admins
                    .at(nodes.node(0).api())
                    .backup(BackupRequest.newBuilder().setDescribe(true).build())
                    .getCatalog()
                    .toBuilder()
                    .clearCluster()
                    .clearRevisionFloor()
                    .build();
        }
    }

    private static String nameOf(Transaction sent) {
        return sent.getId().replaceFirst("~.*", "");
    }

    private static Landfall connect(LocalCluster nodes) {
        return Landfall.connect(nodes.addresses()).withDeadline(Await.LIMIT);
    }
}
