package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.GroupStatus;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import io.landfall.local.Replacement;
import io.landfall.local.Resizing;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class LeavingNodesTest {
    private final FakeNode member = new FakeNode(status(0, NodeStatus.State.SERVING)
            .addGroups(GroupStatus.newBuilder().setName("directory/0").addUnreached(0)));
    private final FakeNode retired = new FakeNode(status(1, NodeStatus.State.RETIRED));

    LeavingNodesTest() throws IOException {}

    @AfterEach
    void close() {
        member.server.shutdownNow();
        retired.server.shutdownNow();
    }

    @Test
    void aRetentionIsNotSentToARetiredNode() {
        String both = retired.address() + "," + member.address();
        CommandLine.populateCommand(new RetentionCommand(), "--changes", "1s", "--cluster", both)
                .run();
        assertThat(retired.orderVersions).isEmpty();
        assertThat(member.orderVersions).hasSize(1);
    }

    @Test
    void aReplaceSaysOnceThatANewMemberCannotBeCalled() {
        List<String> reasons = new ArrayList<>();
        Resizing.Progress progress = new Resizing.Progress() {
            @Override
            public void groupsLeft(int count) {}

            @Override
            public void stalled(String reason) {
                reasons.add(reason);
            }
        };
        try (Admins admins = new Admins()) {
            Replacement replacement = new Replacement(admins, List.of(member.address()), 0);
            assertThatThrownBy(() -> replacement.await(member.address(), Duration.ofMillis(300), progress))
                    .hasMessageContaining("still moving");
        }
        assertThat(reasons).singleElement().asString().contains("cannot move");
    }

    @Test
    void aReplaceEndsOnceItsDrainIsCancelled() throws IOException {
        NodeStatus.Builder cancelled = member.status.toBuilder()
                .addNodes(NodeInfo.newBuilder().setId(2).setApi(retired.address()));
        member.status = cancelled.build();
        FakeNode fresh = new FakeNode(NodeStatus.newBuilder()
                .setState(NodeStatus.State.EMPTY)
                .setSelf(NodeInfo.newBuilder().setPeer("fresh:7500")));
        try (Admins admins = new Admins()) {
            Replacement replacement = new Replacement(admins, List.of(member.address()), 2);
            replacement.decide(fresh.address());
            member.status = cancelled
                    .addNodes(
                            NodeInfo.newBuilder().setId(3).setPeer("fresh:7500").setApi(fresh.address()))
                    .build();

            assertThatThrownBy(() -> replacement.await(fresh.address(), Duration.ofSeconds(20), _ -> {}))
                    .hasMessageContaining("was cancelled");
        } finally {
            fresh.server.shutdownNow();
        }
    }

    @Test
    void theDirectoryJudgesWhetherAReplaceIsARepeat() {
        try (Admins admins = new Admins()) {
            Replacement replacement = new Replacement(admins, List.of(member.address()), 1);
            assertThat(replacement.requireDead().getRetired()).as("the scene").isTrue();

            replacement.decide(member.address());

            assertThat(member.orderVersions).hasSize(1);
        }
    }

    private static NodeStatus.Builder status(int id, NodeStatus.State state) {
        return NodeStatus.newBuilder()
                .setCluster("c")
                .setSelf(NodeInfo.newBuilder().setId(id))
                .setState(state)
                .addNodes(NodeInfo.newBuilder().setId(0))
                .addNodes(NodeInfo.newBuilder().setId(1).setRetired(true));
    }
}
