package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.node;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToDirectory.Report;
import io.landfall.core.message.ToGateway;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// No node is given more groups than its heap holds.
class HeapCapacityTest {
    private static final int MOST = 100;

    @Test
    void theHeapsThatTheManualNamesHoldWhatItSays() {
        assertThat(groupsToCreate(256)).isEqualTo(2_048);
        assertThat(groupsToCreate(1024)).isEqualTo(10_240);
        assertThat(groupsToCreate(2048)).isGreaterThan(20_000 + 256 + 1);
    }

    @Test
    void fiveNodesThatAreFullOfNewCollectionsStillTakeTheGroupsOfASixth() {
        Fleet fleet = filled(6, _ -> MOST);
        assertThat(fleet.catalog().groups()).hasSizeBetween(94, 96);
        assertThat(fleet.drain(5)).isInstanceOf(ToGateway.Done.class);
        fleet.runMinutes(5);
        assertThat(fleet.stateOf(5)).isEqualTo(Node.State.RETIRED);
    }

    @Test
    void aDrainThatTheOthersCannotHoldIsRefusedInWords() {
        Fleet fleet = filled(7, _ -> MOST);
        assertThat(fleet.drain(6)).isInstanceOf(ToGateway.Done.class);
        assertThat(fleet.drainByForce(5))
                .isInstanceOfSatisfying(
                        ToGateway.Declined.class,
                        refusal -> assertThat(refusal.message()).contains("heaps"));
    }

    @Test
    void theGroupsOfDeadNodesWaitForRoomRatherThanFillTheLiving() {
        Fleet fleet = filled(7, _ -> MOST);
        fleet.silent.add(5);
        fleet.silent.add(6);
        fleet.runMinutes(20);
        assertThat(fleet.heldBy(0)).isEqualTo(MOST);

        fleet.join("", "fresh");
        fleet.join("", "fresh too");
        fleet.runMinutes(20);
        assertThat(fleet.heldBy(5) + fleet.heldBy(6)).isZero();
    }

    @Test
    void aSmallNodeGetsNoMoreThanItHoldsAndDoesNotLimitTheOthers() {
        Fleet fleet = filled(6, node -> node == 2 ? 10 : MOST);
        assertThat(fleet.catalog().groups()).hasSizeGreaterThanOrEqualTo(80);
        fleet.runMinutes(20);
        assertThat(fleet.heldBy(2)).isEqualTo(10);
    }

    @Test
    void aFullCellDoesNotStopCreationInAnother() {
        Catalog founded = found(10, id -> node(id, "", "m" + id), 2, 0);
        Fleet fleet = filled(10, node -> founded.nodes().get(node).cell() == 0 ? 10 : MOST);
        assertThat(fleet.catalog().groups()).hasSize(8 + 80);
    }

    @Test
    void aNewLeaderRefusesNothingForHeapsThatItHasYetToHearOf() {
        // The groups alone, so that the catalog has no record of any heap.
        Catalog catalog = found(6, id -> node(id, "", "m" + id), 2, 0)
                .with(filled(6, node -> node == 2 ? 10 : MOST).catalog().groups());
        PlacementScheduler scheduler =
                new PlacementScheduler(catalog, BalancingSettings.defaults().withMostGroups(10), 0, _ -> {}, _ -> {});
        scheduler.reported(2, new Report(catalog.version(), 5000, List.of(), 10));
        assertThat(scheduler.fullFounder("new", _ -> true)).isEmpty();
        assertThat(scheduler.create("new", _ -> true)).as("nor does it guess").isFalse();
        assertThat(new NodeLifecycle(scheduler).drain(new ToDirectory.Drain(2, false, false, catalog.version())))
                .isInstanceOfSatisfying(
                        ToGateway.Declined.class,
                        refusal -> assertThat(refusal.message()).contains("again"));

        Stream.of(0, 1, 3, 4, 5)
                .forEach(node -> scheduler.reported(node, new Report(catalog.version(), 5000, List.of(), 2 * MOST)));
        assertThat(scheduler.create("new", _ -> true)).isTrue();
    }

    @Test
    void aDeadNodeDoesNotKeepAFullClusterFromSayingSo() {
        Fleet fleet = filled(5, _ -> MOST);
        fleet.silent.add(4);
        fleet.startNewTerm();
        fleet.runMinutes(1);
        assertThat(fleet.isFull()).isTrue();
    }

    @Test
    void aReplacementGetsNoMoreThanItHolds() {
        Fleet fleet = filled(5, _ -> MOST);
        fleet.mostGroups = node -> node == 5 ? 10 : MOST;
        fleet.silent.add(4);
        assertThat(fleet.ask(fleet.replacement(4, "")))
                .isInstanceOfSatisfying(
                        ToGateway.Declined.class,
                        refusal -> assertThat(refusal.message()).contains("heap holds 10 groups", "128 MiB"));
        assertThat(fleet.catalog().nodes()).hasSize(5).allMatch(Node::isActive);

        fleet.mostGroups = _ -> 80;
        fleet.replace(4);
        fleet.runMinutes(20);
        assertThat(fleet.heldBy(5)).isEqualTo(80);
    }

