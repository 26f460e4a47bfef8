package io.landfall.system;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.util.Timestamps;
import io.landfall.api.Entry;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `undo`, `restore --collection` and `audit`, as an operator uses them on a secured cluster.
@SuppressWarnings("NullAway.Init")
class UndoCommandsTest {
    private static final int BATCHES = 20;
    private static final String PATIENT = "--deadline=" + Await.LIMIT.toSeconds() + "s";

    @TempDir
    static Path temp;

    private static SecuredNodes cluster;
    private static Landfall admin;

    /// The feed reaches back to this.
    private static Instant began;

    @BeforeAll
    static void start() {
        cluster = new SecuredNodes(temp.resolve("cluster"));
        admin = cluster.connectAs("admin");
        cluster.createToken("acme", "write:acme.");
        cluster.createToken("reader", "read");
        backUp();
        began = Instant.now();
    }

    @AfterAll
    static void stop() {
        admin.close();
        cluster.close();
    }

    /// Every batch of the job touches a counter and a collection that never stand still.
    @Test
    void aJobIsUndoneBesideBookingsThroughKillsExceptWhereAnInvoiceHasBeenPaid() throws Exception {
        Stream.of("acme.invoices", "acme.balances").forEach(admin::createCollection);
        Draft invoices = new Draft();
        IntStream.range(0, BATCHES)
                .forEach(i -> invoices.put("acme.invoices", "invoice/" + i, "950 euros, for order " + i)
                        .put("acme.invoices", "reminder/" + i, "sent"));
        commit(admin, invoices.build("invoices"));
        Map<String, String> expected = texts("acme.invoices");
        AtomicLong booked = new AtomicLong();
        AtomicBoolean goesOn = new AtomicBoolean(true);
        List<CompletableFuture<Void>> bookers = IntStream.range(0, 8)
                .mapToObj(i -> CompletableFuture.runAsync(() -> book(i, booked, goesOn), Thread::startVirtualThread))
                .toList();
        try (Landfall tenant = cluster.connectAs("acme")) {
            for (int i = 0; i < BATCHES; i++) {
                Draft batch = new Draft()
                        .put("acme.invoices", "invoice/" + i, "9500 euros")
                        .delete("acme.invoices", "reminder/" + i)
                        .add("acme.balances", "owed", 8550);
                commit(
                        tenant,
                        batch.atomic().toBuilder("acme.job-" + i)
                                .setLabel("surcharge")
                                .build());
            }
            commit(tenant, new Draft().put("acme.invoices", "invoice/7", "paid").build("acme.payment"));
            List<Object> undo = List.of("undo", "--label=surcharge", "--since", began, "--collections=acme.*", PATIENT);
            Object[] apply = Stream.concat(undo.stream(), Stream.of("--apply")).toArray();

            Command.Result plan = cluster.as("reader", undo.toArray());
            assertThat(plan.err()).contains("Can be undone: 19. Already undone: 0. Refused: 1.");
            assertThat(plan.out())
                    .contains("acme.invoices  invoice/3  \"9500 euros\" -> \"950 euros, for order 3\"")
                    .containsPattern("acme.job-7: refused: acme.payment\\S* has since written 'invoice/7'");
            assertThat(cluster.as("reader", apply).err()).contains("Undone: 0.", "Refused: 20.");
            try (Command first = cluster.startAs("acme", apply)) {
                Await.until(
                        "it has begun",
                        () -> first.outputSoFar().contains("undone by")
                                || !first.process().isAlive());
                cluster.nodes.kill(1);
                first.process().destroyForcibly().waitFor();
                assertThat(first.outputSoFar()).as(first::transcript).contains("undone by");
            }
            try (Command one = cluster.startAs("acme", apply);
                    Command other = cluster.startAs("acme", apply)) {
                for (Command.Result run : List.of(one.finish(), other.finish())) {
                    assertThat(run.err()).as(run.out()).contains("Refused: 1.");
                    assertThat(run.exit()).isEqualTo(1);
                }
            }
        } finally {
            goesOn.set(false);
            bookers.forEach(CompletableFuture::join);
            cluster.nodes.start(1);
            cluster.nodes.awaitServing(1);
        }

        expected.put("invoice/7", "paid");
        expected.remove("reminder/7");
        Map<String, String> found = texts("acme.invoices");
        found.keySet().removeIf(key -> key.startsWith("booking/"));
        assertThat(found).isEqualTo(expected);
        assertThat(admin.read("acme.balances", "owed").getInt()).isEqualTo(booked.get() + 8550);
    }

