package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// Node 0 is a member, and lists node 1 as retired.
class RevokeTest {
    private final List<FakeNode> nodes = new ArrayList<>();

    @AfterEach
    void close() {
        nodes.forEach(node -> node.server.shutdownNow());
    }

    @Test
    void aRetiredNodeThatAnswersIsAskedToo() throws IOException {
        FakeNode retired = start(status("ours", 1));
        revokeBeside(retired.address());
        assertThat(retired.revoked).containsExactly("token");
    }

    @Test
    void itIsNamedIfItDoesNotConfirm() throws IOException {
        FakeNode retired = start(status("ours", 1));
        retired.isCutOff = true;
        assertThatThrownBy(() -> revokeBeside(retired.address()))
                .hasMessageContainingAll("the token is revoked", retired.address());
    }

    @Test
    void aNodeWithoutTheDirectoryConfirmsByItself() throws IOException {
        FakeNode alone = start(status("ours", 0));
        alone.lacksDirectory = true;
        FakeNode seed = start(status("ours", 0).addNodes(NodeInfo.newBuilder().setApi(alone.address())));
        ClusterOption cluster = new ClusterOption();
        cluster.seeds = List.of(seed.address());
        new TokenCommand().revoke("token", cluster);
        assertThat(alone.revoked).containsExactly("token");
    }

    @Test
    void aRetiredNodeThatIsDownIsNoFailure() throws IOException {
        revokeBeside("127.0.0.1:1");
    }

    @Test
    void anotherClustersNodeAtItsAddressIsLeftAlone() throws IOException {
        FakeNode stranger = start(status("theirs", 1));
        revokeBeside(stranger.address());
        assertThat(stranger.revoked).isEmpty();
    }

    private void revokeBeside(String retired) throws IOException {
        FakeNode member = start(status("ours", 0));
        FakeNode seed = start(status("ours", 0)
                .addNodes(NodeInfo.newBuilder().setId(0).setApi(member.address()))
                .addNodes(NodeInfo.newBuilder().setId(1).setApi(retired).setRetired(true)));
        ClusterOption cluster = new ClusterOption();
        cluster.seeds = List.of(seed.address());
        new TokenCommand().revoke("token", cluster);
        assertThat(member.revoked).containsExactly("token");
    }

    private FakeNode start(NodeStatus.Builder status) throws IOException {
        nodes.add(new FakeNode(status));
        return nodes.getLast();
    }

    private static NodeStatus.Builder status(String cluster, int id) {
        return NodeStatus.newBuilder()
                .setCluster(cluster)
                .setSelf(NodeInfo.newBuilder().setId(id))
                .setState(NodeStatus.State.SERVING);
    }
}
