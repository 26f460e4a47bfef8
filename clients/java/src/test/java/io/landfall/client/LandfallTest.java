package io.landfall.client;

import static io.landfall.api.Outcome.Kind.COMMITTED;
import static io.landfall.api.Outcome.Kind.LOST;
import static io.landfall.api.Outcome.Kind.PARTIAL;
import static io.landfall.api.Outcome.Kind.PENDING;
import static io.landfall.client.ScriptedNode.failure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status.Code;
import io.landfall.api.Again;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.ClusterNodes;
import io.landfall.api.Entry;
import io.landfall.api.Failure;
import io.landfall.api.Fate.State;
import io.landfall.api.Finish;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.ReadResponse;
import io.landfall.api.Reason;
import io.landfall.api.Route;
import io.landfall.api.SaturatedKey;
import io.landfall.api.Timing;
import io.landfall.api.Transaction;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LandfallTest {
    private static final Transaction BOOKING = new Draft().add("c", "k", 1).build("b");

    private final List<ScriptedNode> nodes = new ArrayList<>();
    private final List<Landfall> clients = new ArrayList<>();

    @AfterEach
    void close() {
        clients.forEach(Landfall::close);
        nodes.forEach(ScriptedNode::close);
    }

    @Test
    void resendsTheIdenticalTransactionUntilItsOutcomeIsFinal() {
        answer(
                failure(Code.UNAVAILABLE),
                outcome("b", PENDING),
                failure(Code.RESOURCE_EXHAUSTED),
                outcome("b", COMMITTED));
        assertThat(connect().submit(BOOKING)).isInstanceOf(Outcome.Committed.class);
        int callId = calls().get(0).getSubmit().getCallId();
        assertThat(callId).isNotZero();
        assertThat(calls())
                .map(Call::getSubmit)
                .hasSize(4)
                .containsOnly(BOOKING.toBuilder().setCallId(callId).build());
    }

    @Test
    void waitsAsLongAsAnOverloadedNodeSays() {
        Answer.Builder overloaded = failure(Code.RESOURCE_EXHAUSTED);
        overloaded.getFailureBuilder().setRetryAfterMillis(700);
        List<Long> arrivals = new ArrayList<>();
        node(call -> {
            arrivals.add(System.nanoTime());
            return arrivals.size() == 1 ? overloaded : outcome("b", COMMITTED);
        });
        connect().submit(BOOKING);
        assertThat(Duration.ofNanos(arrivals.get(1) - arrivals.get(0))).isGreaterThanOrEqualTo(Duration.ofMillis(700));
    }

    @Test
    void overloadIsAnErrorOnlyIfNoCopyCanHaveArrived() {
        answer(
                failure(Code.RESOURCE_EXHAUSTED),
                failure(Code.UNAVAILABLE),
                failure(Code.RESOURCE_EXHAUSTED),
                outcome("b", COMMITTED));
        Landfall landfall = connect(Settings.defaults().withWaitOutOverload(false));
        assertThatExceptionOfType(LandfallException.class).isThrownBy(() -> landfall.submit(BOOKING));
        assertThat(landfall.submit(BOOKING)).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void anUnknownResultIsPendingAndLeadsToNoNewAttempt() {
        node(call -> call.hasRead() ? read(call) : failure(Code.UNAVAILABLE));
        Landfall landfall = connect();
        landfall.read("c", "k");
        Outcome outcome = landfall.withDeadline(Duration.ofSeconds(1)).transact("b", LandfallTest::increment);
        assertThat(outcome).isInstanceOf(Outcome.Pending.class);
        assertThat(submitted()).doesNotContain("b~2");
    }

    @Test
    void closingLeavesOpenTransactionsPending() {
        node(call -> outcome("b", PENDING));
        Landfall landfall = connect();
        var open = landfall.async().withDeadline(Duration.ofHours(1)).submit(BOOKING);
        landfall.close();
        assertThat(open.join()).isInstanceOf(Outcome.Pending.class);
    }

    @Test
    void closingEndsACallThatIsConfirmingItsReads() throws Exception {
        Answer.Builder overloaded = failure(Code.RESOURCE_EXHAUSTED);
        overloaded.getFailureBuilder().setRetryAfterMillis(20_000);
        node(call -> call.hasRead() ? read(call) : overloaded);
        Landfall landfall = connect();
        var open = landfall.async()
                .transact(
                        "b",
                        tx -> tx.readInt("c", "k")
                                .thenCompose(first -> tx.readInt("d", "k"))
                                .thenRun(() -> tx.giveUp("sold out")));
        while (submitted().isEmpty()) {
            Thread.sleep(5);
        }
        Thread.sleep(500);
        landfall.close();
        assertThat(open.handle((outcome, error) -> true)).succeedsWithin(Duration.ofSeconds(10));
    }

    @Test
    void aCheckedExceptionEndsItsCallAndFreesItsPlace() {
        node(call -> call.hasRead() ? read(call) : failure(Code.NOT_FOUND));
        Landfall landfall = connect(Settings.defaults().withMaxOpenCalls(2));
        for (int i = 0; i < 5; i++) {
            assertThatThrownBy(() -> landfall.transact("b", tx -> raise(new Exception("checked"))))
                    .hasMessageContaining("checked");
        }
    }

    @Test
    void aFunctionThatReadsInACallbackIsRefusedAndBlocksNoOtherCall() {
        CompletableFuture<Void> attached = new CompletableFuture<>();
        node(call -> {
            attached.join();
            return call.hasRead() ? read(call) : failure(Code.NOT_FOUND);
        });
        Landfall landfall = connect();
        assertThatThrownBy(() -> landfall.transact("b", tx -> {
                    var inCallback = landfall.async().read("c", List.of("l")).thenApply(read -> tx.readInt("c", "k"));
                    attached.complete(null);
                    inCallback.orTimeout(20, TimeUnit.SECONDS).join();
                }))
                .hasMessageContaining("must not block");
        assertThat(landfall.read("c", "k").getInt()).isEqualTo(40);
    }

    @Test
    void anIpv6AddressIsUsedAndOneThatCannotBeIsRefusedInWords() {
        node(LandfallTest::read);
        // This form needs no IPv6 on the machine.
        String address = nodes.get(0).address().replace("localhost", "[::ffff:127.0.0.1]");
        try (Landfall landfall = Landfall.connect(address)) {
            assertThat(landfall.read("c", "k").getInt()).isEqualTo(40);
        }
        for (String wrong : List.of("::1:7400", "node_1:7400", "node:99999", "node", "node:7400/v1")) {
            assertThatThrownBy(() -> Landfall.connect(wrong)).hasMessageContaining("HOST:PORT");
        }
    }

    @SuppressWarnings("unchecked")
    private static <E extends Throwable> void raise(Throwable error) throws E {
        throw (E) error;
    }

    @Test
    void aNodeThatFallsSilentIsLeftAndThenAvoided() {
        AtomicBoolean first = new AtomicBoolean(true);
        for (int i = 0; i < 2; i++) {
            int self = i;
            node(call -> {
                nodes.get(self).silent |= first.getAndSet(false);
                return outcome("b", COMMITTED);
            });
        }
        Landfall landfall = connect();
        assertThat(landfall.submit(BOOKING)).isInstanceOf(Outcome.Committed.class);
        ScriptedNode silent = nodes.get(nodes.get(0).silent ? 0 : 1);
        // Only a call sent before the node counts as down can still go there, and it comes back once it does.
        while (submitsTo(silent, landfall) > 0) {
            assertThat(silent.calls).hasSizeLessThan(10);
        }
        silent.silent = false;
        while (submitsTo(silent, landfall) == 0) {
            Thread.onSpinWait();
        }
    }

    /** The deadline is that of one try, so a call that waited for its try to end would be pending. */
    @Test
    void callsLeaveNodesThatAreCutOffAndComeBackLater() {
        for (int i = 0; i < 3; i++) {
            node(call -> outcome("b", COMMITTED));
        }
        Landfall landfall = connect();
        for (ScriptedNode node : nodes) {
            while (submitsTo(node, landfall) == 0) {
                Thread.onSpinWait();
            }
        }
        nodes.subList(0, 2).forEach(node -> node.cutOff = true);

        Landfall hasty = landfall.withDeadline(Duration.ofSeconds(2));
        int before = nodes.get(0).calls.size() + nodes.get(1).calls.size();
        for (int i = 0; i < 100; i++) {
            assertThat(hasty.submit(BOOKING)).isInstanceOf(Outcome.Committed.class);
        }
        assertThat(nodes.get(0).calls.size() + nodes.get(1).calls.size() - before)
                .isBetween(1, 10);

        nodes.get(0).cutOff = false;
        while (submitsTo(nodes.get(0), landfall) == 0) {
            Thread.onSpinWait();
        }
    }

    @Test
    void itsOwnErrorAboutAnotherRequestDoesNotHideThatTheNameHasLanded() {
        node(call -> {
            Answer.Builder answer =
                    call.hasSubmit() ? ScriptedNode.failure(Code.ALREADY_EXISTS) : outcome("b", COMMITTED);
            if (call.hasSubmit()) {
                answer.getFailureBuilder().setOtherRequest(true);
            } else {
                answer.getOutcomeBuilder()
                        .getFateBuilder()
                        .setState(State.COMMITTED)
                        .setAttempt("b");
            }
            return answer;
        });
        try (Landfall landfall = Landfall.connect(nodes.get(0).address())) {
            assertThat(landfall.transact("b", tx -> landfall.transact("quote", inner -> inner.put("c", "k", 1))))
                    .isInstanceOf(Outcome.Committed.class);
        }
    }

    @Test
    void itLooksForOtherNodesWhenAllThatItHasAreUnfit() {
        ClusterNodes.Builder all = ClusterNodes.newBuilder().setFounding("f");
        for (int id = 0; id < 4; id++) {
            node(call -> outcome("b", COMMITTED));
            nodes.get(id).cutOff = id < 3;
            all.addNodesBuilder().setId(id).setApi(nodes.get(id).address());
        }
        for (int id = 0; id < 4; id++) {
            nodes.get(id).route = Route.newBuilder().setNode(id).setNodes(all).build();
        }
        clients.add(Landfall.connect(
                nodes.stream().limit(3).map(ScriptedNode::address).toList(), Settings.defaults()));
        assertThat(clients.get(0).withDeadline(Duration.ofSeconds(50)).submit(BOOKING))
                .isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aNodeThatIsUnfitIsStillAskedIfAllAre() {
        for (int i = 0; i < 2; i++) {
            node(call -> outcome("b", COMMITTED));
            nodes.get(i).cutOff = true;
        }
        var outcome = connect().async().submit(BOOKING);
        while (calls().isEmpty() && !outcome.isDone()) {
            Thread.onSpinWait();
        }
        assertThat(calls()).isNotEmpty();
    }

    @Test
    void anAnswerThatKeepsItsLinkBusyForLongStillArrives() {
        for (int i = 0; i < 3; i++) {
            node(call -> {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                return read(call);
            });
        }
        assertThat(connect().withDeadline(Duration.ofSeconds(20)).read("c", "k").getInt())
                .isEqualTo(40);
    }

    @Test
    void aNodeThatIsFarAwayIsAskedToLinger() {
        node(call -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
            return outcome("b", COMMITTED).setTiming(Timing.getDefaultInstance());
        });
        Landfall landfall = connect();
        for (int i = 0; i < 500 && nodes.get(0).lingerMicros == 0; i++) {
            landfall.submit(BOOKING);
        }
        assertThat(nodes.get(0).lingerMicros).isEqualTo(1_000);
    }

    private static int submitsTo(ScriptedNode node, Landfall landfall) {
        int before = node.calls.size();
        for (int i = 0; i < 50; i++) {
            landfall.submit(BOOKING);
        }
        return node.calls.size() - before;
    }

    @Test
    void aRetryableLossLeadsToANewAttemptOfTheSameAge() {
        answer(loss("b", Reason.STALE, true), loss("b~2", Reason.BUSY, true), outcome("b~3", COMMITTED));
        ScriptedNode node = nodes.get(0);
        node.wallMicros = 1_000_000_000;
        node.hearsAtOnce = true;
        Landfall landfall = connect();
        long beforeNanos = System.nanoTime();
        var outcome = landfall.transact("b", tx -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            increment(tx);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        });
        long tookMicros = (System.nanoTime() - beforeNanos) / 1_000;
        assertThat(outcome.id()).isEqualTo("b~3");
        assertThat(submitted()).containsExactly("b", "b~2", "b~3");
        long readMicros = node.requests.get(0).getRead().getRun().getElapsedMicros();
        assertThat(readMicros).isGreaterThanOrEqualTo(20_000);
        assertThat(node.requests.get(1).getTransact().getRun().getElapsedMicros())
                .isBetween(readMicros + 20_000, tookMicros - 80_000);
        assertThat(calls())
                .map(call -> call.hasRead()
                        ? call.getRead().getTurn().getSinceMicros()
                        : call.getSubmit().getSinceMicros())
                .hasSize(6)
                .containsOnly(node.wallMicros);
        assertThat(calls().get(1).getSubmit().getParts(0).getChecksList())
                .containsExactly(Check.newBuilder().setKey("k").setRevision(7).build());
    }

    @Test
    void evenTheFirstCallIsDatedByTheClustersClock() {
        node(call -> call.hasRead() ? read(call) : outcome("b", COMMITTED));
        for (long offsetMillis : new long[] {-3_600_000, 3_600_000}) {
            long now = (System.currentTimeMillis() + offsetMillis) * 1_000;
            nodes.get(0).wallMicros = now;
            calls().clear();
            connect().transact("b", LandfallTest::increment);
            assertThat(calls())
                    .map(call -> call.hasRead()
                            ? call.getRead().getTurn().getSinceMicros()
                            : call.getSubmit().getSinceMicros())
                    .isNotEmpty()
                    .allSatisfy(since -> assertThat(since).isBetween(now - 60_000_000, now + 60_000_000));
            assertThat(calls())
                    .allMatch(call -> call.getRead().getTurn().getDatedByPing()
                            || call.getSubmit().getDatedByPing());
        }
    }

    @Test
    void aSlowFunctionIsAsOldAsItsCall() {
        node(call -> outcome("b", COMMITTED));
        long now = (System.currentTimeMillis() + 3_600_000) * 1_000;
        nodes.get(0).wallMicros = now;
        connect().transact("b", tx -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
            tx.add("c", "k", 1);
        });
        assertThat(calls().get(0).getSubmit().getSinceMicros()).isBetween(now - 60_000_000, now - 50_000);
    }

    @Test
    void aNodeThatIsTooOldIsAClearError() {
        node(call -> Answer.newBuilder()
                .setFailure(Failure.newBuilder()
                        .setCode(Code.INVALID_ARGUMENT.value())
                        .setMessage(
                                call.hasRead()
                                        ? "this node does not know field 15 of ReadRequest"
                                        : "the call is empty, or of a kind that this node does not know")));
        nodes.get(0).walks = false;
        assertThatThrownBy(() -> connect().transact("b", LandfallTest::increment))
                .hasMessageContaining("Upgrade the nodes first");
    }

    @Test
    void theNextRunTakesTheReadsThatCameWithAgainAndChecksOnlyThoseThatItUses() {
        Again.Builder again = Again.newBuilder().setAttempt(1);
        var fresh = again.addReadsBuilder().setCollection("c").getResponseBuilder();
        fresh.addEntriesBuilder().setKey("unused").setRevision(3);
        fresh.addEntriesBuilder().setKey("k").setRevision(9).setInt(90);
        node(call -> call.hasRead()
                ? read(call)
                : calls().size() == 2 ? Answer.newBuilder().setAgain(again) : outcome("b", COMMITTED));
        nodes.get(0).walks = false;
        connect().transact("b", LandfallTest::increment);
        assertThat(calls()).hasSize(3);
        Part part = calls().get(2).getTransact().getTransaction().getParts(0);
        assertThat(part.getChecksList())
                .containsExactly(Check.newBuilder().setKey("k").setRevision(9).build());
        assertThat(part.getActions(0).getPut().getInt()).isEqualTo(91);
    }

    @Test
    void aCheckDoesNotTakeAStagedValueThatCameWithAgain() {
        Again.Builder again = Again.newBuilder().setAttempt(1);
        var fresh = again.addReadsBuilder().setCollection("c").getResponseBuilder();
        fresh.addEntriesBuilder().setKey("k").setRevision(Long.MAX_VALUE).setProvisional(true);
        node(call -> call.hasRead()
                ? read(call)
                : calls().size() == 2 ? Answer.newBuilder().setAgain(again) : outcome("b", COMMITTED));
        nodes.get(0).walks = false;
        List<Long> shown = new ArrayList<>();
        connect().transact("b", tx -> {
            shown.add(tx.check("c", "k").getRevision());
            tx.put("c", "k", 1);
        });
        assertThat(shown).containsExactly(7L, 7L);
    }

    @Test
    void aFinishThatIsRefusedUnreadIsStillToldWhatAnEarlierCallLanded() {
        node(call -> call.getTransact().getEnding() == Finish.Ending.RETURNED
                ? failure(Code.INVALID_ARGUMENT)
                : outcome("b", COMMITTED));
        nodes.get(0).walks = false;
        assertThat(connect().transact("b", tx -> tx.add("c", "k", 1))).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void aNodeThatRefusesTheCredentialsFailsNoCallWhileAnotherIsConnecting() {
        node(LandfallTest::read);
        node(LandfallTest::read);
        nodes.get(0).refuses = true;
        nodes.get(1).delay = Duration.ofSeconds(1);
        assertThat(connect().read("c", "k").getInt()).isEqualTo(40);

        nodes.get(1).refuses = true;
        assertThatThrownBy(() -> connect().read("c", "k"))
                .isInstanceOfSatisfying(
                        LandfallException.class, e -> assertThat(e.code()).isEqualTo(Code.UNAUTHENTICATED));
    }

    @Test
    void aCallWhoseTokenRunsOutWhileItWaitsIsSentAgain() {
        var calls = new AtomicInteger();
        node(call -> calls.incrementAndGet() == 1 ? failure(Code.UNAUTHENTICATED) : loss("b", Reason.STALE, true));
        assertThat(connect().resolve("b")).isInstanceOf(Outcome.Lost.class);
    }

    @Test
    void aFailedCallDoesNotFollowAnotherCallersAttemptsPastItsDeadline() {
        node(call -> call.hasLookup()
                ? heldBy(loss("b", Reason.STALE, false), "b~2", PENDING)
                : loss("b~2", Reason.STALE, true));
        var open = connect().async().withDeadline(Duration.ofSeconds(3)).transact("b", tx -> {
            throw new IllegalArgumentException("no such quote");
        });
        assertThat(open).succeedsWithin(Duration.ofSeconds(20)).isInstanceOf(Outcome.Pending.class);
    }

    @Test
    void transactEndsWithinItsDeadline() {
        node(call -> failure(Code.UNAVAILABLE));
        Landfall landfall = connect().withDeadline(Duration.ofMillis(500));
        // The first call of a process also loads its classes.
        landfall.transact("a", LandfallTest::increment);
        long began = System.nanoTime();
        assertThat(landfall.transact("b", LandfallTest::increment)).isInstanceOf(Outcome.Pending.class);
        Duration took = Duration.ofNanos(System.nanoTime() - began);
        assertThat(took).isLessThan(Duration.ofSeconds(2));
    }

    @Test
    void aVerdictThatComesAfterTheDeadlineIsPendingAndDeclinesNothing() {
        node(call -> call.hasDecline() ? declined(call) : call.hasRead() ? read(call) : failure(Code.NOT_FOUND));
        Landfall landfall = connect();
        landfall.read("c", "k");
        for (boolean givesUp : new boolean[] {true, false}) {
            Outcome outcome = landfall.withDeadline(Duration.ofMillis(300)).transact("b", tx -> {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(400));
                if (!givesUp) {
                    throw new IllegalArgumentException("no such quote");
                }
                tx.giveUp("sold out");
            });
            assertThat(outcome).isInstanceOf(Outcome.Pending.class);
        }
        assertThat(calls()).noneMatch(Call::hasDecline);
    }

    @Test
    void aTimeoutDoesNotFollowEarlierAttemptsPastTheDeadline() {
        node(call -> call.hasLookup() ? loss(call.getLookup().getId(), Reason.STALE, true) : failure(Code.UNAVAILABLE));
        var open = connect().async().withDeadline(Duration.ofSeconds(1)).transact("b", tx -> tx.readInt("c", "k"));
        assertThat(open).succeedsWithin(Duration.ofSeconds(20)).isInstanceOf(Outcome.Pending.class);
    }

    @Test
    void theNaiveDesignIsOnlySettings() {
        answer(outcome("b", COMMITTED));
        connect(Settings.defaults()
                        .withChecks(Settings.Checks.WHOLE_COLLECTION)
                        .withHold(Duration.ZERO)
                        .withTurns(Settings.Turns.NEVER))
                .transact("b", LandfallTest::increment);
        assertThat(calls().get(0).getRead().hasTurn()).isFalse();
        Transaction sent = calls().get(1).getSubmit();
        assertThat(sent.hasHold()).isTrue();
        assertThat(sent.getParts(0).getRevision()).isEqualTo(9);
        assertThat(sent.getParts(0).getChecksList()).isEmpty();
    }

    @Test
    void neitherAPartialNorAFinalLossIsTriedAgain() {
        answer(outcome("a", PARTIAL), loss("b", Reason.OUT_OF_BOUNDS, false));
        Landfall landfall = connect();
        assertThat(landfall.transact("a", LandfallTest::increment)).isInstanceOf(Outcome.Partial.class);
        assertThat(landfall.transact("b", LandfallTest::increment)).isInstanceOf(Outcome.Lost.class);
        assertThat(submitted()).containsExactly("a", "b");
    }

    @Test
    void anInsertOfAKeyThatWasNotReadIsRefusedForGood() {
        Answer.Builder exists = loss("b", Reason.EXISTS, true);
        exists.getOutcomeBuilder()
                .addParts(
                        PartOutcome.newBuilder().setCollection("c").setKey("k").setReason(Reason.EXISTS));
        node(call -> call.hasDecline() ? declined(call) : exists);
        Outcome.Lost loss = (Outcome.Lost) connect().transact("b", tx -> tx.insert("c", "k", 1));
        assertThat(loss.reason()).isEqualTo(Reason.EXISTS);
        assertThat(loss.retryable()).isFalse();
        assertThat(loss.parts()).extracting(PartOutcome::getKey).containsExactly("k");
        assertThat(submitted()).containsExactly("b");
    }

    @Test
    void anInsertIsNotRefusedForGoodWhileACheckMadeByHandIsStale() {
        Answer.Builder exists = loss("b", Reason.EXISTS, true);
        exists.getOutcomeBuilder()
                .addParts(
                        PartOutcome.newBuilder().setCollection("c").setKey("k").setReason(Reason.EXISTS));
        answer(exists, exists, loss("check", Reason.STALE, true), outcome("b~3", COMMITTED));
        assertCommitted(
                connect().transact("b", tx -> tx.expectCollection("d", 5).insert("c", "k", 1)), "b~3");
        assertThat(calls()).noneMatch(Call::hasDecline);
    }

    @Test
    void aLookupThatIsRefusedForOverloadLeavesAFailedCallPending() {
        node(call -> failure(Code.RESOURCE_EXHAUSTED));
        Outcome outcome = connect(Settings.defaults().withWaitOutOverload(false))
                .transact("b", tx -> {
                    throw new IllegalArgumentException("no such quote");
                });
        assertThat(outcome).isInstanceOf(Outcome.Pending.class);
        assertThat(outcome.message()).contains("no such quote");
    }

    @Test
    void followsAnEarlierCallsAttemptsToTheOneThatLanded() {
        answer(taken(loss("b", Reason.STALE, true)), taken(outcome("b~2", PENDING)), outcome("b~2", COMMITTED));
        assertCommitted(connect().transact("b", LandfallTest::increment), "b~2");
        assertThat(submitted()).containsExactly("b", "b~2");
    }

    @Test
    void reportsTheOtherAttemptIfThatOneLanded() {
        answer(heldBy(loss("b", Reason.OTHER_ATTEMPT, false), "b~5", PENDING), outcome("b~5", COMMITTED));
        assertCommitted(connect().transact("b", LandfallTest::increment), "b~5");
        assertThat(calls()).map(call -> call.getResolve().getId()).contains("b~5");
    }

    @Test
    void goesOnIfTheOtherAttemptIsLostToo() {
        answer(
                heldBy(loss("b", Reason.STALE, false), "b~5", PENDING),
                loss("b~5", Reason.BUSY, true),
                loss("b", Reason.STALE, true),
                outcome("b~2", COMMITTED));
        assertCommitted(connect().transact("b", LandfallTest::increment), "b~2");
    }

    @Test
    void aNameThatTheTokenMayNotSeeIsAnErrorAndNotALoss() {
        Answer.Builder hidden = loss("b", Reason.STALE, false);
        hidden.getOutcomeBuilder().getFateBuilder().setState(State.WITHHELD);
        answer(hidden);
        assertThatExceptionOfType(LandfallException.class)
                .isThrownBy(() -> connect().transact("b", LandfallTest::increment))
                .extracting(LandfallException::code)
                .isEqualTo(Code.PERMISSION_DENIED);
    }

    @Test
    void theFateOfAHiddenLostRepairIsRefused() {
        Answer.Builder hidden = failure(Code.PERMISSION_DENIED);
        hidden.getFailureBuilder().getFateBuilder().setState(State.LOST).setUnlisted(1);
        answer(hidden);
        assertThatExceptionOfType(LandfallException.class)
                .isThrownBy(() -> connect().fate("b~repair"))
                .extracting(LandfallException::code)
                .isEqualTo(Code.PERMISSION_DENIED);
    }

    @Test
    void givingUpReportsAnEarlierSubmitThatWasStillOnItsWay() {
        answer(outcome("b~2", PENDING), outcome("b~2", COMMITTED));
        assertCommitted(connect().transact("b", LandfallTest::soldOut), "b~2");
    }

    @Test
    void givingUpReleasesTurnsAndDeclinesTheName() {
        node(call -> call.hasRead() ? read(call) : declined(call));
        Outcome.Lost loss = (Outcome.Lost) connect().transact("b", LandfallTest::soldOut);
        assertThat(loss.gaveUp()).isTrue();
        assertThat(loss.message()).isEqualTo("sold out");
        assertThat(loss.answer().getDeclined().getCollectionsList()).containsExactly("c");
        assertThat(submitted()).isEmpty();
        assertThat(calls()).anyMatch(call -> call.getRead().getTurn().getRelease());
    }

    @Test
    void aReplayReleasesItsTurns() throws InterruptedException {
        Answer.Builder replay = outcome("b", COMMITTED);
        replay.getOutcomeBuilder().setReplay(true);
        answer(replay);
        assertCommitted(connect().transact("b", LandfallTest::increment), "b");

        for (int i = 0;
                calls().stream().noneMatch(call -> call.getRead().getTurn().getRelease());
                i++) {
            assertThat(i).as("waits for a release").isLessThan(2_000);
            Thread.sleep(5);
        }
    }

    @Test
    void aReasonThatIsTooLongIsCutBetweenCharacters() {
        node(LandfallTest::declined);
        assertThat(connect().transact("b", tx -> tx.giveUp("🚢".repeat(300))).message())
                .isEqualTo("🚢".repeat(255) + "...");
    }

    @Test
    void halfASurrogatePairIsRefusedAndNothingIsSent() {
        node(call ->
                call.hasLookup() ? failure(Code.NOT_FOUND) : call.hasRead() ? read(call) : outcome("b", COMMITTED));
        Landfall landfall = connect(Settings.defaults().withTurns(Settings.Turns.NEVER));
        for (String half : List.of("k\uD83D", "\uDEA2k", "\uDEA2\uD83D")) {
            List<ThrowingCallable> calls = List.of(
                    () -> landfall.transact(half, tx -> tx.put("c", "k", 1)),
                    () -> landfall.transact("b", half, tx -> tx.put("c", "k", 1)),
                    () -> landfall.transact("b", tx -> tx.put("c", half, 1)),
                    () -> landfall.transact("b", tx -> tx.put("c", "k", half)),
                    () -> landfall.transact("b", tx -> tx.add("c", half, 1)),
                    () -> landfall.transact("b", tx -> tx.delete("c", half)),
                    () -> landfall.transact("b", tx -> tx.expect("c", half, 1)),
                    () -> landfall.transact("b", tx -> tx.readInt("c", half)),
                    () -> landfall.transact("b", tx -> tx.giveUp(half)),
                    () -> landfall.scan("c", half),
                    () -> landfall.lookup(half),
                    () -> landfall.resolve(half),
                    () -> landfall.acknowledge("b", half));
            calls.forEach(call -> assertThatExceptionOfType(LandfallException.class)
                    .isThrownBy(call)
                    .withMessageContaining("surrogate"));
        }
        // Each transact with a sound name and fingerprint asks whether an earlier call has landed.
        assertThat(calls())
                .hasSize(3 * 7)
                .allSatisfy(call -> assertThat(call.getLookup().getId()).isEqualTo("b"));
        assertCommitted(landfall.transact("b", tx -> tx.put("c", "🚢", "🚢")), "b");
    }

    @Test
    void aSaturatedKeyFailsItsCallAtOnceAndTheOtherTurnsAreReleased() throws InterruptedException {
        SaturatedKey key =
                SaturatedKey.newBuilder().setCollection("c").setKey("k").build();
        Answer.Builder saturated = failure(Code.RESOURCE_EXHAUSTED);
        saturated.getFailureBuilder().setSaturatedKey(key);
        node(call -> call.hasLookup()
                ? failure(Code.NOT_FOUND)
                : call.getRead().getCollection().equals("c") ? saturated.clone() : read(call));
        Landfall landfall = connect(Settings.defaults().withPatience(Duration.ofSeconds(5)));

        assertThatThrownBy(() -> landfall.transact("b", tx -> {
                    tx.readInt("other", "k");
                    increment(tx);
                }))
                .isInstanceOfSatisfying(
                        LandfallException.class,
                        e -> assertThat(e.saturatedKey()).contains(key));

        while (calls().stream().noneMatch(call -> call.getRead().getTurn().getRelease())) {
            Thread.sleep(5);
        }
        assertThat(submitted()).isEmpty();
        assertThat(calls())
                .filteredOn(
                        call -> !call.hasLookup() && !call.getRead().getTurn().getRelease())
                .map(call -> call.getRead().getTurn().getPatienceMillis())
                .containsExactly(5_000, 5_000);
    }

    @Test
    void redoDropsNoEarlierAction() {
        PartOutcome missing = PartOutcome.newBuilder()
                .setCollection("c")
                .addAllActions(BOOKING.getParts(0).getActionsList())
                .build();
        assertThat(new Draft().redo(missing).build("b")).isEqualTo(BOOKING);
        assertThatThrownBy(() -> new Draft().add("c", "k", 5).redo(missing)).hasMessageContaining("already writes");
    }

    @Test
    void readsRepeatAndSeeTheFunctionsOwnWrites() {
        answer(outcome("b", COMMITTED));
        connect().transact("b", tx -> {
            assertThat(tx.readInt("c", "k")).isEqualTo(40);
            tx.add("c", "k", 2).put("c", "new", "text");
            assertThat(tx.readInt("c", "k")).isEqualTo(42);
            assertThat(tx.readText("c", "new")).contains("text");
            tx.delete("c", "k");
            assertThat(tx.exists("c", "k")).isFalse();
        });
        assertThat(calls()).filteredOn(Call::hasRead).hasSize(1);
    }

    @Test
    void aRevisionFromCheckIsRealEvenIfTheKeyWasReadProvisionallyBefore() {
        node(call -> {
            if (!call.hasRead()) {
                return outcome(call.getSubmit().getId(), COMMITTED);
            }
            Answer.Builder answer = read(call);
            if (call.getRead().getTentative()) {
                answer.getReadBuilder()
                        .getEntriesBuilder(0)
                        .setProvisional(true)
                        .setRevision(Long.MAX_VALUE);
            }
            return answer;
        });
        connect().transact("b", tx -> {
            increment(tx);
            tx.put("d", "from", tx.check("c", "k").getRevision());
        });

        assertThat(submitted()).containsExactly("b");
        assertThat(calls())
                .filteredOn(Call::hasSubmit)
                .map(call -> call.getSubmit().getParts(1).getActions(0).getPut().getInt())
                .containsExactly(7L);
    }

    @Test
    void aStreamGoesOnWhileTheClientHasAsManyCallsOpenAsItMay() {
        node(call -> {
            Answer.Builder answer = Answer.newBuilder();
            answer.getChangesBuilder()
                    .addChangesBuilder()
                    .setRevision(call.getChanges().getAfter() + 1);
            return answer;
        });
        Landfall landfall = connect(Settings.defaults().withMaxOpenCalls(1));
        var open = landfall.async().transact("b", tx -> new CompletableFuture<>());

        assertThatThrownBy(() -> landfall.read("c", "k")).hasMessageContaining("calls open");
        assertThat(landfall.followChanges("c", 0).limit(3))
                .map(change -> change.getRevision())
                .containsExactly(1L, 2L, 3L);
        assertThat(open).isNotDone();
    }

    private static void increment(Tx tx) {
        tx.put("c", "k", tx.readInt("c", "k") + 1);
    }

    private static void soldOut(Tx tx) {
        tx.readInt("c", "k");
        tx.giveUp("sold out");
    }

    /** One node that serves every read, and gives these answers in turn to the other calls. */
    private void answer(Answer.Builder... answers) {
        Queue<Answer.Builder> script = new ArrayDeque<>(List.of(answers));
        node(call -> call.hasRead() ? read(call) : script.isEmpty() ? failure(Code.INVALID_ARGUMENT) : script.remove());
    }

    private void node(Function<Call, Answer.Builder> script) {
        nodes.add(new ScriptedNode(script));
    }

    private Landfall connect() {
        return connect(Settings.defaults());
    }

    private Landfall connect(Settings settings) {
        Landfall client =
                Landfall.connect(nodes.stream().map(ScriptedNode::address).toList(), settings);
        clients.add(client);
        return client;
    }

    private List<Call> calls() {
        return nodes.get(0).calls;
    }

    private List<String> submitted() {
        return calls().stream()
                .filter(Call::hasSubmit)
                .map(call -> call.getSubmit().getId())
                .toList();
    }

    private static Answer.Builder read(Call call) {
        Entry.Builder entry = Entry.newBuilder()
                .setKey(call.getRead().getKeys(0))
                .setRevision(7)
                .setInt(40);
        return Answer.newBuilder()
                .setRead(ReadResponse.newBuilder().setRevision(9).addEntries(entry));
    }

    private static Answer.Builder outcome(String id, io.landfall.api.Outcome.Kind kind) {
        return Answer.newBuilder()
                .setOutcome(io.landfall.api.Outcome.newBuilder().setId(id).setOutcome(kind));
    }

    private static Answer.Builder loss(String id, Reason reason, boolean retryable) {
        Answer.Builder answer = outcome(id, LOST);
        answer.getOutcomeBuilder().setReason(reason).setRetryable(retryable);
        return answer;
    }

    private static Answer.Builder taken(Answer.Builder first) {
        Answer.Builder answer = failure(Code.ALREADY_EXISTS);
        answer.getFailureBuilder().setFirst(first.getOutcome());
        return answer;
    }

    private static Answer.Builder heldBy(Answer.Builder loss, String id, io.landfall.api.Outcome.Kind kind) {
        loss.getOutcomeBuilder()
                .getFateBuilder()
                .setState(State.valueOf(kind.name()))
                .setAttempt(id)
                .setOutcome(outcome(id, kind).getOutcome());
        return loss;
    }

    private static Answer.Builder declined(Call call) {
        Answer.Builder answer = loss(call.getDecline().getName(), Reason.DECLINED, false);
        answer.getOutcomeBuilder().setDeclined(call.getDecline().getWhy());
        return answer;
    }

    private static void assertCommitted(Outcome outcome, String id) {
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        assertThat(outcome.id()).isEqualTo(id);
    }
}
