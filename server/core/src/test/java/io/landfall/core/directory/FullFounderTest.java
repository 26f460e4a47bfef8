package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.node;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToDirectory.Report;
import io.landfall.core.message.ToGateway;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/// Every well spread group wants node 0, and its heap holds only ten.
class FullFounderTest {
    private static final int SMALL = 10;

    @Test
    void aFullNodeThatIsAloneInASecondZoneStopsNoCreation() {
        assertThat(filled(7, id -> node(id, id == 0 ? "b" : "a", "m" + id))
                        .catalog()
                        .collections())
                .hasSize(50);
    }

    @Test
    void aFullNodeThatIsAloneOnAFifthMachineStopsNoCreation() {
        assertThat(filled(9, id -> node(id, "", "m" + (id + 1) / 2)).catalog().collections())
                .hasSize(50);
    }

    @Test
    void aFullNodeThatIsAloneInAThirdZoneIsNamedWithItsRemedies() {
        Catalog catalog = withALoneThirdZone().catalog();
        assertSurvivesAnyZone(catalog);
        PlacementScheduler scheduler =
                new PlacementScheduler(catalog, BalancingSettings.defaults(), 0, _ -> {}, _ -> {});
        LivenessProbe livenessProbe = new LivenessProbe(_ -> {});
        for (Node node : catalog.nodes()) {
            scheduler.reported(node.id(), new Report(catalog.version(), 5000, List.of(), heapOf(node.id())));
            livenessProbe.answered(node.id());
        }
        List<ToGateway> answers = new ArrayList<>();
        new CollectionCreator(scheduler, livenessProbe, (_, answer) -> answers.add(answer))
                .request(new ReplyAddress(1, -1, 0), "new", 0);

        assertThat(answers)
                .singleElement()
                .isInstanceOfSatisfying(
                        ToGateway.Declined.class,
                        refusal -> assertThat(refusal.message())
                                .contains("node 0", "zone 'c'", "join another in its zone", "--force"));
    }

    @Test
    void anotherNodeInThatZoneLetsCreationGoOn() {
        Fleet fleet = withALoneThirdZone();
        fleet.join("c", "fresh");
        assertThat(createsFiftyMore(fleet)).isTrue();
        assertSurvivesAnyZone(fleet.catalog());
    }

    @Test
    void soDoesDrainingItByForce() {
        Fleet fleet = withALoneThirdZone();
        assertThat(fleet.drainByForce(0)).isInstanceOf(ToGateway.Done.class);
        assertThat(createsFiftyMore(fleet)).isTrue();
    }

    private static boolean createsFiftyMore(Fleet fleet) {
        fleet.runMinutes(1);
        int before = fleet.catalog().groups().size();
        fleet.createUpTo(50);
        return fleet.catalog().groups().size() == before + 50;
    }

    private static void assertSurvivesAnyZone(Catalog catalog) {
        assertThat(catalog.groups())
                .allMatch(group -> FailureDomains.survivesAnyZone(
                        group.members().stream().map(catalog.nodes()::get).toList()));
    }

    private static Fleet withALoneThirdZone() {
        return filled(7, id -> node(id, id == 0 ? "c" : id % 2 == 0 ? "a" : "b", "m" + id));
    }

    private static Fleet filled(int nodes, IntFunction<Node> node) {
        Fleet fleet = new Fleet(found(nodes, node, 2, 0));
        fleet.mostGroups = FullFounderTest::heapOf;
        fleet.runMinutes(1);
        fleet.createUpTo(50);
        return fleet;
    }

    private static int heapOf(int node) {
        return node == 0 ? SMALL : 1000;
    }
}
