package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import io.landfall.local.Health;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// A cluster that is formed again with the same `--cluster-id` is another, and its peers refuse the former's nodes.
class NamesakeClustersTest {
    private final List<FakeNode> nodes = new ArrayList<>();

    @AfterEach
    void close() {
        nodes.forEach(node -> node.server.shutdownNow());
    }

    @Test
    void aNodeOnTheEarlierClustersFolderIsNamedAndNotTakenForAMember() throws IOException {
        start("ours#new");
        start("ours#new");
        String stranger = start("ours#old");

        assertThatThrownBy(this::ask).hasMessageContainingAll("different clusters", "[" + stranger + "]");
    }

    @Test
    void nodesThatWereFormedTogetherAreOneCluster() throws IOException {
        start("ours#new");
        start("ours#new");

        assertThat(ask().reachable()).hasSize(2);
    }

    private String start(String founding) throws IOException {
        nodes.add(new FakeNode(NodeStatus.newBuilder()
                .setState(NodeStatus.State.SERVING)
                .setCluster("ours")
                .setFounding(founding)
                .setSelf(NodeInfo.newBuilder().setId(nodes.size()))));
        return nodes.getLast().address();
    }

    private Health ask() {
        try (Admins admins = new Admins()) {
            return Health.ask(admins, nodes.stream().map(FakeNode::address).toList());
        }
    }
}
