package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.StatusRequest;
import io.landfall.local.Admins;
import io.landfall.local.Health;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// What an operator is told after a likely mistake.
class OperatorMistakesTest {
    private final List<FakeNode> nodes = new ArrayList<>();
    private final Admins admins = new Admins();

    @AfterEach
    void close() {
        admins.close();
        nodes.forEach(node -> node.server.shutdownNow());
    }

    @Test
    void statusSaysWhyANodeThatRunsCannotBeAsked() throws IOException {
        FakeNode other = start(member(1));
        FakeNode first = start(member(0).addNodes(NodeInfo.newBuilder().setId(1).setApi(other.address())));

        other.refusesTheToken = true;
        assertThat(status(first)).contains("node 1's address, but cannot be asked: the token is not this cluster's.");
        other.refusesTheToken = false;
        assertThat(status(first)).doesNotContain("cannot be asked");
    }

    @Test
    void aCommandThatIsSlowToStartDoesNotCallTheClusterStopped() throws IOException {
        FakeNode node = start(member(0));
        node.missesTheNextStatus = true;

        assertThat(Health.ask(admins, List.of(node.address())).reachable()).containsExactly(node.address());
    }

    @Test
    void aRestoreBeforeInitNamesThatCommand() throws IOException {
        List<String> empty = List.of(
                start(NodeStatus.newBuilder().setState(NodeStatus.State.EMPTY)).address());

        assertThatThrownBy(() -> new RemoteCluster(admins, empty, Duration.ofMinutes(1), new BackupProgress()))
                .hasMessageContaining("`landfall init`");
    }

    @Test
    void commasMaySeparateNewCollections() {
        CollectionsCommand command = Main.commandLine()
                .parseArgs("collections", "--create", "orders,invoices", "capacity")
                .subcommand()
                .commandSpec()
                .commandLine()
                .getCommand();

        assertThat(command.create).containsExactly("orders", "invoices", "capacity");
    }

    private static NodeStatus.Builder member(int id) {
        return NodeStatus.newBuilder()
                .setState(NodeStatus.State.SERVING)
                .setCluster("ours")
                .setSelf(NodeInfo.newBuilder().setId(id));
    }

    private FakeNode start(NodeStatus.Builder status) throws IOException {
        nodes.add(new FakeNode(status));
        // This call may take longer than a command's, and loads all that those need.
        var _ = admins.at(nodes.getLast().address()).status(StatusRequest.getDefaultInstance());
        return nodes.getLast();
    }

    private String status(FakeNode seed) {
        return new StatusReport(Health.ask(admins, List.of(seed.address()))).text();
    }
}