    @Test
    void theSmallestNodeGetsNoMoreThanItHoldsWhileItIsDownSinceTheElection() {
        Fleet fleet = new Fleet(found(5, id -> node(id, "", "m" + id), 2, 0));
        watch(fleet, node -> node == 4 ? 10 : MOST);
        fleet.silent.add(4);
        fleet.startNewTerm();
        fleet.runMinutes(1);
        fleet.createUpTo(1_000);
        assertThat(fleet.heldBy(4)).isEqualTo(8);
    }

    @Test
    void aLargeNodeThatIsDownSinceTheElectionIsNotTakenForTheSmallest() {
        Fleet fleet = new Fleet(found(6, id -> node(id, "", "m" + id), 2, 0));
        watch(fleet, node -> node == 2 ? 10 : MOST);
        fleet.silent.add(4);
        fleet.startNewTerm();
        fleet.runMinutes(1);
        fleet.createUpTo(1_000);
        assertThat(fleet.catalog().groups()).hasSizeGreaterThanOrEqualTo(80);
    }

    @Test
    void theHeapThatARefusalNamesIsEnough() {
        for (int groups = 1; groups < 21_000; groups++) {
            assertThat(BalancingSettings.defaults()
                            .forHeap(BalancingSettings.heapMiBFor(groups) << 20)
                            .mostGroups())
                    .isGreaterThanOrEqualTo(groups);
        }
        assertThat(BalancingSettings.heapMiBFor(2_560)).isEqualTo(256);
    }

    @Test
    void theGroupsOfADeadNodeDoNotWaitForTheFullNodeOfAThirdZone() {
        Fleet fleet = withAFullThirdZone();
        fleet.silent.add(0);
        fleet.runMinutes(20);
        assertThat(fleet.heldBy(0)).isZero();
    }

    @Test
    void aDrainDoesNotWaitForTheFullNodeOfAThirdZone() {
        Fleet fleet = withAFullThirdZone();
        assertThat(fleet.drain(0)).isInstanceOf(ToGateway.Done.class);
        fleet.runMinutes(10);
        assertThat(fleet.stateOf(0)).isEqualTo(Node.State.RETIRED);
    }

    @Test
    void aDrainThatWouldLeaveAZoneTooLittleRoomIsRefusedUnlessItIsForced() {
        Fleet fleet = new Fleet(found(12, id -> node(id, id < 5 ? "a" : id < 10 ? "b" : "c", "m" + id), 2, 120));
        watch(fleet, _ -> MOST);
        assertThat(fleet.drain(11))
                .isInstanceOfSatisfying(
                        ToGateway.Declined.class,
                        refusal -> assertThat(refusal.message()).contains("heaps", "--force"));

        assertThat(fleet.drainByForce(11)).isInstanceOf(ToGateway.Done.class);
        fleet.runMinutes(10);
        assertThat(fleet.stateOf(11)).isEqualTo(Node.State.RETIRED);
    }

    /// The two nodes that could take a dead node's group are full, and the four others have room for any of theirs.
    @Test
    void aGroupIsMovedToMakeRoomForAnother() {
        Fleet fleet = filled(7, _ -> MOST);
        List<Integer> members = fleet.catalog().groups().getLast().members();
        int[] heaps = IntStream.range(0, 7)
                .map(node -> members.contains(node) ? 2 * MOST : (int) fleet.heldBy(node))
                .toArray();
        watch(fleet, node -> heaps[node]);
        int dead = members.getFirst();

        fleet.silent.add(dead);
        fleet.runMinutes(120);

        assertThat(fleet.heldBy(dead)).isZero();
        List<Catalog.Group> atRest = fleet.catalog().groups();
        fleet.afterEachPeriod = () -> assertThat(fleet.catalog().groups()).isEqualTo(atRest);
        fleet.runMinutes(20);
    }

    /// Every group wants the lone node, which holds only two thirds of them.
    private static Fleet withAFullThirdZone() {
        Fleet fleet = new Fleet(found(20, id -> node(id, "z" + id % 2, "m" + id), 2, 150));
        watch(fleet, _ -> MOST);
        fleet.join("third", "lone");
        fleet.runMinutes(10);
        assertThat(fleet.heldBy(20)).isEqualTo(MOST);
        return fleet;
    }

    private static Fleet filled(int nodes, IntUnaryOperator mostGroups) {
        Fleet fleet = new Fleet(found(nodes, id -> node(id, "", "m" + id), 2, 0));
        watch(fleet, mostGroups);
        fleet.createUpTo(1_000);
        return fleet;
    }

    private static void watch(Fleet fleet, IntUnaryOperator mostGroups) {
        fleet.mostGroups = mostGroups;
        fleet.afterEachPeriod = () -> fleet.catalog()
                .nodes()
                .forEach(node ->
                        assertThat(fleet.heldBy(node.id())).isLessThanOrEqualTo(mostGroups.applyAsInt(node.id())));
        fleet.runMinutes(1);
    }

    private static int groupsToCreate(long heapMiB) {
        return new HeapCapacity(BalancingSettings.defaults().forHeap(heapMiB << 20))
                .mostGroupsToCreate(node(0, "", ""));
    }
}
