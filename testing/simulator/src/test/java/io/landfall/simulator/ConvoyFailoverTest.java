package io.landfall.simulator;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Call;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// What it costs to lose a convoy's leader under load, with links 2 ms apart. All times are simulated, so they are the
/// protocol's own, with no cold code in them. See `journal/convoy-failover.md`.
class ConvoyFailoverTest {
    private static final int SEEDS = Integer.getInteger("failover.seeds", 1);
    private static final int SHARDS = 10;
    private static final List<String> COLLECTIONS = IntStream.range(0, Integer.getInteger("failover.collections", 30))
            .mapToObj(number -> "c" + number)
            .toList();

    private static final int GROUPS = SHARDS + COLLECTIONS.size();

    enum Fault {
        KILLED,
        FROZEN,
        CUT_OFF,
        STOPPED,
        STARVED
    }

    /// @param longestMillis the longest booking, with its retries
    /// @param unfused how many bookings took two rounds
    /// @param electionsPerGroup 1 if every group went straight to the node that kept it
    private record Cost(long longestMillis, long unfused, double electionsPerGroup) {}

    /// The limits leave room for one election that the deputy loses, as it must if it lacks the last entries.
    @ParameterizedTest
    @CsvSource({"KILLED,200", "FROZEN,400", "CUT_OFF,400", "STOPPED,150", "STARVED,150"})
    void noBookingWaitsLongAndTheBacklogIsFused(Fault fault, long mostMillis) {
        assertThat(costsOf(fault)).allSatisfy(cost -> {
            assertThat(cost.longestMillis).isLessThan(mostMillis);
            assertThat(cost.unfused).isLessThan(20);
            assertThat(cost.electionsPerGroup).isBetween(1.0, 1.3);
        });
    }

    /// Slow logs stand for cold code, and keep the elections open for long enough to meet.
    @Test
    void aVoterWithLongerLogsDoesNotSpoilTheDeputysElections() {
        try (Run run = new Run(1)) {
            Host leader = run.gather();
            run.warmUpWithout(List.of(leader));
            run.gateways.forEach(host -> host.machine.delayLog(Duration.ofMillis(15)));
            run.bookFor(100);
            long elections = run.count("elections_won");
            run.gateways.stream().limit(3).forEach(host -> run.world.wires().barConnections(leader.id(), host.id()));
            run.bookFor(10);
            leader.machine.crash();
            run.bookFor(1_500);
            assertThat(run.awaitBookings()).isLessThan(500);
            assertThat(run.count("elections_won") - elections).isEqualTo(GROUPS);
        }
    }

    /// One node would carry two rounds for the whole cell until then.
    @ParameterizedTest
    @CsvSource({"true,500", "false,1700"})
    void whenAZoneOfTwoIsLostTheOtherThreeSoonAllLead(boolean withTheLeader, int millis) {
        try (Run run = new Run(1)) {
            var _ = run.loseAZone(withTheLeader);
            run.bookFor(millis);
            assertThat(run.led())
                    .hasSize(3)
                    .allSatisfy((_, groups) -> assertThat(groups).isGreaterThan(GROUPS / 8));
            assertThat(run.awaitBookings()).isLessThan(withTheLeader ? 450 : 200);
        }
    }

    /// No convoy could form before they have, and the leader would be spread again for fusing too little.
    @Test
    void itsCellIsGatheredAgainOnlyOnceThoseTwoHaveCaughtUp() {
        try (Run run = new Run(1)) {
            List<Host> zone = run.loseAZone(false);
            run.trickleFor(6_000);
            run.world.wires().loseCatchUps(true);
            zone.forEach(Host::start);
            run.trickleFor(25_000);
            assertThat(run.led()).hasSizeGreaterThan(2);

            run.world.wires().loseCatchUps(false);
            run.trickleFor(25_000);
            assertThat(run.led()).hasSize(1);
        }
    }

    /// As after a takeover, with a backlog and cold code. Its deputy would be as late, and the next one too.
    @Test
    void aBusyLeaderIsNotShunnedForBeingLaterThanItsIdleFollowers() {
        try (Run run = new Run(1)) {
            Host leader = run.gather();
            leader.machine.busyShare = 0.6;
            leader.machine.overwork(Duration.ofMillis(40));
            run.trickleFor(10_000);
            assertThat(run.led()).containsOnlyKeys(leader.id());
            assertThat(run.count("shunnings")).isZero();
        }
    }

    private static List<Cost> costsOf(Fault fault) {
        return LongStream.rangeClosed(1, SEEDS)
                .parallel()
                .mapToObj(seed -> {
                    try (Run run = new Run(seed)) {
                        return run.costOf(fault);
                    }
                })
                .toList();
    }

