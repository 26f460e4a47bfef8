package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.members;
import static io.landfall.core.directory.PlacementTest.node;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.directory.Catalog.Node.State;
import io.landfall.core.message.ToGateway;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementSchedulerTest {
    private static final int SHARDS = 20;

    @Test
    void aClusterThatWasJustFormedMovesNothing() {
        for (int nodes = 5; nodes <= 31; nodes++) {
            Fleet fleet = fleet(nodes, 300);
            fleet.runMinutes(1);
            assertThat(fleet.swaps + fleet.homeChanges).as("%d nodes", nodes).isZero();
        }
    }

    @Test
    void aSixthNodeTakesItsShareAndNothingElseMoves() {
        Fleet fleet = fleet(5, 300);
        fleet.join("z2", "m5");
        fleet.runMinutes(10);

        assertThat(fleet.heldBy(5)).isBetween(250L, 270L).isEqualTo(fleet.swaps);
        assertThat(fleet.catalog().groups().stream()
                        .filter(group -> group.home() == 5)
                        .count())
                .isBetween(50L, 56L);
        assertWellPlaced(fleet);
    }

    @Test
    void newNodesLeadSomethingEvenIfThereAreFewerGroupsOfEachKindThanNodes() {
        Fleet fleet = new Fleet(found(5, id -> node(id, "", "m"), 4, 6));
        fleet.join("", "m");
        fleet.join("", "m");
        fleet.runMinutes(2);

        assertThat(fleet.catalog().groups()).extracting(Group::home).contains(0, 1, 2, 3, 4, 5, 6);
    }

    @Test
    void growingFromFiveToTwentyFiveEndsInFiveSets() {
        Fleet fleet = fleet(5, 300);
        IntStream.range(5, 25).forEach(id -> fleet.join("z" + id % 3, "m" + id));
        fleet.runMinutes(10);

        assertThat(fleet.catalog().groups().stream()
                        .map(group -> Set.copyOf(group.members()))
                        .distinct())
                .hasSize(5);
        IntStream.range(0, 25).forEach(node -> assertThat(fleet.heldBy(node)).isBetween(58L, 72L));
        assertWellPlaced(fleet);
    }

    @Test
    void nodesThatComeAndGoAtRandomLeaveEveryGroupWellPlacedAndAtRest() {
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            Fleet fleet = fleet(5 + random.nextInt(15), 40);
            for (int step = 0; step < 20; step++) {
                int nodes = fleet.catalog().nodes().size();
                switch (random.nextInt(4)) {
                    case 0 -> fleet.startNewTerm();
                    case 1 -> fleet.drain(random.nextInt(nodes));
                    default -> fleet.join("z" + random.nextInt(3), "m" + nodes);
                }
                fleet.runMinutes(random.nextInt(2));
            }
            fleet.runMinutes(5);
            int swaps = fleet.swaps;
            fleet.runMinutes(1);

            assertThat(fleet.swaps).isEqualTo(swaps);
            assertThat(fleet.catalog().nodes()).extracting(Node::state).doesNotContain(State.DRAINING);
            assertWellPlaced(fleet);
        }
    }

    @Test
    void aDrainIsRefusedIfItWouldCostTolerance() {
        assertThat(fleet(5, 0).drain(0)).isInstanceOf(ToGateway.Declined.class);

        Fleet fleet = fleet(5, 0);
        fleet.join("z0", "m5");
        fleet.runMinutes(1);
        assertThat(fleet.drain(2)).as("the only node of its zone").isInstanceOf(ToGateway.Declined.class);
        assertThat(fleet.drain(0)).isInstanceOf(ToGateway.Done.class);
    }

    @Test
    void aReplacedNodeIsNotRetiredWhileAGroupWithoutAMajorityCountsOnIt() {
        Fleet fleet = fleet(10, 20);
        List<Integer> members = fleet.catalog().groups().getLast().members();
        fleet.runMinutes(1);
        fleet.silent.addAll(members.subList(0, 3));
        fleet.runMinutes(1);
        fleet.replace(members.getFirst());
        fleet.runMinutes(5);
        assertThat(fleet.stateOf(members.getFirst())).isEqualTo(State.DRAINING);

        fleet.silent.removeAll(members.subList(1, 3));
        fleet.runMinutes(5);
        assertThat(fleet.stateOf(members.getFirst())).isEqualTo(State.RETIRED);
    }

    @Test
    void aDrainDoesNotEndWhileAGroupWithoutAMajorityCountsOnTheNode() {
        Fleet fleet = fleet(10, 20);
        List<Integer> members = fleet.catalog().groups().getLast().members();
        fleet.runMinutes(1);
        fleet.silent.addAll(members.subList(0, 3));
        fleet.runMinutes(1);
        fleet.drain(members.getFirst());
        fleet.startNewTerm();
        fleet.runMinutes(5);
        assertThat(fleet.stateOf(members.getFirst())).isEqualTo(State.DRAINING);

        fleet.silent.clear();
        fleet.runMinutes(5);
        assertThat(fleet.stateOf(members.getFirst())).isEqualTo(State.RETIRED);
        assertThat(fleet.heldBy(members.getFirst())).isZero();
    }

    @Test
    void aDeadNodeIsReplacedAfterTheSetTimeAndRefilledIfItReturns() {
        Fleet fleet = fleet(9, 90);
        fleet.silent.add(4);
        fleet.runMinutes(9);
        assertThat(fleet.swaps).isZero();

        fleet.runMinutes(5);
        assertThat(fleet.stateOf(4)).isEqualTo(State.ABSENT);
        assertThat(fleet.heldBy(4)).isZero();
        assertWellPlaced(fleet);

        fleet.silent.clear();
        fleet.runMinutes(5);
        assertThat(fleet.heldBy(4)).isGreaterThan(50);
    }

    @Test
    void aZoneThatIsCutOffMovesNothingAndItsLastNodeBackGetsItsFullTime() {
        for (int nodes : List.of(7, 30)) {
            Fleet fleet = fleet(nodes, 60);
            IntStream.range(0, nodes).filter(id -> id % 3 == 1).forEach(fleet.silent::add);
            fleet.runMinutes(30);
            fleet.silent.retainAll(Set.of(1));
            fleet.runMinutes(9);

            assertThat(fleet.swaps + fleet.homeChanges).isZero();
        }
    }

    @Test
    void aThousandNodesMendAfterFivePercentOfTheirMachinesDie() {
        Fleet fleet = new Fleet(found(1000, id -> node(id, "z" + id / 8 % 3, "m" + id / 8), 256, 3000));
        IntStream.range(0, 1000).filter(id -> id / 8 % 20 == 7).forEach(fleet.silent::add);
        long lost = fleet.silent.stream().mapToLong(fleet::heldBy).sum();
        fleet.runMinutes(10);
        assertThat(fleet.swaps).isZero();
        fleet.runMinutes(4);

        assertThat(fleet.silent).allMatch(node -> fleet.heldBy(node) == 0);
        assertThat(fleet.swaps).isLessThan((int) (4 * lost));
        assertWellPlaced(fleet);
    }

    @Test
    void aNoisyButEvenLoadMovesNothing() {
        Fleet fleet = fleet(5, 300);
        Random noise = new Random(1);
        fleet.load = group -> tidewell(group, Set.of("c100", "c101", "c102")) * noise.nextDouble(0.7, 1.3);
        fleet.runMinutes(60);

        assertThat(fleet.swaps + fleet.homeChanges).isZero();
    }

    @Test
    void threeHotCollectionsOnOneNodeArePartedByTwoMovesForGood() {
        Fleet fleet = fleet(5, 300);
        Set<String> hot = Set.of("c100", "c105", "c110");
        fleet.load = group -> tidewell(group, hot);
        fleet.runMinutes(30);
        fleet.load = _ -> 0;
        fleet.runMinutes(30);

        assertThat(fleet.catalog().collections().stream()
                        .filter(group -> hot.contains(group.name()))
                        .map(Group::home))
                .doesNotHaveDuplicates();
        assertThat(fleet.homeChanges).isEqualTo(2);
        assertThat(fleet.swaps).isZero();
    }

    @Test
    void heatThatKeepsMovingIsNotChased() {
        Fleet fleet = fleet(5, 300);
        int[] calls = {0};
        fleet.load = group -> {
            int node = calls[0]++ / fleet.catalog().groups().size() % 5;
            return tidewell(group, Set.of("c" + node, "c" + (node + 5)));
        };
        fleet.runMinutes(20);

        assertThat(fleet.homeChanges).isZero();
    }

    @Test
    void anUnevenTotalIsEvenedOutOnce() {
        Fleet fleet = fleet(5, 100);
        fleet.load = group -> group.id() % 5 == 0 ? 300 : 100;
        fleet.runMinutes(5);
        int moves = fleet.homeChanges;
        fleet.runMinutes(30);

        Map<Integer, Double> loads =
                fleet.catalog().groups().stream().collect(groupingBy(Group::home, summingDouble(fleet.load)));
        assertThat(Collections.max(loads.values())).isLessThan(1.15 * 17_100 / 5);
        assertThat(fleet.homeChanges).isEqualTo(moves);
    }

    @Test
    void theLoopThatLeadsAHotCollectionIsRelievedThoughItsNodeIsNoBusierThanOthers() {
        Fleet fleet = fleet(5, 300);
        fleet.useLoops(4);
        int hot = fleet.catalog().collections().getFirst().id();
        fleet.load = group -> group.id() == hot ? 8_000 : 1_000;
        fleet.runMinutes(2);
        int moves = fleet.homeChanges;
        fleet.runMinutes(30);

        Map<Integer, Double> loads = fleet.catalog().groups().stream()
                .collect(groupingBy(group -> 4 * group.home() + group.id() % 4, summingDouble(fleet.load)));
        assertThat(Collections.max(loads.values())).isLessThanOrEqualTo(19_000);
        assertThat(fleet.homeChanges).isEqualTo(moves);
    }

    @Test
    void loopsWithTimeToSpareAreLeftUneven() {
        Fleet fleet = fleet(5, 12);
        fleet.useLoops(2);
        fleet.load = group -> fleet.catalog().isCollection(group.id()) ? 500 : 300;
        fleet.runMinutes(10);
        assertThat(fleet.homeChanges).isZero();
    }

    @Test
    void hotCollectionsInOneCellArePartedOnce() {
        Fleet fleet = fleet(15, 45);
        List<String> hot = fleet.catalog().collections().stream()
                .filter(group -> group.cell() == 0)
                .map(Group::name)
                .limit(3)
                .toList();
        fleet.load = group -> hot.contains(group.name()) ? 20_000 : 100;
        fleet.runMinutes(15);
        int swaps = fleet.swaps;
        fleet.runMinutes(30);

        assertThat(fleet.catalog().collections().stream()
                        .filter(group -> hot.contains(group.name()))
                        .map(Group::cell))
                .doesNotHaveDuplicates();
        assertThat(fleet.swaps).isEqualTo(swaps).isLessThanOrEqualTo(20);
    }

    /// Roughly the messages a second of 30,000 bookings.
    private static double tidewell(Group group, Set<String> hot) {
        return group.id() <= SHARDS ? 13_500 : hot.contains(group.name()) ? 12_000 : 1_100;
    }

    private static Fleet fleet(int nodes, int collections) {
        return new Fleet(found(nodes, id -> node(id, "z" + id % 3, "m" + id), SHARDS, collections));
    }

    private static void assertWellPlaced(Fleet fleet) {
        for (Group group : fleet.catalog().groups()) {
            List<Node> members = members(fleet.catalog(), group);
            assertThat(members).allMatch(node -> node.isActive() && node.cell() == group.cell());
            assertThat(members).extracting(Node::machine).doesNotHaveDuplicates();
            assertThat(FailureDomains.survivesAnyZone(members)).isTrue();
        }
    }
}
