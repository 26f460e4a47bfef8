package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Call;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.local.Health;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/// Whole nodes that answer and make no progress. Three sound ones must serve, and what `status` says must be true.
///
/// `-Dsick.rounds=N` plays every pair of ailments with N seeds.
class SickNodesTest {
    private static final List<String> COLLECTIONS = List.of("a", "b", "c", "d", "e");
    private static final Duration TO_NOTICE = Duration.ofSeconds(20);
    private static final Duration TO_GATHER = Duration.ofSeconds(5);
    private static final Duration HANG = Duration.ofSeconds(70);
    private static final Duration GLANCE = Duration.ofMillis(500);
    private static final int PROMPT_MILLIS = 1000;

    enum Ailment {
        DEAD,
        /// It hears its peers, and can send them nothing.
        MUTE,
        /// It can send, and no peer can call it.
        DEAF,
        HUNG_LOG,
        HUNG_STORE
    }

    private World world = new World(0);
    private SimulatedCluster cluster = new SimulatedCluster(world, Plans.idle(1, List.of()));
    private Calls calls = newCalls();
    private final List<Host> sound = new ArrayList<>();
    private final Map<Integer, Ailment> sick = new TreeMap<>();
    private boolean loaded = true;
    private int names;

    static Stream<Arguments> pairs() {
        List<Arguments> pairs = new ArrayList<>();
        for (int round = 0; round < Integer.getInteger("sick.rounds", 1); round++) {
            for (Ailment first : Ailment.values()) {
                Arrays.stream(Ailment.values())
                        .filter(second -> second.compareTo(first) >= 0)
                        .forEach(second -> {
                            int seed = pairs.size() / 2 + 1;
                            pairs.add(Arguments.of(seed, first, second, false));
                            pairs.add(Arguments.of(seed, first, second, true));
                        });
            }
        }
        return pairs.stream();
    }

    @AfterEach
    void switchOff() {
        cluster.switchOff();
    }

    @ParameterizedTest
    @MethodSource("pairs")
    void threeSoundNodesServeAndStatusCountsNoOthers(int seed, Ailment first, Ailment second, boolean convoys) {
        form(seed, convoys);
        startLoad(Duration.ofMillis(100), 0);
        assertThat(health().failuresTolerated()).isEqualTo(2);

        for (Ailment ailment : List.of(first, second)) {
            strike(ailment);
            world.runFor(TO_NOTICE);
            assertThatStatusIsTrue();
            assertThatEverySoundNodeCommitsEverywhere();
        }

        SimulatedWorkload creator = new SimulatedWorkload(world, Plans.idle(3, COLLECTIONS), calls);
        List<String> created = List.of("f", "g", "h", "i", "j");
        created.forEach(creator::create);
        await("collections are created", TO_NOTICE, () -> creator.collections().size() == created.size());

        world.wires().heal();
        loaded = false;
        cluster.members().forEach(Host::start);
        await("all count again", HANG.plus(TO_NOTICE), () -> health().failuresTolerated() == 2);
    }

    /// Its store is not among these: until that has work, the node is as useful as any other.
    @ParameterizedTest
    @EnumSource(names = {"MUTE", "DEAF", "HUNG_LOG"})
    void anIdleClusterDoesNotCountASickNodeEither(Ailment ailment) {
        form(1);
        world.runFor(TO_NOTICE);

        strike(ailment);
        world.runFor(Duration.ofSeconds(10));

        assertThatStatusIsTrue();
    }

    /// Long tasks hold up a leader's lookups, and short ones add up to a backlog.
    @ParameterizedTest
    @CsvSource({"3000, 0", "1000, 0", "200, 4000"})
    void aVerySlowStoreGivesUpItsGroups(int taskMillis, int valueBytes) {
        form(1);
        Host slow = sound.removeFirst();
        assertThat(slow.status().getGroupsLed()).isPositive();
        leaveLittleRoomIf(valueBytes > 0);
        slow.machine.delayStore(Duration.ofMillis(taskMillis));
        startLoad(Duration.ofMillis(50), valueBytes);

        await("it leads nothing", TO_NOTICE, () -> slow.status().getGroupsLed() == 0);
        world.runFor(Duration.ofSeconds(1));
        long elections = elections();
        world.runFor(Duration.ofSeconds(30));

        assertThatEverySoundNodeCommitsEverywhere();
        assertThat(elections()).isEqualTo(elections);
    }