    private static final class Run implements AutoCloseable {
        private final World world;
        private final Plan plan = new Plan(
                5,
                SHARDS,
                COLLECTIONS,
                0,
                0,
                0,
                List.of(),
                Duration.ZERO,
                Duration.ZERO,
                1 << 20,
                NodeSettings.defaults().withConvoys(true),
                false);
        private final SimulatedCluster cluster;
        private final Calls calls;
        private final List<Host> gateways = new ArrayList<>();
        private int begun;
        private int committed;
        private long longestNanos;

        Run(long seed) {
            world = new World(seed);
            cluster = new SimulatedCluster(world, plan);
            cluster.fitMachines(machine -> machine.configure(4, 1 << 20));
            calls = new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
        }

        Cost costOf(Fault fault) {
            Host leader = gather();
            warmUpWithout(List.of(leader));
            long elections = count("elections_won");
            long unfused = count("unfused");
            switch (fault) {
                case KILLED -> leader.machine.crash();
                case FROZEN -> leader.machine.process().pause();
                case CUT_OFF -> world.wires().isolate(leader.id());
                case STARVED -> leader.machine.stolenShare = 0.33;
                case STOPPED -> {
                    var _ = leader.nodeService().handOver();
                }
            }
            bookFor(fault == Fault.STARVED ? 4_000 : 1_000);
            return new Cost(
                    awaitBookings(),
                    count("unfused") - unfused,
                    (count("elections_won") - elections) / (double) GROUPS);
        }

        List<Host> loseAZone(boolean withTheLeader) {
            Host leader = gather();
            List<Host> others =
                    gateways.stream().filter(host -> !host.equals(leader)).toList();
            List<Host> zone = List.of(withTheLeader ? leader : others.get(2), others.get(3));
            warmUpWithout(zone);
            zone.forEach(host -> host.machine.losePower());
            return zone;
        }

        /// Returns how long the longest has taken, in milliseconds.
        long awaitBookings() {
            assertThat(world.runUntil(() -> committed == begun, Simulation.PATIENCE))
                    .isTrue();
            return Duration.ofNanos(longestNanos).toMillis();
        }

        Host gather() {
            for (int from = 0; from < 5; from++) {
                for (int to = 0; to < 5; to++) {
                    world.wires().delay(from, to, Duration.ofNanos(from == to ? 0 : 500_000));
                }
            }
            cluster.members().forEach(Host::start);
            COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
            gateways.addAll(cluster.members());
            world.runFor(Duration.ofSeconds(10));
            // A young process is given longer to answer its probes.
            trickleFor(15_000);
            assertThat(led()).hasSize(1);
            return cluster.host(led().keySet().iterator().next());
        }

        void warmUpWithout(List<Host> victims) {
            gateways.removeAll(victims);
            bookFor(500 + world.random().nextInt(250));
            longestNanos = 0;
        }

        /// How many shards and collections each node leads.
        Map<Integer, Long> led() {
            return gateways.getFirst().status().getGroupsList().stream()
                    .filter(group -> !group.getName().equals("directory/0"))
                    .collect(groupingBy(group -> group.hasLeader() ? group.getLeader() : -1, counting()));
        }

        @Override
        public void close() {
            cluster.switchOff();
        }

        long count(String event) {
            return gateways.stream()
                    .mapToLong(host -> host.status().getCountersOrDefault(event, 0))
                    .sum();
        }

        void bookFor(int millis) {
            bookEvery(1, millis);
        }

        void trickleFor(int millis) {
            bookEvery(100, millis);
        }

        private void bookEvery(int gapMillis, int millis) {
            for (int passed = 0; passed < millis; passed += gapMillis) {
                book(begun++, 1, world.nowNanos());
                world.runFor(Duration.ofMillis(gapMillis));
            }
        }

        private void book(int number, int attempt, long sinceNanos) {
            Transaction.Builder booking =
                    Transaction.newBuilder().setId("b" + number + (attempt == 1 ? "" : "~" + attempt));
            for (int part = 0; part < 3; part++) {
                booking.addPartsBuilder()
                        .setCollection(COLLECTIONS.get((3 * number + part) % COLLECTIONS.size()))
                        .addActionsBuilder()
                        .setPut(Put.newBuilder().setKey("k" + number).setInt(1));
            }
            Call.Builder call = Call.newBuilder().setSubmit(booking).setDeadlineMillis(30_000);
            calls.send(gateways.get(number % gateways.size()), call, result -> {
                if (result.heard().getOutcome().getOutcome() == Outcome.Kind.COMMITTED) {
                    committed++;
                    longestNanos = Math.max(longestNanos, world.nowNanos() - sinceNanos);
                } else {
                    book(number, attempt + 1, sinceNanos);
                }
            });
        }
    }
}
