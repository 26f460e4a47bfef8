package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.FormRequest;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `cluster up` gives a cold start the right order by itself. It fails unless every node comes to serve.
@SuppressWarnings("NullAway.Init")
class UpAfterARebootTest {
    private LocalCluster nodes;

    @BeforeEach
    void create(@TempDir Path dir) {
        nodes = LocalCluster.create(dir, TestCluster.settings(5).withLedgerShards(1));
    }

    @AfterEach
    void destroy() {
        NodeLogs.collectAndDestroy(nodes);
    }

    /// Each founder is formed while no other can hear it.
    @Test
    void itFinishesAFirstStartThatWasCutShortBeforeAnyElection() {
        nodes.members().forEach(nodes::launch);
        FormRequest.Builder form =
                FormRequest.newBuilder().setCluster(nodes.id()).setLedgerShards(1);
        for (int node : nodes.members()) {
            nodes.start(node);
            form.addNodes(nodes.status(node).orElseThrow().getSelf().toBuilder().setId(node));
            nodes.pause(node);
        }
        for (int node : nodes.members()) {
            nodes.resume(node);
            var _ = nodes.admin(node).form(form.build());
            Await.until(
                    "it holds its groups",
                    () -> nodes.status(node)
                            .filter(status -> status.getGroupsHeld() == 2)
                            .isPresent());
            nodes.stop(node);
            nodes.forgetPosition(node);
        }

        nodes.up();

        Await.until("it serves", () -> nodes.health().isServing());
    }

    @Test
    void itLeavesOutADrainedNodeWhoseFolderWasDeleted() {
        nodes.up();
        var _ = nodes.join();
        nodes.drain(4, Await.LIMIT, _ -> {});
        Await.until(
                "the others know that it is retired",
                () -> nodes.members().stream()
                        .filter(node -> node != 4)
                        .allMatch(node -> nodes.status(node)
                                .filter(status -> status.getNodes(4).getRetired())
                                .isPresent()));
        nodes.down();
        nodes.members().forEach(nodes::forgetPosition);
        nodes.wipe(4);

        nodes.up();

        assertThat(nodes.members()).containsExactly(0, 1, 2, 3, 5);
    }
}
