package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Faults;
import io.landfall.api.Faults.Stall.Step;
import io.landfall.api.GroupStatus;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.PartOutcome;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.common.NodeSettings;
import io.landfall.server.common.RelaySettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A booking at the default hold writes to two collections, and its messages to the second meet a fault that leaves
/// every group its leader. All times are simulated.
class LateCommitTest {
    private static final String SHARD = "ledger/0";
    private static final List<String> COLLECTIONS = List.of("a", "b", "c", "d", "e", "f");
    private static final Duration A_MOMENT = Duration.ofMillis(300);
    private static final Duration ELECTION = Duration.ofSeconds(2);
    private static final Duration WELL_WITHIN_THE_HOLD = Duration.ofSeconds(4);

    enum Broken {
        TO_THE_COLLECTION,
        FROM_THE_COLLECTION,
        BOTH_WAYS,
        /// Also between the coordinator and every other node that it can do without, and likewise the collection.
        ALL_THAT_CAN_BE_SPARED
    }

    private final World world = new World(1);
    private boolean convoys;
    private final List<Outcome> outcomes = new ArrayList<>();

    @SuppressWarnings("NullAway.Init")
    private SimulatedCluster cluster;

    @SuppressWarnings("NullAway.Init")
    private Calls calls;

    private String orders = "";
    private String lanes = "";

