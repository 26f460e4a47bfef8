package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Call;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Five nodes take 500 uncontended inserts a second, while rounds overlap. All times are
/// simulated.
class SlowRoundsTest {
    private static final int DEPTH = ProtocolSettings.defaults().depth();
    private static final Duration FAR = Duration.ofMillis(40);
    private static final int INSERTS = 2000;
    private static final int INSERTS_OF_A_SPELL = 500;
    private static final long GAP_NANOS = 2_000_000;
    /// Two rounds, and three hops there and back.
    private static final int WORST_PLACEMENT_MILLIS = 400;
    /// For the disks and the network's jitter.
    private static final int ALLOWANCE_MILLIS = 35;

    @Test
    void underLoadATransactionCostsTwoRoundsAndTheHops() {
        long limit = WORST_PLACEMENT_MILLIS + ALLOWANCE_MILLIS;
        List<Long> ofEightRuns = new ArrayList<>();
        for (int seed = 1; seed <= 8; seed++) {
            // The p99 of a usual run rests on its twenty slowest inserts, and varies by 5 ms with the seed.
            List<Long> asAnswered = millisAsAnswered(seed, DEPTH, FAR, 4 * INSERTS, _ -> {});
            assertThat(mostInOneSpellOver(limit, asAnswered))
                    .as("no slow spell would by itself spoil the p99 of a usual run")
                    .isLessThan(INSERTS / 100);
            List<Long> millis = asAnswered.stream().sorted().toList();
            assertThat(percentile(50, millis)).isLessThan(limit);
            assertThat(percentile(99, millis)).isLessThanOrEqualTo(limit);
            assertThat(millis.getLast())
                    .as("not even the slowest pays for a third round")
                    .isLessThan(WORST_PLACEMENT_MILLIS + 2 * FAR.toMillis());
            ofEightRuns.addAll(millis);
        }
        Collections.sort(ofEightRuns);
        assertThat(percentile(99, ofEightRuns)).isLessThan(limit);
    }

    /// In the test above, loops wait for a core for up to 10 ms in one turn of a hundred.
    @Test
    void whileLoopsGetTheirCoresTheSlowestInAHundredStaysWithinTheAllowance() {
        List<Long> millis = insertMillis(1, DEPTH, FAR, cluster -> cluster.fitMachines(each -> each.crowd(1, 0)));
        assertThat(percentile(99, millis)).isLessThan(WORST_PLACEMENT_MILLIS + ALLOWANCE_MILLIS);
    }

    /// One run's median varies by 200 ms with the seed, so each is compared with its own seed at the usual depth.
    @Test
    void withOneRoundInFlightItCostsMore() {
        List<Long> ofTwelveRuns = new ArrayList<>();
        for (int seed = 1; seed <= 12; seed++) {
            List<Long> millis = insertMillis(seed, 1, FAR, _ -> {});
            long overlapping = percentile(50, insertMillis(seed, DEPTH, FAR, _ -> {}));
            assertThat(percentile(50, millis))
                    .as("seed %d pays for at least one more round", seed)
                    .isGreaterThan(overlapping + 2 * FAR.toMillis());
            ofTwelveRuns.addAll(millis);
        }
        Collections.sort(ofTwelveRuns);
        assertThat(percentile(50, ofTwelveRuns)).isGreaterThan(WORST_PLACEMENT_MILLIS + ALLOWANCE_MILLIS);
    }

    /// With two nodes down, every commit needs the leader's own disk, and here that always has a write outstanding.
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void aLeaderCountsADiskThatIsNeverIdle(int seed) {
        List<Long> millis = insertMillis(seed, DEPTH, Duration.ZERO, cluster -> {
            cluster.members().subList(3, 5).forEach(host -> host.machine.crash());
            cluster.members().forEach(host -> host.machine.slowDisk(10));
        });
        assertThat(percentile(50, millis)).isLessThan(200);
    }

    private static long mostInOneSpellOver(long limit, List<Long> asAnswered) {
        return asAnswered.stream()
                .gather(Gatherers.windowSliding(INSERTS_OF_A_SPELL))
                .mapToLong(
                        spell -> spell.stream().filter(millis -> millis > limit).count())
                .max()
                .orElseThrow();
    }

    private static long percentile(int percent, List<Long> sorted) {
        return sorted.get(sorted.size() * percent / 100);
    }

    private static List<Long> insertMillis(long seed, int depth, Duration oneWay, Consumer<SimulatedCluster> trouble) {
        return millisAsAnswered(seed, depth, oneWay, INSERTS, trouble).stream()
                .sorted()
                .toList();
    }

    private static List<Long> millisAsAnswered(
            long seed, int depth, Duration oneWay, int inserts, Consumer<SimulatedCluster> trouble) {
        World world = new World(seed);
        Plan plan = plan(depth);
        SimulatedCluster cluster = new SimulatedCluster(world, plan);
        Calls calls = new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
        cluster.members().forEach(Host::start);
        plan.collections().forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(Duration.ofSeconds(10));
        trouble.accept(cluster);
        for (Host from : cluster.members()) {
            cluster.members().forEach(to -> world.wires().delay(from.id(), to.id(), oneWay));
        }
        world.runFor(Duration.ofSeconds(10));

        List<Long> millis = new ArrayList<>();
        for (int i = 0; i < inserts; i++) {
            Call.Builder insert = insert("t" + i, plan.collections());
            world.after(
                    i * GAP_NANOS,
                    () -> calls.send(insert, result -> {
                        assertThat(result.heard().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
                        millis.add((result.endNanos() - result.startNanos()) / 1_000_000);
                    }));
        }
        assertThat(world.runUntil(() -> millis.size() == inserts, Duration.ofSeconds(20)))
                .isTrue();
        List<Long> sorted = millis.stream().sorted().toList();
        System.out.printf(
                "depth %d, %d nodes up: p50 %d ms, p99 %d ms%n",
                depth, cluster.running().size(), percentile(50, sorted), percentile(99, sorted));
        cluster.switchOff();
        return millis;
    }

    private static Call.Builder insert(String id, List<String> collections) {
        Transaction.Builder transaction = Transaction.newBuilder().setId(id);
        for (String collection : collections) {
            transaction
                    .addPartsBuilder()
                    .setCollection(collection)
                    .addActionsBuilder()
                    .setPut(Put.newBuilder().setKey(id).setText(id));
        }
        return Call.newBuilder().setDeadlineMillis(10_000).setSubmit(transaction);
    }

    private static Plan plan(int depth) {
        NodeSettings usual = NodeSettings.defaults();
        ProtocolSettings protocol = usual.protocol();
        var settings = new NodeSettings(
                new ProtocolSettings(depth, protocol.turn(), protocol.patience(), protocol.convoys()),
                usual.raft(),
                usual.maxTimeout(),
                usual.maxHold(),
                usual.balancing(),
                usual.relaying());
        return new Plan(
                5,
                3,
                List.of("a", "b", "c"),
                0,
                0,
                0,
                List.of(),
                Duration.ZERO,
                Duration.ZERO,
                1 << 20,
                settings,
                false);
    }
}