    private static void book(int client, AtomicLong booked, AtomicBoolean goesOn) {
        for (int i = 0; goesOn.get(); i++) {
            String name = "booking/" + client + "-" + i;
            Draft booking = new Draft().put("acme.invoices", name, "x").add("acme.balances", "owed", 1);
            commit(admin, booking.atomic().build(name));
            booked.incrementAndGet();
        }
    }

    @Test
    void oneCollectionIsRestoredBesideTheLiveOneAndNeverOverOtherKeys() {
        admin.createCollection("prices");
        Draft prices = new Draft().put("prices", "it's \"odd\"\0", "text").add("prices", "free", 10);
        IntStream.range(0, 2500).forEach(i -> prices.put("prices", "price/" + i, "" + i));
        commit(admin, prices.build("prices"));
        commit(
                admin,
                new Draft()
                        .reserve("prices", "hold", "free", 2, Duration.ofDays(1))
                        .build("hold"));
        Map<String, String> before = texts("prices");
        backUp();
        commit(
                admin,
                new Draft()
                        .put("prices", "price/1", "wrong")
                        .delete("prices", "price/2")
                        .build("bad-import"));
        backUp();

        for (int run = 0; run < 2; run++) {
            assertThat(restore("prices", "prices-before").succeeded().out()).contains("2,503 keys");
            assertThat(texts("prices-before")).isEqualTo(before);
        }
        assertThat(admin.read("prices-before", "free").getInt()).isEqualTo(8);
        assertThat(admin.read("prices-before", "hold").hasExpiry()).isFalse();
        commit(admin, new Draft().delete("prices-before", "price/3").build("deleted-from-the-copy"));
        assertThat(restore("prices", "prices-before").error()).contains("lacks keys");
        assertThat(restore("prices", "prices").error()).contains("no part of this copy");
        assertThat(restore("unknown", "other").error()).contains("no collection 'unknown'");
        assertThat(admin.read("prices", "price/1").getText()).isEqualTo("wrong");
        assertThat(admin.listCollections())
                .noneMatch(collection -> collection.getName().equals("other"));
    }

    private static Command.Result restore(String collection, String into) {
        String before = admin.fate("bad-import").orElseThrow().answer().getAttempt();
        return cluster.as(
                "admin",
                "restore",
                temp.resolve("backup"),
                "--before",
                before,
                "--collection",
                collection,
                "--into",
                into);
    }

    @Test
    void anAuditNamesTheTokenOfEachWriteAndAdminCallAndSaysWhatItLacks() {
        Stream.of("acme.audited", "doomed").forEach(admin::createCollection);
        String tenantId;
        try (Landfall tenant = cluster.connectAs("acme")) {
            Draft write = new Draft().put("acme.audited", "invoice/1", "x");
            String id = commit(
                            tenant,
                            write.toBuilder("acme.write").setActor("user:17").build())
                    .id();
            tenantId = admin.lookup(id).orElseThrow().answer().getBy();
        }
        String later = commit(
                        admin, new Draft().put("acme.audited", "invoice/2", "x").build("admins-write"))
                .id();
        cluster.as("admin", "retention", "--feed", "3d").succeeded();
        admin.dropCollection("doomed");

        assertThat(audit("admin", "--collection=acme.audited", "--token", tenantId)
                        .succeeded()
                        .out())
                .contains(tenantId, "user:17", "acme.write", "invoice/1")
                .doesNotContain("admins-write", "SetRetention");
        String until =
                Timestamps.toString(admin.lookup(later).orElseThrow().answer().getTime());
        assertThat(audit("admin", "--collection=acme.audited", "--only=writes", "--until", until)
                        .succeeded()
                        .out())
                .doesNotContain("admins-write");
        cluster.nodes.kill(2);
        try {
            Command.Result lacking = audit("admin", "--only=admin");
            assertThat(lacking.error()).contains("node " + cluster.nodes.node(2).id() + " may be missing");
        } finally {
            cluster.nodes.start(2);
            cluster.nodes.awaitServing(2);
        }
        List<JsonNode> calls = audit("admin", "--only=admin", "--json")
                .succeeded()
                .out()
                .lines()
                .map(Http::json)
                .toList();
        assertThat(calls).extracting(call -> call.path("method").asText()).contains("SetRetention", "DropCollection");
        assertThat(calls).allMatch(call -> call.path("by").asText().matches("[0-9a-f]{16}"));
        assertThat(audit("reader", "--only=admin").error()).contains("grants 'admin'");
        assertThat(cluster.as("admin", "audit", "--only=writes", "--since=2020-01-01T00:00:00Z")
                        .error())
                .contains("feed");
    }

