package io.landfall.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Histories in which an earlier build let an address change hands.
class PeerAddressesTest {
    private Catalog catalog = Catalog.founded(
            IntStream.range(0, 5)
                    .mapToObj(id -> new Node(id, "api" + id, "peer" + id, "", ""))
                    .toList(),
            1);

    @Test
    void aNodeMustLeaveAnAddressThatAnotherHadFirst() {
        move(3, "shared");
        move(3, "fresh");
        move(4, "shared");
        assertThat(catalog.rivalForPeer(4, "shared")).map(Node::id).hasValue(3);
        assertThat(mustLeave()).containsExactly(4);

        move(4, "another");
        assertThat(mustLeave()).isEmpty();
        assertThat(catalog.rivalForPeer(3, "shared")).isPresent();
        assertThat(catalog.rivalForPeer(4, "shared")).isPresent();
    }

    @Test
    void anAddressIsFreeOnlyOnceAllItsOwnersAreRetired() {
        move(3, "shared");
        move(3, "fresh");
        move(4, "shared");
        retire(4);
        assertThat(catalog.ownerOfPeer("shared")).map(Node::id).hasValue(3);

        retire(3);
        assertThat(catalog.ownerOfPeer("shared")).isEmpty();
    }

    @Test
    void fiveNodesThatPassedTheirAddressesRoundLeaveTwoAtATime() {
        IntStream.range(0, 5).forEach(node -> move(node, "pool" + node));
        IntStream.range(0, 5).forEach(node -> move(node, "pool" + (node + 1) % 5));
        assertThat(mustLeave()).containsExactly(0, 1);

        move(0, "fresh");
        assertThat(mustLeave()).containsExactly(1, 2);
    }

    @Test
    void nodesThatJoinedAtRetiredNodesApiAddressesLeaveThemTwoAtATime() {
        for (int old = 0; old < 3; old++) {
            retire(old);
            catalog = catalog.with(List.of(new Node(5 + old, "api" + old, "peer" + old, "", "")));
        }
        assertThat(catalog.rivalForApi(5, "api0")).map(Node::id).hasValue(0);
        assertThat(catalog.rivalForApi(6, "api1")).isPresent();
        assertThat(catalog.rivalForApi(7, "api2")).isEmpty();

        catalog = catalog.with(List.of(catalog.nodes().get(5).at("fresh", "peer0")));
        assertThat(catalog.rivalForApi(5, "fresh")).isEmpty();
        assertThat(catalog.rivalForApi(7, "api2")).isPresent();
        assertThat(mustLeave()).isEmpty();
    }

    private List<Integer> mustLeave() {
        return catalog.nodes().stream()
                .filter(node -> catalog.rivalForPeer(node.id(), node.peer()).isPresent())
                .map(Node::id)
                .toList();
    }

    private void move(int id, String peer) {
        Node node = catalog.nodes().get(id);
        catalog = catalog.with(List.of(node.at(node.api(), peer)));
    }

    private void retire(int id) {
        catalog = catalog.with(List.of(catalog.nodes().get(id).as(Node.State.RETIRED)));
    }
}
