package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.Node;
import io.landfall.server.budget.Requester;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Node 0's clock is a minute behind, and node 1's a minute ahead. All times are simulated.
class WrongClockTest {
    private static final long MINUTE_MICROS = 60_000_000;
    private static final int CALLERS_AT_EACH_NODE = 4;

    private final World world = new World(1);
    private final Plan plan = Plans.idle(3, List.of("stock"));
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);
    private final Calls calls =
            new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
    private final int[] commitsByNode = new int[3];
    private int begun;
    private boolean goesOn = true;
    private boolean datesByHand;

    @BeforeEach
    void start() {
        cluster.host(0).machine.skewClocks(-MINUTE_MICROS, 1);
        cluster.host(1).machine.skewClocks(MINUTE_MICROS, 1);
        cluster.members().forEach(Host::start);
        plan.collections().forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(Duration.ofSeconds(10));
    }

    @AfterEach
    void stop() {
        cluster.switchOff();
    }

    @Test
    void callersThatGiveNoAgeShareAHotKeyWhicheverNodeTheyUse() {
        contend();
        assertThatAllGotTheirShare();
    }

    @Test
    void callersThatGiveTheirAgeByAWrongClockShareAHotKey() {
        datesByHand = true;
        contend();
        assertThatAllGotTheirShare();
    }

    @Test
    void everyNodeTellsClientsTheTimeOfTheMajority() {
        for (Host host : cluster.members()) {
            List<Answer> answers = new ArrayList<>();
            host.nodeService().runnerFor(Requester.NODE).call(List.of(Call.getDefaultInstance()), answers::add);
            world.runUntil(() -> !answers.isEmpty(), Duration.ofSeconds(1));
            assertThat(answers.getFirst().getRoute().getWallMicros())
                    .isCloseTo(cluster.host(4).machine.process().wallMicros(), within(50_000L));
        }
    }

    @Test
    void aNodeTellsOfAStepBackOnlyIfAMajorityTookIt() {
        Host restarted = cluster.host(1);
        restarted.machine.crash();
        restarted.start();
        assertThat(world.runUntil(restarted::isUp, Duration.ofSeconds(20))).isTrue();
        List<Long> steps = new ArrayList<>();
        ((Node) restarted.nodeService()).whenClockGoesBack(steps::add);
        world.runFor(Duration.ofSeconds(10));
        restarted.machine.skewClocks(-10 * MINUTE_MICROS, 1);
        world.runFor(Duration.ofSeconds(10));
        assertThat(steps).isEmpty();

        long beforeMillis = restarted.nodeService().agreedMillis();
        cluster.members().forEach(host -> host.machine.skewClocks(-10 * MINUTE_MICROS, 1));
        world.runFor(Duration.ofSeconds(10));

        assertThat(steps).isNotEmpty();
        assertThat(steps.getFirst()).isCloseTo(beforeMillis, within(2_000L));
    }

    /// See "`audit` and `undo --label` do not notice every step of the clock" among the known issues.
    @Test
    void knownIssueNoNodeTellsOfAStepBackThatAllTookWhileTheyWereDown() {
        long beforeMillis = cluster.host(2).nodeService().agreedMillis();
        cluster.members().forEach(host -> host.machine.crash());
        cluster.members().forEach(host -> host.machine.skewClocks(-10 * MINUTE_MICROS, 1));
        cluster.members().forEach(Host::start);
        List<Long> steps = new ArrayList<>();
        for (Host host : cluster.members()) {
            assertThat(world.runUntil(host::isUp, Duration.ofSeconds(20))).isTrue();
            ((Node) host.nodeService()).whenClockGoesBack(steps::add);
        }
        world.runFor(Duration.ofSeconds(10));

        assertThat(cluster.host(2).nodeService().agreedMillis()).isLessThan(beforeMillis - MINUTE_MICROS / 1_000);
        assertThatThrownBy(() -> assertThat(steps).isNotEmpty()).isInstanceOf(AssertionError.class);
    }

    @Test
    void aWrongClockIsOutvotedAlsoWhileTwoNodesAreDown() {
        Host restarted = cluster.host(0);
        Stream.of(restarted, cluster.host(1), cluster.host(2)).forEach(host -> host.machine.crash());
        restarted.start();
        world.runFor(Duration.ofSeconds(20));

        assertThat(restarted.nodeService().agreedMillis())
                .isCloseTo(cluster.host(4).machine.process().wallMicros() / 1_000, within(50L));
    }

    @Test
    void everyNodeEndsTokensByTheTimeOfTheMajority() {
        long trueMillis = cluster.host(4).machine.process().wallMicros() / 1_000;
        assertThat(cluster.members())
                .allSatisfy(
                        host -> assertThat(host.nodeService().agreedMillis()).isCloseTo(trueMillis, within(50L)));
    }

    /// A reader may keep younger ones waiting for as long as it has lived, so its age must be taken by one clock.
    @Test
    void aLeaderWhoseClockIsAheadLetsNoNewReaderKeepAKeyForLonger() {
        // The leader learns how long a turn usually takes.
        contend();
        goesOn = false;
        Host leader = cluster.members().stream()
                .filter(host -> host.status().getGroupsList().stream()
                        .anyMatch(group ->
                                group.getName().equals("stock") && group.hasLeader() && group.getLeader() == host.id()))
                .findFirst()
                .orElseThrow();
        leader.machine.skewClocks(0, 1);
        world.runFor(Duration.ofSeconds(3));
        long usualMillis = waitBehindAReaderThatHasGone(leader, "a");
        leader.machine.skewClocks(MINUTE_MICROS, 1);
        world.runFor(Duration.ofSeconds(3));
        assertThat(waitBehindAReaderThatHasGone(leader, "b")).isLessThan(usualMillis + 50);
    }

    private long waitBehindAReaderThatHasGone(Host via, String key) {
        long millis = 0;
        for (String name : List.of("gone-" + key, "next-" + key)) {
            var read = ReadRequest.newBuilder().setCollection("stock").addKeys(key);
            read.getTurnBuilder().setName(name);
            List<Answer> answers = new ArrayList<>();
            via.nodeService().call(List.of(Call.newBuilder().setRead(read).build()), answers::add);
            for (millis = 0; answers.isEmpty(); millis++) {
                world.runFor(Duration.ofMillis(1));
            }
            assertThat(answers.getFirst().hasRead()).isTrue();
        }
        return millis;
    }

    private void contend() {
        for (int i = 0; i < CALLERS_AT_EACH_NODE * commitsByNode.length; i++) {
            book(i % commitsByNode.length);
        }
        assertThat(world.runUntil(() -> begun >= 600, Duration.ofSeconds(60))).isTrue();
    }

    private void assertThatAllGotTheirShare() {
        for (int commits : commitsByNode) {
            assertThat(commits).isGreaterThan(100);
        }
    }

    private void book(int node) {
        if (!goesOn) {
            return;
        }
        long sinceMicros = datesByHand ? cluster.host(node).machine.process().wallMicros() : 0;
        String name = "b" + begun++;
        var read = ReadRequest.newBuilder().setCollection("stock").addKeys("lane");
        read.getTurnBuilder().setName(name).setSinceMicros(sinceMicros);
        calls.send(
                cluster.host(node), Call.newBuilder().setDeadlineMillis(10_000).setRead(read), seen -> {
                    if (!seen.heard().hasRead()) {
                        book(node);
                        return;
                    }
                    Entry lane = seen.heard().getRead().getEntries(0);
                    var transaction = Transaction.newBuilder().setId(name).setSinceMicros(sinceMicros);
                    transaction
                            .addPartsBuilder()
                            .setCollection("stock")
                            .addChecks(Check.newBuilder().setKey("lane").setRevision(lane.getRevision()))
                            .addActionsBuilder()
                            .setPut(Put.newBuilder().setKey("lane").setInt(lane.getInt() + 1));
                    calls.send(
                            cluster.host(node),
                            Call.newBuilder().setDeadlineMillis(10_000).setSubmit(transaction),
                            result -> {
                                commitsByNode[node] += result.outcome().getOutcome() == Outcome.Kind.COMMITTED ? 1 : 0;
                                book(node);
                            });
                });
    }
}
