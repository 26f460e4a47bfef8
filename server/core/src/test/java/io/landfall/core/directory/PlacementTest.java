package io.landfall.core.directory;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    @Test
    void aThousandNodesShareNoMachineSurviveAnyZoneAndHaveFourPeersEach() {
        Catalog catalog = found(1000, id -> node(id, "z" + id / 8 % 3, "m" + id / 8), 256, 3000);

        for (Group group : catalog.groups()) {
            assertThat(members(catalog, group)).extracting(Node::machine).doesNotHaveDuplicates();
            assertThat(FailureDomains.survivesAnyZone(members(catalog, group))).isTrue();
        }
        assertThat(catalog.groups().stream().map(Group::members).distinct()).hasSize(200);
        assertThat(catalog.collections().stream()
                        .collect(groupingBy(Group::home, counting()))
                        .values())
                .containsOnly(3L);
    }

    @Test
    void unevenZonesStillLeaveEveryGroupAMajority() {
        Catalog catalog = found(10, id -> node(id, id < 6 ? "a" : id < 8 ? "b" : "c", "m" + id), 20, 40);

        assertThat(catalog.groups()).allMatch(group -> FailureDomains.survivesAnyZone(members(catalog, group)));
        assertThat(catalog.groups()).flatMap(Group::members).contains(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
    }

    @Test
    void withTooFewMachinesNoneHoldsAMajority() {
        Catalog catalog = found(12, id -> node(id, "", "m" + id / 4), 20, 40);

        for (Group group : catalog.groups()) {
            assertThat(members(catalog, group).stream()
                            .collect(groupingBy(Node::machine, counting()))
                            .values())
                    .containsExactlyInAnyOrder(2L, 2L, 1L);
        }
    }

    static Node node(int id, String zone, String machine) {
        return new Node(id, "api" + id, "peer" + id, zone, machine);
    }

    static Catalog found(int nodes, IntFunction<Node> node, int shards, int collections) {
        Catalog catalog =
                Catalog.founded(IntStream.range(0, nodes).mapToObj(node).toList(), shards);
        CellPlanner cells = new CellPlanner(catalog.nodes());
        ReplicaCounts shares = new ReplicaCounts(catalog.nodes(), List.of());
        for (int i = 0; i < collections; i++) {
            Group group = InitialPlacer.collection(
                    catalog, cells.failureDomains(), cells.byNumber(), shares, _ -> false, _ -> 1, "c" + i);
            shares.add(group);
            catalog = catalog.with(List.of(group));
        }
        return catalog;
    }

    static List<Node> members(Catalog catalog, Group group) {
        return group.members().stream().map(catalog.nodes()::get).toList();
    }
}
