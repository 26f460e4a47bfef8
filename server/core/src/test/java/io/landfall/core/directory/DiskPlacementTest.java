package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.node;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.ByteTrades.Place;
import io.landfall.core.directory.ByteTrades.Trade;
import io.landfall.core.directory.ByteTrades.Unit;
import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToGateway;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Every scene fails if a move leaves a node without the room to merge.
class DiskPlacementTest {
    private static final long GIB = 1 << 30;

    @Test
    void aSmallNodeThatJoinsTakesOnlyWhatItHasRoomFor() {
        Fleet fleet = fleet(5, 24, _ -> 5 * GIB, node -> node == 5 ? 60 * GIB : 1000 * GIB);
        fleet.join("", "new");
        fleet.runMinutes(10);

        assertThat(fleet.bytesOn(5)).isBetween(5 * GIB, 30 * GIB);
        assertIsStill(fleet);
    }

    @Test
    void cellsTradeLargeCollectionsForSmallOnes() {
        Fleet fleet = fleet(10, 24, group -> group.birth().founders().contains(0) ? 5 * GIB : 1000, _ -> 1000 * GIB);
        fleet.runMinutes(5);

        assertThat(held(fleet).getMax()).isLessThanOrEqualTo(held(fleet).getMin() * 3 / 2);
        assertThat(fleet.swaps).as("five for each collection that moved").isLessThanOrEqualTo(5 * 12);
        assertIsStill(fleet);
    }

    @Test
    void busyCollectionsStayWhileThereIsRoom() {
        Fleet fleet = fleet(10, 24, group -> group.birth().founders().contains(0) ? 5 * GIB : 1000, _ -> 1000 * GIB);
        fleet.load = _ -> 1000;
        fleet.runMinutes(10);

        assertThat(fleet.swaps).isZero();
    }

    @Test
    void busyCollectionsLeaveAPressedCellToo() {
        Fleet fleet = fleet(10, 24, group -> group.birth().founders().contains(0) ? 5 * GIB : 1000, _ -> 100 * GIB);
        fleet.load = _ -> 1000;
        fleet.runMinutes(20);

        assertThat(held(fleet).getMax()).isLessThanOrEqualTo(45 * GIB);
        assertIsStill(fleet);
    }

    @Test
    void aDrainThatTheOtherDisksCannotHoldIsRefusedInWords() {
        Fleet fleet = fleet(6, 24, _ -> 5 * GIB, _ -> 140 * GIB);
        fleet.runMinutes(1);

        assertThat(fleet.drain(5))
                .isInstanceOfSatisfying(
                        ToGateway.Declined.class,
                        refusal -> assertThat(refusal.message()).contains("disks of the other nodes", "--force"));

        assertThat(fleet.drainByForce(5)).isInstanceOf(ToGateway.Done.class);
        fleet.runMinutes(10);
        assertThat(fleet.stateOf(5)).isEqualTo(Node.State.DRAINING);
        fleet.diskBytes = _ -> 400 * GIB;
        fleet.runMinutes(10);
        assertThat(fleet.stateOf(5)).isEqualTo(Node.State.RETIRED);
    }

    @Test
    void aDeadNodesGroupsGoToAnotherCellIfItsOwnHasNoRoom() {
        Fleet fleet = fleet(11, 22, _ -> GIB, _ -> 1000 * GIB);
        fleet.runMinutes(2);
        int cell = fleet.catalog().nodes().get(10).cell();
        Map<Integer, Long> tight = fleet.catalog().nodes().stream()
                .filter(node -> node.cell() == cell)
                .collect(Collectors.toMap(Node::id, node -> fleet.bytesOn(node.id()) * 5 / 4 + GIB));
        fleet.silent.add(10);
        fleet.runMinutes(1);
        fleet.diskBytes = node -> tight.getOrDefault(node, 1000 * GIB);
        fleet.runMinutes(15);

        assertThat(fleet.heldBy(10)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 7, 9, 10, 12, 15, 23})
    void anySizesComeToRestAndThenNothingMoves(int nodes) {
        for (int seed = 0; seed < 4; seed++) {
            SplittableRandom random = new SplittableRandom(100L * nodes + seed);
            long[] sizes = random.doubles(200)
                    .mapToLong(draw -> (long) (GIB * Math.pow(draw, 6)))
                    .toArray();
            long[] disks = random.longs(nodes, 14 * GIB, 60 * GIB).toArray();
            Fleet fleet = fleet(nodes, 3 * nodes, group -> sizes[group.id()], node -> disks[node]);
            fleet.runMinutes(30);

            assertIsStill(fleet);
        }
    }

    @Test
    void aUnitOfSeveralGroupsIsTradedWholeForAsMany() {
        Unit large = new Unit(List.of(1, 2), 40 * GIB);
        Unit small = new Unit(List.of(4, 5), 2 * GIB);

        assertThat(ByteTrades.choose(
                        new Place(100 * GIB, 1000 * GIB),
                        new Place(10 * GIB, 1000 * GIB),
                        List.of(large),
                        List.of(new Unit(List.of(3), GIB), small)))
                .containsExactly(new Trade(large, Optional.of(small)));
    }

    private static Fleet fleet(int nodes, int collections, ToLongFunction<Group> bytes, IntToLongFunction disks) {
        Fleet fleet = new Fleet(found(nodes, id -> node(id, "", "m" + id), 2, collections));
        fleet.bytes = group -> group.id() > 2 ? bytes.applyAsLong(group) : 0;
        fleet.diskBytes = disks;
        fleet.afterEachPeriod = () -> fleet.catalog()
                .nodes()
                .forEach(node -> assertThat(fleet.bytesOn(node.id()) * 5 / 4)
                        .isLessThanOrEqualTo(requireNonNull(fleet.diskBytes).applyAsLong(node.id())));
        return fleet;
    }

    private static LongSummaryStatistics held(Fleet fleet) {
        return IntStream.range(0, fleet.catalog().nodes().size())
                .mapToLong(fleet::bytesOn)
                .summaryStatistics();
    }

    /// Also under a new leader, which has forgotten what moved lately.
    private static void assertIsStill(Fleet fleet) {
        int version = fleet.catalog().version();
        fleet.runMinutes(15);
        fleet.startNewTerm();
        fleet.runMinutes(15);
        assertThat(fleet.catalog().version()).isEqualTo(version);
    }
}
