package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.OUTCOME_REPLY;
import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
/// What every door says became of a name: HTTP, gRPC, the Java client, the commands and the console.
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.UnknownFieldSet;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.landfall.api.LandfallGrpc;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Fate;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import io.landfall.client.Tx;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NamesTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    private final Landfall landfall = cluster.client();
    private final String orders = cluster.newCollection("orders");
    private final String name = unique("order");

    @Test
    void noAnswerAboutALostAttemptAdvisesRetryingANameThatHasLanded() {
        Http http = cluster.http(1);
        assertThat(http.submit(stale(name)).ok().path("retryable").asBoolean()).isTrue();
        Outcome landed = landfall.submit(new Draft().add(orders, "n", 1).build(name + "~2"));

        Map<String, JsonNode> answers = Map.of(
                "lookup", http.get("/v1/transactions/" + name).ok(),
                "resend", http.submit(stale(name)).ok(),
                "resolve",
                        http.post("/v1/transactions/" + name + "/resolve", "").ok(),
                "resolve of a new ID",
                        http.post("/v1/transactions/" + name + "~3/resolve", "").ok(),
                "late attempt", http.submit(stale(name + "~4")).ok(),
                "unknown ID",
                        Http.json(http.get("/v1/transactions/" + name + "~5").body()),
                "409",
                        Http.json(http.submit(stale(name).replace("\"k\"", "\"other\""))
                                        .body())
                                .path("first"));

        answers.forEach((door, answer) -> {
            assertThat(answer.has("retryable")).as(door).isFalse();
            assertThat(answer.path("message").asText())
                    .as(door)
                    .contains("has committed")
                    .doesNotContain("retry as");
            assertThat(answer.at("/fate/state").asText()).as(door).isEqualTo("COMMITTED");
            assertThat(answer.at("/fate/outcome/id").asText()).as(door).isEqualTo(landed.id());
            assertThat(answer.at("/fate/attempts").findValuesAsText("outcome"))
                    .as(door)
                    .containsExactly("LOST", "COMMITTED");
        });
        assertThat(http.submit(stale(name).replace("\"k\"", "\"other\"")).refused(409))
                .doesNotContain("new ID");
        assertThat(landfall.fate(name).flatMap(Fate::outcome)).contains(landed);
        assertThat(overGrpc(stub -> stub.lookup(
                                OutcomeRequest.newBuilder().setId(name).build()))
                        .getFate()
                        .getAttempt())
                .isEqualTo(landed.id());
        for (String command : List.of("outcome", "resolve")) {
            assertThat(landfall(command, name, "--cluster", cluster.addresses())
                            .succeeded()
                            .out())
                    .startsWith(landed.id() + ": COMMITTED")
                    .contains(name + ": LOST (stale)", "ATTEMPT")
                    .doesNotContain("retry as");
        }
    }

    @Test
    void followingTheAdviceAboutAFailedAddWorks() {
        landfall.transact(unique("stock"), tx -> {
            tx.put(orders, "lane", 1);
            tx.put(orders, "text", "none");
            tx.put(orders, "huge", Long.MAX_VALUE);
        });

        for (String key : List.of("lane", "text", "huge")) {
            Outcome refused = landfall.transact(name + key, tx -> tx.add(orders, key, key.equals("huge") ? 2 : -2, 0));
            Consumer<Tx> less = tx -> tx.add(orders, "lane", 0, 0);
            assertThat(refused.message()).contains("under a new name");
            assertThat(landfall.transact(name + key, less)).isEqualTo(refused);
            assertThat(landfall.transact(unique("new"), less)).isInstanceOf(Outcome.Committed.class);
        }
    }

    @Test
    void theAdviceAboutANameGoesByItsLastAttemptThatRan() {
        Http http = cluster.http(1);
        Consumer<Tx> take = tx -> tx.add(orders, "lane", -1, 0);
        http.submit(stale(name)).ok();
        Outcome soldOut = landfall.transact(name, take);

        JsonNode answer = http.get("/v1/transactions/" + name).ok();
        assertThat(answer.has("retryable")).isFalse();
        assertThat(answer.path("message").asText())
                .contains(name + "~2", "ask for less")
                .doesNotContain("retry as");
        assertThat(landfall.transact(name, take)).as("a second delivery").isEqualTo(soldOut);

        landfall.resolve(name + "~3");
        assertThat(http.get("/v1/transactions/" + name).ok().has("retryable")).isFalse();
        http.submit(stale(name + "~4")).ok();
        assertThat(http.get("/v1/transactions/" + soldOut.id())
                        .ok()
                        .path("message")
                        .asText())
                .contains("retry as '" + name + "~5'");
    }

    @Test
    void declineExitsWithZeroOnlyIfTheNameIsDeclined() {
        landfall.transact(name, tx -> tx.put(orders, "k", 1));

        Command.Result late = landfall("decline", name, "--note", "cancelled", "--cluster", cluster.addresses());

        assertThat(late.exit()).isEqualTo(7);
        assertThat(late.err()).contains("nothing was declined");
        landfall("decline", name + "-new", "--note", "cancelled", "--cluster", cluster.addresses())
                .succeeded();
    }

    @Test
    void aNameWhoseFirstAttemptNeverArrivedStillHasItsFate() {
        Outcome landed = landfall.submit(new Draft().add(orders, "n", 1).build(name + "~2"));

        assertThat(landfall.lookup(name)).isEmpty();
        assertThat(landfall.fate(name).flatMap(Fate::outcome)).contains(landed);
        assertThat(landfall.fate(unique("never"))).isEmpty();
        assertThat(landfall("outcome", name, "--cluster", cluster.addresses())
                        .succeeded()
                        .out())
                .startsWith(landed.id() + ": COMMITTED");
    }

    @Test
    void onlyTheCallThatMadeAnOutcomeIsNotToldOfAReplayEvenIfItHadToResend() {
        cluster.setFaults(stall("", OUTCOME_REPLY));
        long resends = cluster.counter("submit");
        var first = landfall.async().transact(name, tx -> completedFuture(tx.add(orders, "n", 1)));
        Await.until(
                "its first copy has landed and been given up on",
                () -> landfall.read(orders, "n").getInt() == 1 && cluster.counter("submit") > resends);
        cluster.heal();

        assertThat(first.join().replay()).isFalse();
        for (Consumer<Tx> again : List.<Consumer<Tx>>of(
                tx -> tx.add(orders, "n", 1), tx -> tx.add(orders, "n", 5), tx -> tx.giveUp("no"))) {
            Outcome replay = landfall.transact(name, again);
            assertThat(replay).isEqualTo(first.join());
            assertThat(replay.replay()).isTrue();
        }
        assertThat(landfall.read(orders, "n").getInt()).isOne();
    }

    @Test
    void aNameThatIsReusedWithAnotherFingerprintIsAnError() {
        Outcome paid = landfall.transact(name, "pay 1", tx -> tx.add(orders, "n", 1));

        assertThat(landfall.transact(name, "pay 1", tx -> tx.add(orders, "n", 7)))
                .isEqualTo(paid);
        List<ThrowingCallable> reuses = List.of(
                () -> landfall.transact(name, "pay 2", tx -> tx.add(orders, "n", 1)),
                () -> landfall.transact(name, "pay 2", tx -> tx.giveUp("no")),
                () -> landfall.transact(
                        name, "pay 2", _ -> landfall.withDeadline(Duration.ZERO).read(orders, "n")));
        reuses.forEach(reuse -> assertThatThrownBy(reuse).isInstanceOfSatisfying(LandfallException.class, e -> {
            assertThat(e.isOtherRequest()).isTrue();
            assertThat(e.fate().flatMap(Fate::outcome)).contains(paid);
        }));
        assertThat(landfall.read(orders, "n").getInt()).isOne();
    }

    @Test
    void aDeclineAndTheTimesOfOutcomesOutliveTheCrashOfEveryNode() {
        Instant before = Instant.now().truncatedTo(ChronoUnit.MILLIS);
        Outcome declined = landfall.transact(name, tx -> tx.giveUp("no credit"));
        Outcome committed = landfall.transact(name + "-paid", tx -> tx.insert(orders, "taken", 1));
        Outcome exists = landfall.transact(name + "-late", tx -> tx.insert(orders, "taken", 2));
        landfall.transact(name + "-freed", tx -> tx.delete(orders, "taken"));
        cluster.nodes().killAll();
        cluster.nodes().up();

        Outcome.Lost again = (Outcome.Lost) landfall.transact(name, tx -> tx.add(orders, "n", 1));
        assertThat(again)
                .returns(true, Outcome.Lost::gaveUp)
                .returns("no credit", Outcome::message)
                .returns(true, Outcome::replay)
                .returns(declined.time(), Outcome::time);
        assertThat(declined.replay()).isFalse();
        assertThat(landfall.transact(name + "-late", tx -> tx.insert(orders, "taken", 2)))
                .isEqualTo(exists);
        assertThat(committed.time().orElseThrow()).isBetween(before, Instant.now());
        assertThat(landfall.resolve(committed.id()).time()).isEqualTo(committed.time());
        assertThat(landfall.scan(orders, "")).isEmpty();
        Command.Result shown = landfall("decline", name, "--note", "other", "--cluster", cluster.addresses());
        assertThat(shown.exit()).isZero();
        assertThat(shown.out()).contains(name + ": LOST (declined)", "no credit", "by an earlier call");
    }

    @Test
    void ofAGivingUpAndABookingThatRaceBothHearTheSameTruth() {
        List<CompletableFuture<List<Outcome>>> races = IntStream.range(0, 200)
                .mapToObj(n -> landfall.async()
                        .transact(name + n, tx -> completedFuture(tx.put(orders, "k" + n, 1)))
                        .thenCombine(cluster.clientOf(n % 5).async().decline(name + n, "no"), List::of))
                .toList();

        for (int n = 0; n < races.size(); n++) {
            List<Outcome> both = races.get(n).join();
            assertThat(both.getFirst()).isEqualTo(both.getLast());
            assertThat(both).filteredOn(Outcome::replay).hasSize(1);
            assertThat(landfall.read(orders, "k" + n).getInt())
                    .isEqualTo(both.getFirst() instanceof Outcome.Committed ? 1 : 0);
        }
    }

    @Test
    void aCheckThatTheNodeDoesNotKnowIsRefusedAndNotSkipped() {
        Transaction.Builder newer = new Draft().add(orders, "n", 1).toBuilder(name);
        newer.getPartsBuilder(0)
                .setUnknownFields(UnknownFieldSet.newBuilder()
                        .addField(
                                99,
                                UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                        .build());

        assertThatThrownBy(() -> landfall.submit(newer.build())).hasMessageContaining("field 99 of Part");
        assertThatThrownBy(() -> overGrpc(stub -> stub.submit(newer.build()))).hasMessageContaining("INVALID_ARGUMENT");
        assertThat(landfall.fate(name)).isEmpty();
    }

    @Test
    void halfASurrogatePairIsRefusedInABodyInAUrlAndInACommand() {
        Http http = cluster.http(0);
        http.submit(stale(name + "\\ud83d")).refused(400);
        http.post("/v1/transactions/" + name + "%ED%A0%BD/resolve", "").refused(400);
        http.get("/v1/transactions/" + name + "?fingerprint=%FF").refused(400);
        String resolve = "./landfall resolve \"$(printf 'a\\355\\240\\275')\" --cluster " + cluster.addresses();
        assertThat(Command.run(Map.of(), "sh", "-c", resolve).error()).contains("not text");

        http.get("/v1/transactions/" + name + "%EF%BF%BD").refused(404);
    }

    @Test
    void theConsoleShowsANamesFateItsAttemptsAndWhyItWasDeclined() {
        cluster.http(0).submit(stale(name)).ok();
        landfall.resolve(name + "~2");
        landfall.submit(new Draft().add(orders, "n", 1).build(name + "~3"));
        landfall.transact(name + "-shy", tx -> tx.giveUp("<b>no credit</b>"));
        try (Tab tab = new Tab("http://" + cluster.nodes().node(2).api()).open()) {
            tab.lookUp(name);
            tab.awaitText("h1", "Committed " + name + "~3");
            tab.awaitText("#attempts tr", name + "loststale");
            tab.screenshot("name");
            tab.lookUp(name + "~2");
            tab.awaitText("h1", "Lost " + name + "~2");
            tab.awaitText("#fate h1", "Committed " + name);
            assertThat(tab.find("main").innerText()).doesNotContain("retry as");
            tab.screenshot("attempt");
            tab.lookUp(name + "-shy");
            tab.awaitText(".verdict", "It said: <b>no credit</b>");
            tab.screenshot("declined");
        }
    }

    private String stale(String id) {
        return """
                {"id": "%s", "parts": [{"collection": "%s", "checks": [{"key": "k", "revision": "99"}]}]}""".formatted(id, orders);
    }

    private static <T> T overGrpc(Function<LandfallGrpc.LandfallBlockingStub, T> call) {
        ManagedChannel channel = Grpc.newChannelBuilder(
                        cluster.nodes().node(3).api(), InsecureChannelCredentials.create())
                .build();
        try {
            return call.apply(LandfallGrpc.newBlockingStub(channel));
        } finally {
            channel.shutdownNow();
        }
    }
}
