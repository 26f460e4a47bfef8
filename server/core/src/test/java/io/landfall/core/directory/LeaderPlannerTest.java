package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.node;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.message.ToDirectory.Report.Condition;
import io.landfall.core.message.ToDirectory.Report.Vitals;
import io.landfall.core.wire.ClusterVersion;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderPlannerTest {
    private static final int LOOPS = 4;
    private static final Condition SHUNNED = new Condition(false, true, 0);

    @Test
    void machinesWithSeveralLoopsAllLeadAtAnyLoad() {
        for (int nodes : List.of(10, 30)) {
            Fleet fleet = fleet(nodes, 2 * nodes);
            offer(fleet, 3_000);
            fleet.runMinutes(5);
            assertThat(homes(fleet)).hasSize(nodes);
        }
    }

    /// Whatever the sizes, the loads, the machines and the faults are, so long as they stay.
    @Test
    void anyConstantLoadComesToRest() {
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            int nodes = List.of(5, 5, 7, 15, 50).get(random.nextInt(5));
            Fleet fleet = new Fleet(found(
                    nodes, id -> node(id, "z" + id % 3, "m" + id), random.nextInt(1, 40), random.nextInt(1, 200)));
            int loops = random.nextInt(1, 5);
            fleet.useLoops(loops);
            double[] loads = random.doubles(fleet.catalog().groups().size())
                    .map(each -> 50 / (each * each + 0.002))
                    .toArray();
            fleet.load = group -> loads[group.id()];
            for (int node = 0; node < nodes; node++) {
                fleet.vitals.put(node, machine(loops, random.nextInt(4) == 0 ? random.nextInt(90) : 0));
                fleet.conditions.put(node, new Condition(false, random.nextInt(10) == 0, random.nextInt(100)));
            }
            if (random.nextInt(3) == 0) {
                fleet.prefer("z0", "z1");
            }
            fleet.runMinutes(45);
            int moves = fleet.homeChanges;
            fleet.runMinutes(10);
            fleet.startNewTerm();
            fleet.runMinutes(5);
            assertThat(fleet.homeChanges).as("seed %d", seed).isEqualTo(moves);
        }
    }

    @Test
    void movesForLoadAddNothingToTheCatalogsHistory() {
        Fleet fleet = fleet(5, 20);
        fleet.runMinutes(1);
        int version = fleet.version();
        for (int wave = 0; wave < 10; wave++) {
            int heavy = wave % 5;
            Catalog before = fleet.catalog();
            fleet.load = group -> before.groups().get(group.id()).home() == heavy ? 3_000 : 1_000;
            int moves = fleet.homeChanges;
            fleet.runMinutes(6);
            assertThat(fleet.homeChanges).isGreaterThan(moves);
        }
        assertThat(fleet.version()).isEqualTo(version);
    }

    @Test
    void beforeTheUpgradeIsFinalizedTheyAreEventsAndNoCellIsGathered() {
        Catalog founded = Catalog.founded(
                IntStream.range(0, 5)
                        .mapToObj(id -> node(id, "z" + id % 3, "m" + id))
                        .toList(),
                _ -> 1,
                20,
                FoundingRule.ZONES_FIRST,
                ClusterVersion.LEADS - 1);
        Fleet fleet = new Fleet(founded);
        fleet.load = group -> founded.groups().get(group.id()).home() == 0 ? 9_000 : 3_000;
        IntStream.range(0, 5).forEach(node -> fleet.vitals.put(node, new Vitals(4, 0, 0, List.of(), true, 0, 0, 0)));
        fleet.runMinutes(2);

        assertThat(fleet.homeChanges).isPositive();
        assertThat(fleet.catalog().version()).isEqualTo(fleet.version());
        assertThat(fleet.order()).isEmpty();
    }

    @Test
    void aNodeThatWasShunnedInALightCellKeepsItsHomes() {
        Fleet fleet = fleet(5, 20);
        offer(fleet, 30_000);
        fleet.runMinutes(2);
        int moves = fleet.homeChanges;

        fleet.conditions.put(2, SHUNNED);
        fleet.runPeriods(6);
        fleet.conditions.clear();
        fleet.runMinutes(2);

        assertThat(fleet.homeChanges).isEqualTo(moves);
    }

    /// Each loses least for 15 s in turn.
    @Test
    void stealThatWaversOnThreeHostsMovesLeadersOnlyOnce() {
        Fleet fleet = fleet(5, 20);
        offer(fleet, 30_000);
        int[] period = {0};
        fleet.afterEachPeriod = () -> {
            int best = period[0]++ / 3 % 3;
            IntStream.range(0, 5)
                    .forEach(node -> fleet.vitals.put(node, machine(LOOPS, node > 2 ? 5 : node == best ? 40 : 55)));
        };
        fleet.runMinutes(8);
        assertThat(ledBy(fleet, 0)).isLessThan(0.8 * ledBy(fleet, 4));
        int moves = fleet.homeChanges;
        fleet.runMinutes(30);
        assertThat(fleet.homeChanges).isEqualTo(moves);
    }

    /// The fleet reports every group from node 0.
    @Test
    void whoeverHasTakenAShunnedNodesGroupsIsRelievedInABusyCell() {
        Fleet fleet = fleet(5, 20);
        offer(fleet, 50_000);
        fleet.conditions.put(0, new Condition(false, false, 44));
        fleet.conditions.put(2, SHUNNED);

        fleet.runPeriods(6);

        assertThat(ledBy(fleet, 0) + ledBy(fleet, 2)).isLessThan(1.2 * 50_000 * 19 / 4);
    }

    @Test
    void nodesThatReturnToABusyCellGetTheirOwnHomesBackAtOnce() {
        Fleet fleet = fleet(5, 20);
        offer(fleet, 30_000);
        fleet.conditions.put(0, new Condition(false, false, 60));
        fleet.runMinutes(2);
        List<Group> before = fleet.catalog().groups();

        fleet.leader = (group, live) -> live.contains(group.home()) ? group.home() : 0;
        fleet.silent.addAll(List.of(3, 4));
        fleet.runPeriods(6);
        assertThat(ledBy(fleet, 3) + ledBy(fleet, 4)).isLessThan(0.2 * 30_000 * 19);

        fleet.silent.clear();
        fleet.runPeriods(1);
        assertThat(fleet.catalog().groups()).isEqualTo(before);
    }

    @Test
    void aHundredSmallMachinesBeginGatheredAndAreSpreadOnlyByTheirLoad() {
        Fleet fleet = new Fleet(found(100, id -> node(id, "z" + id % 3, "m" + id), 200, 0));
        fleet.runPeriods(1);
        fleet.createUpTo(300);
        fleet.runPeriods(1);
        assertThat(homes(fleet)).hasSize(40);

        offer(fleet, 30_000);
        homes(fleet).forEach(node -> fleet.conditions.put(node, new Condition(true, false, 0)));
        fleet.startNewTerm();
        fleet.runPeriods(3);
        assertThat(homes(fleet)).hasSize(40);

        offer(fleet, 100_000);
        fleet.runPeriods(2);
        assertThat(homes(fleet)).hasSize(100);
    }

    @Test
    void aSmallMachineThatIsShunnedOrDeadLosesItsRoleForGood() {
        for (boolean dies : List.of(false, true)) {
            Fleet fleet = byRole();
            Set<Integer> before = homes(fleet);
            int lost = fleet.catalog().groups().getLast().home();

            if (dies) {
                fleet.silent.add(lost);
            } else {
                fleet.conditions.put(lost, SHUNNED);
            }
            fleet.runPeriods(dies ? 5 : 2);
            Set<Integer> after = homes(fleet);
            assertThat(after).hasSameSizeAs(before).doesNotContain(lost);
            assertThat(after).filteredOn(node -> !before.contains(node)).hasSize(1);

            fleet.conditions.clear();
            fleet.silent.clear();
            fleet.runMinutes(10);
            fleet.startNewTerm();
            fleet.runMinutes(1);
            assertThat(homes(fleet)).isEqualTo(after);
        }
    }

    private static Vitals machine(int loops, int stolenPercent) {
        return new Vitals(loops, stolenPercent, 0, List.of(), false, 0, 0, 0);
    }

    private static double ledBy(Fleet fleet, int node) {
        return fleet.catalog().groups().stream()
                .filter(group -> group.home() == node)
                .mapToDouble(fleet.load)
                .sum();
    }

    @Test
    void collectionsThatAreCreatedWhileCellsAreLedByRoleNeedNoCopy() {
        Fleet fleet = byRole();
        for (int batch = 0; batch < 6; batch++) {
            fleet.runPeriods(1);
            fleet.createUpTo(200);
        }
        offer(fleet, 200_000);
        fleet.runMinutes(1);
        assertThat(fleet.swaps).isZero();
    }

    @Test
    void aNodeWithHalfOfItsCoresSoonLeadsLessAndKeepsThatShare() {
        Fleet fleet = fleet(5, 20);
        offer(fleet, 50_000);
        fleet.vitals.put(0, machine(LOOPS, 50));
        assertThat(busyPercent(fleet, 0)).isGreaterThan(105);
        fleet.runPeriods(8);
        assertThat(busyPercent(fleet, 0)).isLessThan(85);
        fleet.runMinutes(6);
        int moves = fleet.homeChanges;
        fleet.runMinutes(10);
        assertThat(fleet.homeChanges).isEqualTo(moves);
    }

    /// See "A machine whose CPU is slower than its peers'" among the known issues. It is the scene above, but node 0
    /// shows no steal. Its reports say only that it is full, while its peers have room.
    @Test
    void knownIssueAFullNodeThatShowsNoStealKeepsItsShare() {
        Fleet fleet = fleet(5, 20);
        offer(fleet, 50_000);
        fleet.afterEachPeriod = () -> IntStream.range(0, 5).forEach(node -> {
            int busy = Math.min(100, busyPercent(fleet, node));
            fleet.conditions.put(node, new Condition(busy == 100, false, busy));
            fleet.vitals.put(node, new Vitals(LOOPS, 0, busy, List.of(), false, 0, 0, 0));
        });
        fleet.runMinutes(30);
        assertThat(IntStream.range(1, 5)).as("the scene").allMatch(node -> busyPercent(fleet, node) < 70);

        int busy = busyPercent(fleet, 0);

        assertThatThrownBy(() -> assertThat(busy).isLessThan(100)).isInstanceOf(AssertionError.class);
    }

    /// Following takes a sound node 15% of its time, and an even share of the leading 40%. Node 0 is half as
    /// fast.
    private static int busyPercent(Fleet fleet, int node) {
        return (node == 0 ? 2 : 1) * (int) (15 + 40 * ledBy(fleet, node) / 190_000);
    }

    @Test
    void aLoadThatComesAndGoesIsSoonLeftSpread() {
        Fleet fleet = byRole();
        int moves = 0;
        for (int wave = 0; wave < 5; wave++) {
            moves = fleet.homeChanges;
            offer(fleet, 200_000);
            fleet.runMinutes(1);
            offer(fleet, 10_000);
            fleet.runMinutes(5);
        }
        assertThat(homes(fleet)).hasSize(50);
        assertThat(fleet.homeChanges).isEqualTo(moves);
    }

    @Test
    void aClusterGrownFromFiveLeadsLikeOneFormedAtThirty() {
        Fleet formed = fleet(30, 20);
        offer(formed, 30_000);
        formed.runMinutes(15);
        Fleet grown = fleet(5, 20);
        offer(grown, 30_000);
        IntStream.range(5, 30).forEach(id -> grown.join("z" + id % 3, "m" + id));
        grown.runMinutes(15);
        assertThat(homes(grown)).hasSameSizeAs(homes(formed));
        assertThat(busiestNode(grown)).isLessThan(1.1 * busiestNode(formed));
        assertThat(busiestLoop(grown)).isLessThan(1.1 * busiestLoop(formed));
    }

    @Test
    void leadersFollowThePreferenceAndSpreadWhenItEnds() {
        for (int nodes : List.of(5, 7, 30)) {
            Fleet fleet = fleet(nodes, 20);
            offer(fleet, 10_000 * nodes);
            fleet.prefer("z0");
            fleet.runMinutes(2);
            assertThat(zones(fleet)).containsExactly("z0");
            fleet.prefer("z1", "z2");
            fleet.createUpTo(10);
            fleet.runMinutes(2);
            assertThat(zones(fleet)).containsExactlyInAnyOrder("z1", "z2");
            fleet.startNewTerm();
            fleet.prefer();
            assertThat(homes(fleet)).hasSize(nodes);
        }
    }

    @Test
    void aPreferredNodeThatIsUnfitGivesWayToTheOtherUntilItIsBack() {
        Fleet fleet = fleet(5, 20);
        fleet.prefer("z0");
        fleet.conditions.put(3, SHUNNED);
        fleet.runPeriods(2);
        assertThat(homes(fleet)).containsExactly(0);
        fleet.conditions.clear();
        fleet.silent.add(0);
        fleet.runMinutes(1);
        assertThat(homes(fleet)).containsExactly(3);
        fleet.startNewTerm();
        fleet.silent.clear();
        fleet.runPeriods(2);
        assertThat(homes(fleet)).containsExactlyInAnyOrder(0, 3);
    }

    @Test
    void leadersStayInThePreferredZoneWhileTheClusterGrows() {
        Fleet fleet = fleet(5, 20);
        fleet.prefer("z1");
        fleet.afterEachPeriod = () -> assertThat(zones(fleet)).containsExactly("z1");
        IntStream.range(5, 15).forEach(id -> fleet.join("z" + id % 3, "m" + id));
        fleet.runMinutes(10);
        assertThat(homes(fleet)).hasSize(5);
    }

    private static Fleet byRole() {
        Fleet fleet = new Fleet(found(50, id -> node(id, "z" + id % 3, "m" + id), 100, 0));
        fleet.runPeriods(1);
        fleet.createUpTo(300);
        offer(fleet, 10_000);
        fleet.runPeriods(1);
        assertThat(homes(fleet)).hasSize(20);
        return fleet;
    }

    private static Fleet fleet(int nodes, int shards) {
        Fleet fleet = new Fleet(found(nodes, id -> node(id, "z" + id % 3, "m" + id), shards, 600));
        fleet.useLoops(LOOPS);
        return fleet;
    }

    /// A booking brings its shard nine messages, and its collections ten.
    private static void offer(Fleet fleet, double bookings) {
        Catalog catalog = fleet.catalog();
        fleet.load = group -> catalog.isCollection(group.id())
                ? 10 * bookings / catalog.collections().size()
                : group.id() == Catalog.DIRECTORY ? 0 : 9 * bookings / catalog.ledgerShards();
    }

    private static Set<Integer> homes(Fleet fleet) {
        return fleet.catalog().groups().stream().map(Group::home).collect(toSet());
    }

    private static Set<String> zones(Fleet fleet) {
        return homes(fleet).stream()
                .map(node -> fleet.catalog().nodes().get(node).zone())
                .collect(toSet());
    }

    private static double busiestNode(Fleet fleet) {
        return Collections.max(fleet.catalog().groups().stream()
                .collect(groupingBy(Group::home, summingDouble(fleet.load)))
                .values());
    }

    private static double busiestLoop(Fleet fleet) {
        return Collections.max(fleet.catalog().groups().stream()
                .collect(groupingBy(group -> LOOPS * group.home() + group.id() % LOOPS, summingDouble(fleet.load)))
                .values());
    }
}