    @ParameterizedTest
    @CsvSource({"400, 0", "3000, 0", "100, 4000", "1000, 4000"})
    void leadersStayIfEveryStoreIsAsSlow(int taskMillis, int valueBytes) {
        form(1, false);
        long elections = elections();

        slowEveryStore(taskMillis, valueBytes);

        assertThat(elections()).isEqualTo(elections);
    }

    /// One group's backlog may keep the others waiting, and they then take new terms to discard their shares.
    @ParameterizedTest
    @CsvSource({"400, 0", "3000, 0", "100, 4000", "1000, 4000"})
    void soDoesAConvoysLeader(int taskMillis, int valueBytes) {
        form(1, true);
        world.runFor(TO_GATHER);
        List<Integer> led = groupsLed();
        long elections = elections();

        slowEveryStore(taskMillis, valueBytes);

        assertThat(health().count("fused")).isPositive();
        assertThat(groupsLed()).isEqualTo(led);
        assertThat(elections() - elections).isEqualTo(health().count("share_discarded"));
    }

    private void slowEveryStore(int taskMillis, int valueBytes) {
        leaveLittleRoomIf(valueBytes > 0);
        startLoad(Duration.ofMillis(50), valueBytes);
        cluster.members().forEach(host -> host.machine.delayStore(Duration.ofMillis(taskMillis)));
        world.runFor(Duration.ofSeconds(45));
        assertThat(health().count("backlogs") > 0).isEqualTo(valueBytes > 0);
    }

    private List<Integer> groupsLed() {
        return cluster.members().stream()
                .map(host -> host.status().getGroupsLed())
                .toList();
    }

    /// A load balancer would take each node in turn out of service, though it holds calls for the successor.
    @Test
    void noNodeStopsServingWhileLeadersHandOver() {
        form(1);
        startLoad(Duration.ofMillis(100), 0);
        for (Host from : cluster.members()) {
            cluster.members().forEach(to -> world.wires().delay(from.id(), to.id(), Duration.ofMillis(20)));
        }
        long elections = elections();

        var _ = cluster.host(0).nodeService().handOver();

        for (int glance = 0; glance < 600; glance++) {
            cluster.members().forEach(Host::refreshStatus);
            world.runFor(Duration.ofMillis(10));
            assertThat(cluster.members()).allMatch(host -> host.status().getState() == NodeStatus.State.SERVING);
            assertThat(health().failuresTolerated()).isEqualTo(2);
        }
        assertThat(elections()).isGreaterThan(elections);
    }

    @Test
    void theConsoleCountsANodeThatIsStoppingAsAFailure() {
        form(1);
        var handedOver = cluster.host(4).nodeService().handOver();
        await("it has handed over", TO_NOTICE, handedOver::isDone);

        var overview = cluster.host(0).nodeService().overview();
        world.runFor(GLANCE);

        assertThat(overview.join().getFailuresTolerated()).isEqualTo(1);
        assertThat(overview.join().getGroupsNotServing()).isZero();
        assertThat(overview.join().getNodes(4).getState().name()).isEqualTo("STOPPING");
    }

    @Test
    void aHandoverThatEndsWithNoLeaderShows() {
        form(1);
        Host leader = cluster.host(0);
        for (Host from : cluster.members()) {
            cluster.members().forEach(to -> world.wires().delay(from.id(), to.id(), Duration.ofMillis(20)));
        }
        var _ = leader.nodeService().handOver();
        for (int glance = 0; leader.status().getGroupsList().stream().noneMatch(group -> group.getHandingOver()); ) {
            assertThat(++glance).isLessThan(200);
            leader.refreshStatus();
            world.runFor(Duration.ofMillis(5));
        }

        cluster.members().subList(1, 5).forEach(host -> host.machine.losePower());
        world.runFor(Duration.ofMillis(1600));

        assertThat(leader.status().getState()).isEqualTo(NodeStatus.State.WAITING);
    }

    private void form(int seed) {
        form(seed, true);
    }