    static Stream<Arguments> faults() {
        return Arrays.stream(Broken.values())
                .flatMap(broken -> Stream.of(
                        Arguments.of(broken, 5, false),
                        Arguments.of(broken, 15, false),
                        Arguments.of(broken, 15, true)));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aCommitAndItsAnswerGoRoundABrokenLink(Broken broken, int nodes, boolean relayed) {
        form(nodes, relayed);
        stall(lanes, Step.COMMIT);
        book();
        breakLinks(broken);
        stall(lanes);

        assertEndsOverTheBrokenLink(Outcome.Kind.COMMITTED);
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aRenewalGoesRoundABrokenLink(Broken broken, int nodes, boolean relayed) {
        form(nodes, relayed);
        stall(orders, Step.PEND);
        book();
        world.runFor(Duration.ofSeconds(1));
        breakLinks(broken);
        stall(orders);

        assertEndsOverTheBrokenLink(Outcome.Kind.COMMITTED);
        assertThat(count("renewed")).isEqualTo(1);
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aSuccessorsInquiryGoesRoundABrokenLink(Broken broken, int nodes, boolean relayed) {
        form(nodes, relayed);
        stall(lanes, Step.COMMIT, Step.INQUIRE, Step.RESTAGE);
        book();
        leaderOf(SHARD).nodeService().stepDown();
        world.runFor(Duration.ofSeconds(30)); // until its leadership is back home
        assertThat(count("taken_over")).isPositive();
        breakLinks(broken);
        stall(lanes);

        assertEndsOverTheBrokenLink(Outcome.Kind.COMMITTED);
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aCancelGoesRoundABrokenLink(Broken broken, int nodes, boolean relayed) {
        form(nodes, relayed);
        stall(orders, Step.PEND);
        submit(transaction("booking", orders, lanes).setTimeout(Durations.fromMillis(500)));
        assertThat(lookUp().getParts(1).getState()).isEqualTo(PartOutcome.State.STAGED);
        breakLinks(broken);

        assertEndsOverTheBrokenLink(Outcome.Kind.LOST);
    }

    /// The coordinator asks nothing more of that collection, so only the part's own report can correct its guess.
    @Test
    void aCancelFindsTheSuccessorOfALeaderThatLostPower() {
        form(15, false);
        stall(orders, Step.PEND);
        submit(transaction("booking", orders, lanes).setTimeout(Durations.fromMillis(500)));
        leaderOf(lanes).machine.losePower();
        world.runFor(WELL_WITHIN_THE_HOLD.multipliedBy(2));

        assertThat(lookUp().getOutcome()).isEqualTo(Outcome.Kind.LOST);
        assertThat(leaderOf(lanes).status().getOpenParts()).isZero();
    }

    /// The other part's PEND is lost for a while, so that the COMMIT is sent long after its part was staged.
    @ParameterizedTest
    @ValueSource(ints = {0, 400, 900, 2_400, 4_400})
    void aCommitThatIsLostForAlmostTheWholeHoldMakesNoPartial(int stagingMillis) {
        assertThat(afterCommitsAreLost(stagingMillis, 9_950)).isEqualTo(Outcome.Kind.COMMITTED);
    }

    @ParameterizedTest
    @CsvSource({"0, 9950, COMMITTED", "2400, 9950, COMMITTED", "0, 11600, PARTIAL"})
    void theHoldIsTheSameWithGatheredLeaders(int stagingMillis, int lostMillis, Outcome.Kind expected) {
        convoys = true;
        assertThat(afterCommitsAreLost(stagingMillis, lostMillis)).isEqualTo(expected);
    }

    @Test
    void aCommitThatIsLostForLongerLetsTheRivalIn() {
        assertThat(afterCommitsAreLost(0, 11_600)).isEqualTo(Outcome.Kind.PARTIAL);
    }

    @Test
    void aRivalThatChecksAKeyAndIsThenLostMakesNoPartial() {
        form(5, false);
        String other = COLLECTIONS.stream()
                .filter(name -> !name.equals(lanes) && !name.equals(orders))
                .findFirst()
                .orElseThrow();
        stallCommits(lanes, other);
        book();
        Transaction.Builder rival = transaction("rival", other).setTimeout(Durations.fromSeconds(60));
        rival.addPartsBuilder().setCollection(lanes).addChecksBuilder().setKey("k");
        submit(rival);
        world.runFor(Duration.ofSeconds(15));
        stallCommits(other);
        submit(transaction("third", other).setTimeout(Durations.fromSeconds(60)));
        world.runFor(Duration.ofSeconds(20));
        stallCommits();
        world.runFor(WELL_WITHIN_THE_HOLD);
        assertThat(lookUp("rival").getOutcome()).isEqualTo(Outcome.Kind.LOST);
        assertThat(lookUp().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
    }

    enum Delay {
        NONE,
        SLOW_STAGING,
        NEW_COORDINATOR,
        NEW_LEADER_OF_THE_COLLECTION
    }

    /// The COMMIT never arrives. A hold starts again with a new leader, so the wait is counted from there.
    @ParameterizedTest
    @CsvSource({"NONE, 11500", "SLOW_STAGING, 15500", "NEW_COORDINATOR, 15500", "NEW_LEADER_OF_THE_COLLECTION, 15500"})
    void aRivalWaitsForAHoldNoLongerThanIsPromised(Delay delay, int promisedMillis) {
        form(5, false);
        if (delay == Delay.SLOW_STAGING) {
            stall(orders, Step.PEND);
            book();
            world.runFor(Duration.ofSeconds(2));
        }
        stall(lanes, Step.COMMIT);
        book();
        assertThat(world.runUntil(() -> lookUp().getParts(0).getRevision() > 0, WELL_WITHIN_THE_HOLD))
                .isTrue();
        if (delay == Delay.NEW_COORDINATOR || delay == Delay.NEW_LEADER_OF_THE_COLLECTION) {
            leaderOf(delay == Delay.NEW_COORDINATOR ? SHARD : lanes).machine.losePower();
            world.runFor(ELECTION);
        }
        Transaction.Builder rival = transaction("rival", lanes).setTimeout(Durations.fromSeconds(60));
        calls.send(leaderOf(SHARD), Call.newBuilder().setSubmit(rival).setDeadlineMillis(60_000), _ -> {});

        world.runFor(Duration.ofSeconds(9));
        assertThat(count("revoked")).isZero();
        world.runFor(Duration.ofMillis(promisedMillis).minusSeconds(9).plus(A_MOMENT)); // for the counter to show it
        assertThat(count("revoked")).isOne();
    }

    @ParameterizedTest
    @CsvSource({"NONE, 11500", "SLOW_STAGING, 15500", "NEW_COORDINATOR, 15500"})
    void norDoesItWithGatheredLeaders(Delay delay, int promisedMillis) {
        convoys = true;
        aRivalWaitsForAHoldNoLongerThanIsPromised(delay, promisedMillis);
    }

    /// The shard's leadership is due back home about 3 s after it left. A collection that has not answered for 2 s
    /// counts as quiet, so one rival has waited for longer than that by then, and one has not.
    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void aLeaderThatOnlyGoesHomeLosesNoTransactionThatWaitsForAHold(int delayMillis) {
        form(5, false);
        stall(lanes, Step.COMMIT);
        book();
        Host home = leaderOf(SHARD);
        submitRivalToASuccessor(delayMillis);
        world.runFor(Duration.ofSeconds(20));
        stall(lanes);
        world.runFor(WELL_WITHIN_THE_HOLD);

        assertThat(lookUp("rival").getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        world.runFor(Duration.ofSeconds(20));
        assertThat(leaderOf(SHARD)).isEqualTo(home);
    }

    @Test
    void aLeaderThatIsStoppedWhileItTriesToGoHomeStillHandsOver() {
        form(5, false);
        stall(lanes, Step.COMMIT);
        book();
        submitRivalToASuccessor(0);
        Host successor = leaderOf(SHARD);
        long before = successor.status().getCountersOrDefault("handovers", 0);
        assertThat(world.runUntil(
                        () -> successor.status().getCountersOrDefault("handovers", 0) > before, WELL_WITHIN_THE_HOLD))
                .isTrue();

        var handedOver = successor.nodeService().handOver();
        assertThat(world.runUntil(handedOver::isDone, WELL_WITHIN_THE_HOLD)).isTrue();
        world.runFor(A_MOMENT);
        assertThat(leaderOf(SHARD)).isNotEqualTo(successor);
    }

    private void submitRivalToASuccessor(int delayMillis) {
        leaderOf(SHARD).nodeService().stepDown();
        world.runFor(A_MOMENT.plusMillis(delayMillis));
        submit(transaction("rival", lanes).setTimeout(Durations.fromSeconds(60)));
    }

    @Test
    void anOrdinaryBookingIsNotRenewed() {
        form(5, false);
        book();
        assertThat(outcomes).extracting(Outcome::getOutcome).containsExactly(Outcome.Kind.COMMITTED);
        assertThat(count("renewed")).isZero();
    }

    private Outcome.Kind afterCommitsAreLost(int stagingMillis, int lostMillis) {
        form(5, false);
        stall(orders, Step.PEND);
        if (stagingMillis == 0) {
            stall(lanes, Step.COMMIT);
        }
        Host coordinator = leaderOf(SHARD);
        calls.send(coordinator, Call.newBuilder().setSubmit(transaction("booking", orders, lanes)), _ -> {});
        world.after(100_000_000, () -> {
            Transaction.Builder rival = transaction("rival", lanes).setTimeout(Durations.fromSeconds(30));
            calls.send(coordinator, Call.newBuilder().setSubmit(rival), _ -> {});
        });
        world.runFor(Duration.ofMillis(stagingMillis));
        stall(lanes, Step.COMMIT);
        // Within a few milliseconds of this, the first COMMIT to the other collection was lost.
        while (!lookUp().getPartsList().stream().anyMatch(part -> part.getRevision() > 0)) {
            world.runFor(Duration.ofMillis(1));
        }
        world.runFor(Duration.ofMillis(lostMillis));
        stall(lanes);
        world.runFor(WELL_WITHIN_THE_HOLD);
        return lookUp().getOutcome();
    }

    private void form(int nodes, boolean relayed) {
        NodeSettings usual = NodeSettings.defaults().withConvoys(convoys);
        NodeSettings settings = relayed ? usual.withRelaying(RelaySettings.alwaysAbove(0)) : usual;
        Plan plan = new Plan(
                nodes, 1, COLLECTIONS, 0, 0, 0, List.of(), Duration.ZERO, Duration.ZERO, 1 << 20, settings, false);
        cluster = new SimulatedCluster(world, plan);
        calls = new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(Duration.ofSeconds(20));
        assertThat(count("convoy") > 0).isEqualTo(convoys);
        // In a large cluster, one that the coordinator knows nothing of at first hand.
        List<Integer> ledger = group(SHARD).getVotersList();
        lanes = COLLECTIONS.stream()
                .filter(name -> convoys || !leaderOf(name).equals(leaderOf(SHARD)))
                .filter(name ->
                        nodes == 5 || group(name).getVotersList().stream().noneMatch(ledger::contains))
                .findFirst()
                .orElseThrow();
        orders = COLLECTIONS.stream()
                .filter(name -> !name.equals(lanes))
                .findFirst()
                .orElseThrow();
    }

    private void breakLinks(Broken broken) {
        int coordinator = leaderOf(SHARD).id();
        int collection = leaderOf(lanes).id();
        assertThat(coordinator).isNotEqualTo(collection);
        if (broken != Broken.FROM_THE_COLLECTION) {
            world.wires().cut(coordinator, collection);
        }
        if (broken != Broken.TO_THE_COLLECTION) {
            world.wires().cut(collection, coordinator);
        }
        if (broken == Broken.ALL_THAT_CAN_BE_SPARED) {
            keepABareMajority(coordinator, group(SHARD).getVotersList(), collection);
            keepABareMajority(collection, group(lanes).getVotersList().reversed(), coordinator);
        }
    }

    private void keepABareMajority(int leader, List<Integer> voters, int other) {
        List<Integer> kept = voters.stream()
                .filter(voter -> voter != leader && voter != other)
                .limit(2)
                .toList();
        IntStream.range(0, cluster.members().size())
                .filter(node -> node != leader && !kept.contains(node))
                .forEach(node -> world.wires().cutBothWays(leader, node));
    }

    private void assertEndsOverTheBrokenLink(Outcome.Kind expected) {
        List<Integer> terms = List.of(group(SHARD).getTerm(), group(lanes).getTerm());
        world.runFor(WELL_WITHIN_THE_HOLD);

        assertThat(lookUp().getOutcome()).isEqualTo(expected);
        assertThat(leaderOf(lanes).status().getOpenParts()).isZero();
        assertThat(List.of(group(SHARD).getTerm(), group(lanes).getTerm()))
                .as("no election helped")
                .isEqualTo(terms);
    }

    private void book() {
        submit(transaction("booking", orders, lanes));
    }

    private void submit(Transaction.Builder transaction) {
        Call.Builder call = Call.newBuilder().setSubmit(transaction).setDeadlineMillis(5_000);
        calls.send(leaderOf(SHARD), call, result -> outcomes.add(result.heard().getOutcome()));
        world.runFor(A_MOMENT);
    }

    private static Transaction.Builder transaction(String id, String... collections) {
        Transaction.Builder transaction = Transaction.newBuilder().setId(id);
        for (String collection : collections) {
            transaction
                    .addPartsBuilder()
                    .setCollection(collection)
                    .addActionsBuilder()
                    .setPut(Put.newBuilder().setKey("k").setText(id));
        }
        return transaction;
    }

    private Outcome lookUp() {
        return lookUp("booking");
    }

    private Outcome lookUp(String id) {
        List<Answer> answers = new ArrayList<>();
        Call.Builder call =
                Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId(id));
        calls.send(leaderOf(SHARD), call.setDeadlineMillis(1_000), result -> answers.add(result.heard()));
        world.runUntil(() -> !answers.isEmpty(), WELL_WITHIN_THE_HOLD);
        return answers.getFirst().getOutcome();
    }

    /// Replaces the stalls of every node.
    private void stall(String collection, Step... steps) {
        Faults.Builder faults = Faults.newBuilder();
        for (Step step : steps) {
            faults.addStallsBuilder().setStep(step).setCollection(collection);
        }
        cluster.members().forEach(host -> host.nodeService().setFaults(faults.build()));
    }

    private void stallCommits(String... collections) {
        Faults.Builder faults = Faults.newBuilder();
        for (String collection : collections) {
            faults.addStallsBuilder().setStep(Step.COMMIT).setCollection(collection);
        }
        cluster.members().forEach(host -> host.nodeService().setFaults(faults.build()));
    }

    private long count(String counter) {
        return cluster.members().stream()
                .mapToLong(host -> host.status().getCountersOrDefault(counter, 0))
                .sum();
    }

    private Host leaderOf(String name) {
        return cluster.host(group(name).getLeader());
    }

    /// As its leader sees it.
    private GroupStatus group(String name) {
        return cluster.members().stream()
                .flatMap(host -> host.status().getGroupsList().stream()
                        .filter(held ->
                                held.getName().equals(name) && held.hasLeader() && held.getLeader() == host.id()))
                .findFirst()
                .orElseThrow();
    }
}
