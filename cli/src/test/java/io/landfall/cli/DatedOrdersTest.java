package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.DrainRequest;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import io.landfall.local.ClusterException;
import io.landfall.local.Replacement;
import io.landfall.local.Resizing;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/// A node dates an order that has no catalog version when it gets to it, so a paused one could undo a later order.
class DatedOrdersTest {
    private static final int VERSION = 7;
    private static final int DEAD = 1;

    private final FakeNode member = new FakeNode(NodeStatus.newBuilder()
            .setCluster("c")
            .setState(NodeStatus.State.SERVING)
            .setCatalogVersion(VERSION)
            .addNodes(NodeInfo.newBuilder().setId(0))
            .addNodes(NodeInfo.newBuilder().setId(DEAD).setRetired(true)));
    private final FakeNode empty = new FakeNode(NodeStatus.newBuilder().setState(NodeStatus.State.EMPTY));
    private final Admins admins = new Admins();

    DatedOrdersTest() throws IOException {}

    @AfterEach
    void close() {
        admins.close();
        member.server.shutdownNow();
        empty.server.shutdownNow();
    }

    @Test
    void aDrainIsDatedOrNotSent() {
        Resizing resizing = new Resizing(admins, List.of(member.address()));
        assertDatedOrNotSent(() -> resizing.drain(DrainRequest.getDefaultInstance()));
    }

    @Test
    void aReplaceIsDatedOrNotSent() {
        Replacement replacement = new Replacement(admins, List.of(member.address()), DEAD);
        assertDatedOrNotSent(() -> replacement.decide(empty.address()));
    }

    @Test
    void aRetentionIsDatedByTheStatusesThatFoundItsNode() {
        member.missesTheRoundForTheVersion = true;
        CommandLine.populateCommand(new RetentionCommand(), "--changes", "1s", "--cluster", member.address())
                .run();
        assertThat(member.orderVersions).containsExactly(VERSION);
    }

    private void assertDatedOrNotSent(Runnable order) {
        order.run();
        member.missesTheRoundForTheVersion = true;
        assertThatThrownBy(order::run).isInstanceOf(ClusterException.class);
        assertThat(member.orderVersions).containsExactly(VERSION);
    }
}