    private void form(int seed, boolean convoys) {
        world = new World(seed);
        Plan plan = Plans.idle(3, COLLECTIONS).withConvoys(convoys);
        cluster = new SimulatedCluster(world, plan);
        calls = newCalls();
        SimulatedWorkload workload = new SimulatedWorkload(world, plan, calls);
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(workload::create);
        await(
                "formed",
                TO_NOTICE,
                () -> cluster.isWhole() && workload.collections().size() == COLLECTIONS.size());
        world.runFor(Duration.ofSeconds(5));
        sound.addAll(cluster.members());
        Collections.shuffle(sound, world.random());
    }

    private void leaveLittleRoomIf(boolean wanted) {
        if (wanted) {
            cluster.members().forEach(host -> host.node().orElseThrow().leaveRoomForUnsaved(32 << 10));
        }
    }

    private Calls newCalls() {
        return new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
    }

    private void strike(Ailment ailment) {
        Host host = sound.removeFirst();
        sick.put(host.id(), ailment);
        IntStream others = IntStream.range(0, 5).filter(other -> other != host.id());
        switch (ailment) {
            case DEAD -> host.machine.crash();
            case MUTE -> others.forEach(other -> world.wires().barConnections(host.id(), other));
            case DEAF -> others.forEach(other -> world.wires().barConnections(other, host.id()));
            case HUNG_LOG -> host.machine.hangLog(HANG);
            case HUNG_STORE -> host.machine.hangStore(HANG);
        }
    }

    private void assertThatStatusIsTrue() {
        for (int glance = 0; glance < 4; glance++) {
            world.runFor(GLANCE);
            // Of one moment, since leaders are spread again some time after a second node is lost.
            cluster.running().forEach(Host::refreshStatus);
            world.runFor(Duration.ofMillis(10));
            Health health = health();
            assertThat(health.isServing())
                    .as("serving, with %s%n%s", sick, cluster)
                    .isTrue();
            assertThat(health.failuresTolerated())
                    .as("with %s%n%s", sick, cluster)
                    .isEqualTo(2 - sick.size());
            assertThat(sound).allMatch(host -> host.status().getState() == NodeStatus.State.SERVING);
            sick.forEach((node, ailment) -> {
                switch (ailment) {
                    case MUTE, DEAF ->
                        assertThat(cluster.host(node).status().getState()).isEqualTo(NodeStatus.State.WAITING);
                    case HUNG_LOG, HUNG_STORE -> assertThat(health.stalled()).contains(node);
                    case DEAD -> {}
                }
            });
        }
    }

    private void assertThatEverySoundNodeCommitsEverywhere() {
        List<Outcome.Kind> outcomes = new ArrayList<>();
        // Enough names to meet every shard of the ledger.
        for (int i = 0; i < 4; i++) {
            sound.forEach(via -> insert(via, COLLECTIONS, 0, PROMPT_MILLIS, outcomes::add));
        }
        await("all are answered", TO_NOTICE, () -> outcomes.size() == 4 * sound.size());
        assertThat(outcomes).as("with %s%n%s", sick, cluster).containsOnly(Outcome.Kind.COMMITTED);
    }

    private void startLoad(Duration gap, int valueBytes) {
        if (!loaded) {
            return;
        }
        insert(world.pick(sound), List.of(world.pick(COLLECTIONS)), valueBytes, 4000, _ -> {});
        world.after(gap.toNanos(), () -> startLoad(gap, valueBytes));
    }

    private void insert(Host via, List<String> into, int valueBytes, int millis, Consumer<Outcome.Kind> done) {
        String id = "t" + names++;
        Transaction.Builder transaction = Transaction.newBuilder().setId(id);
        into.forEach(collection -> transaction
                .addPartsBuilder()
                .setCollection(collection)
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey(id).setText("x".repeat(valueBytes))));
        calls.send(
                via,
                Call.newBuilder().setDeadlineMillis(millis).setSubmit(transaction),
                result -> done.accept(result.heard().getOutcome().getOutcome()));
    }

    private Health health() {
        Map<String, NodeStatus> answers = new TreeMap<>();
        cluster.running().forEach(host -> answers.put(host.info().getApi(), host.status()));
        return new Health(answers);
    }

    private long elections() {
        return health().count("elections_won");
    }

    private void await(String what, Duration limit, BooleanSupplier condition) {
        assertThat(world.runUntilSeen(condition, limit))
                .as("%s, with %s%n%s", what, sick, cluster)
                .isTrue();
    }
}
