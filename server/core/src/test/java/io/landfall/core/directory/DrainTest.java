package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.members;
import static io.landfall.core.directory.PlacementTest.node;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Node.State;
import io.landfall.core.message.ToDirectory.Drain;
import io.landfall.core.message.ToDirectory.Replace;
import io.landfall.core.message.ToGateway;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrainTest {
    /// After no time, the directory still takes the zone's other nodes for alive, and sends groups to them.
    @ParameterizedTest
    @CsvSource({"9,0", "9,1", "15,0", "15,1", "31,0", "31,1"})
    void theNodesOfAZoneThatIsGoneCanBeDrainedOneAfterAnother(int nodes, int minutesGone) {
        Fleet fleet = fleet(nodes);
        List<Integer> gone = zoneOf(2, nodes);
        fleet.silent.addAll(gone);
        fleet.runMinutes(minutesGone);
        for (int node : gone) {
            assertThat(fleet.drainByForce(node)).isInstanceOf(ToGateway.Done.class);
            fleet.runMinutes(3);
            assertThat(fleet.stateOf(node)).as("node %d", node).isEqualTo(State.RETIRED);
        }
    }

    @Test
    void aDrainWaitsForASilentZoneUntilItIsForced() {
        Fleet fleet = fleet(9);
        fleet.silent.addAll(zoneOf(2, 9));
        fleet.runMinutes(1);
        fleet.drain(2);
        fleet.runMinutes(5);
        assertThat(fleet.stateOf(2)).isEqualTo(State.DRAINING);
        assertThat(fleet.catalog().groups())
                .allMatch(group -> FailureDomains.survivesAnyZone(members(fleet.catalog(), group)));

        fleet.drainByForce(2);
        fleet.startNewTerm();
        fleet.runMinutes(3);
        assertThat(fleet.stateOf(2)).isEqualTo(State.RETIRED);
    }

    @Test
    void aDrainDoesNotWaitForADeadNodeOfItsCellIfAnotherCellHasANodeAsGood() {
        Fleet fleet = new Fleet(found(11, id -> node(id, "", "m" + id), 4, 40));
        List<Catalog.Node> cell = fleet.catalog().nodes().stream()
                .filter(node -> node.cell() == 0)
                .toList();
        assertThat(cell).hasSize(6);
        fleet.runMinutes(1);
        fleet.silent.add(cell.getFirst().id());
        fleet.drain(cell.getLast().id());
        fleet.runMinutes(3);
        assertThat(fleet.stateOf(cell.getLast().id())).isEqualTo(State.RETIRED);

        fleet.silent.clear();
        fleet.runMinutes(3);
        assertThat(fleet.catalog().groups())
                .allMatch(group ->
                        members(fleet.catalog(), group).stream().allMatch(node -> node.cell() == group.cell()));
    }

    /// At most two nodes are dead at once, and none is ever silent for long enough to be given up.
    @Test
    void aForcedDrainEndsWhileFiveOtherNodesAnswerAndEverythingComesToRest() {
        for (int seed = 0; seed < 15; seed++) {
            Random random = new Random(seed);
            int nodes = 8 + random.nextInt(25);
            Fleet fleet = new Fleet(found(nodes, id -> node(id, "z" + random.nextInt(3), "m" + id), 4, 20));
            fleet.runMinutes(1);
            for (int step = 0; step < 6; step++) {
                List<Integer> active = new ArrayList<>(fleet.catalog().nodes().stream()
                        .filter(Catalog.Node::isActive)
                        .map(Catalog.Node::id)
                        .toList());
                Collections.shuffle(active, random);
                fleet.silent.addAll(active.subList(0, 2));
                fleet.runMinutes(random.nextInt(2));
                int leaving = active.get(random.nextInt(3));
                assertThat(fleet.drainByForce(leaving)).isInstanceOf(ToGateway.Done.class);
                fleet.runMinutes(2);
                assertThat(fleet.stateOf(leaving)).as("seed %d", seed).isEqualTo(State.RETIRED);
                fleet.silent.clear();
                fleet.join("z" + random.nextInt(3), "new" + step);
                fleet.runMinutes(1);
            }
            fleet.runMinutes(3);
            int swaps = fleet.swaps;
            fleet.runMinutes(1);
            assertThat(fleet.swaps).as("seed %d", seed).isEqualTo(swaps);
        }
    }

    @Test
    void aLateCopyOfADrainDoesNotUndoItsCancel() {
        Fleet fleet = fleet(9);
        Drain drain = new Drain(4, false, false, fleet.catalog().version());
        assertThat(fleet.ask(drain)).isInstanceOf(ToGateway.Done.class);
        assertThat(fleet.ask(drain)).as("a resend").isInstanceOf(ToGateway.Done.class);
        fleet.ask(cancel(fleet));
        fleet.startNewTerm();

        assertThat(fleet.ask(drain)).isInstanceOf(ToGateway.Declined.class);
        assertThat(fleet.stateOf(4)).isEqualTo(State.ACTIVE);
        assertThat(fleet.drain(4)).as("a new request").isInstanceOf(ToGateway.Done.class);
    }

    @Test
    void aCancelAlsoTakesBackADrainThatHasYetToArrive() {
        Fleet fleet = fleet(9);
        Drain drain = new Drain(4, false, false, fleet.catalog().version());
        fleet.ask(cancel(fleet));

        assertThat(fleet.ask(drain)).isInstanceOf(ToGateway.Declined.class);
    }

    @Test
    void aLateCopyOfACancelDoesNotUndoAReplace() {
        Fleet fleet = fleet(9);
        fleet.drain(4);
        Drain cancel = cancel(fleet);
        fleet.ask(cancel);
        fleet.replace(4);

        assertThat(fleet.ask(cancel)).isInstanceOf(ToGateway.Declined.class);
        assertThat(fleet.stateOf(4)).isEqualTo(State.DRAINING);
    }

    @Test
    void aReplaceThatArrivesAfterACancelDrainsNobody() {
        Fleet fleet = fleet(9);
        Replace replace = fleet.replacement(4, "z1");
        fleet.ask(cancel(fleet));

        assertThat(fleet.ask(replace)).isInstanceOf(ToGateway.Declined.class);
        assertThat(fleet.stateOf(4)).isEqualTo(State.ACTIVE);

        Replace again = fleet.replacement(4, "z1");
        assertThat(fleet.ask(again)).isInstanceOf(ToGateway.Done.class);
        assertThat(fleet.ask(again)).as("a resend").isInstanceOf(ToGateway.Done.class);
    }

    @Test
    void onlyTheNodeThatTookItsPlaceIsADeadNodesReplacement() {
        Fleet fleet = fleet(9);
        Replace replace = fleet.replacement(4, "z1");
        assertThat(fleet.ask(replace)).isInstanceOf(ToGateway.Done.class);
        Replace byALaterMember = fleet.replacement(4, "z1");
        fleet.join("z1", "later");
        fleet.startNewTerm();

        assertThat(fleet.ask(replace)).as("a repeat").isInstanceOf(ToGateway.Done.class);
        assertThat(fleet.ask(byALaterMember))
                .isInstanceOfSatisfying(
                        ToGateway.Declined.class,
                        refusal -> assertThat(refusal.message()).contains("node 10 is not on record"));
    }

    @Test
    void aNodeOfAZoneThatIsGoneCanBeReplacedInAnother() {
        Fleet fleet = fleet(9);
        fleet.silent.addAll(zoneOf(2, 9));
        fleet.runMinutes(1);
        fleet.replace(2, "z0");
        fleet.runMinutes(3);
        assertThat(fleet.stateOf(2)).isEqualTo(State.RETIRED);
    }

    private static Drain cancel(Fleet fleet) {
        return new Drain(4, true, false, fleet.catalog().version());
    }

    private static List<Integer> zoneOf(int node, int nodes) {
        return IntStream.range(0, nodes)
                .filter(id -> id % 3 == node % 3)
                .boxed()
                .toList();
    }

    private static Fleet fleet(int nodes) {
        Fleet fleet = new Fleet(found(nodes, id -> node(id, "z" + id % 3, "m" + id), 4, 40));
        fleet.runMinutes(1);
        return fleet;
    }
}