    @Test
    void aTokenThatCannotSeeALabelIsToldSoAndATransactionWithoutKeysIsListed() {
        cluster.createToken("globex", "write:globex.");
        Stream.of("globex.shared", "hidden").forEach(admin::createCollection);
        Draft both = new Draft().put("globex.shared", "k", "x").put("hidden", "k", "x");
        commit(admin, both.atomic().toBuilder("both").setLabel("wide").build());
        Transaction.Builder check = Transaction.newBuilder().setId("only-checks");
        check.addPartsBuilder()
                .setCollection("globex.shared")
                .addChecksBuilder()
                .setKey("none")
                .setRevision(0);
        commit(admin, check.build());

        assertThat(audit("admin", "--only=writes", "--collection=globex.shared")
                        .succeeded()
                        .out())
                .containsPattern("only-checks\\S* +globex.shared +\\(none\\)");
        for (String filter : List.of("--label=wide", "--token=0123456789abcdef")) {
            Command.Result narrow = audit("globex", "--only=writes", "--collection=globex.shared", filter);
            assertThat(narrow.err()).containsPattern("both\\S* may be missing");
            assertThat(narrow.exit()).isEqualTo(1);
        }
        Command.Result undo =
                cluster.as("globex", "undo", "--label=wide", "--since", began, "--collection=globex.shared", "--apply");
        assertThat(undo.out()).contains("both: refused");
        assertThat(undo.exit()).isEqualTo(1);
    }

    @Test
    void aTokenThatMayNotWriteWhatAJobWroteCannotTakeTheNamesOfItsUndos() {
        Stream.of("rates", "acme.own").forEach(admin::createCollection);
        String job = UUID.randomUUID().toString();
        try (Landfall tenant = cluster.connectAs("acme")) {
            Draft own = new Draft().put("acme.own", "k", "x");
            assertThatThrownBy(() -> tenant.submit(own.build(job + "~undo"))).hasMessageContaining("an undo's name");
            commit(admin, new Draft().put("rates", "rate", "wrong").build(job));
            for (String id : List.of(job + "~undo", job + "~undo~2", job + "~undo~undo")) {
                assertThatThrownBy(() -> tenant.submit(own.build(id))).hasMessageContaining("an undo's name");
                assertThatThrownBy(() -> tenant.resolve(id)).hasMessageContaining("an undo's name");
            }
        }

        cluster.as("admin", "undo", job, "--apply", PATIENT).succeeded();
        assertThat(texts("rates")).isEmpty();
    }

    private static Command.Result audit(String token, Object... more) {
        return cluster.as(
                token,
                Stream.concat(Stream.of("audit", "--since", began), Stream.of(more))
                        .toArray());
    }

    private static void backUp() {
        cluster.as("admin", "backup", "--to", temp.resolve("backup")).succeeded();
    }

    private static Map<String, String> texts(String collection) {
        return admin.scan(collection, "").collect(toMap(Entry::getKey, Entry::getText));
    }

    private static Outcome commit(Landfall client, Transaction transaction) {
        Outcome outcome = client.submit(transaction);
        for (int attempt = 2; outcome instanceof Outcome.Lost lost && lost.retryable(); attempt++) {
            outcome = client.submit(transaction.toBuilder()
                    .setId(transaction.getId() + "~" + attempt)
                    .build());
        }
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return outcome;
    }
}
