package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusRuntimeException;
import io.landfall.api.BackupRequest;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What a restore had loaded so far must not pass for a cluster's data.
class UnfinishedRestoreExportTest {
    @Test
    void anExportSaysThatItsClusterWasBeingRestoredAndStopsAnImport(@TempDir Path dir, @TempDir Path to) {
        LocalCluster nodes = LocalCluster.up(dir, TestCluster.settings(5));
        try {
            Await.until("a restore has begun", () -> shut(nodes));
            nodes.killAll();

            List<Command.Result> exports = nodes.members().stream()
                    .map(node -> landfall("export", nodes.data(node), "--to", to.resolve("node-" + node)))
                    .toList();

            assertThat(exports)
                    .filteredOn(export -> export.exit() == 1 && export.err().contains("in the middle of a restore"))
                    .as("a majority has logged it")
                    .hasSizeGreaterThanOrEqualTo(3);

            List<Object> words =
                    new ArrayList<>(List.of("import", "--cluster", nodes.node(0).api(), "--deadline", "1s"));
            nodes.members().forEach(node -> words.add(to.resolve("node-" + node + "/_ledger.jsonl")));
            Command.Result stopped = landfall(words.toArray());
            assertThat(stopped.exit()).isEqualTo(1);
            assertThat(stopped.err()).contains("in the middle of a restore", "nothing was loaded", "--allow-missing");
        } finally {
            NodeLogs.collectAndDestroy(nodes);
        }
    }

    @Test
    void resumeDoesNotSayThatItServes(@TempDir Path dir) {
        LocalCluster nodes = LocalCluster.up(dir, TestCluster.settings(5));
        try {
            Await.until("a restore has begun", () -> shut(nodes));
            Await.until("status shows it", () -> nodes.health().isBeingRestored());

            Command.Result resume = landfall("resume", String.join(",", nodes.addresses()));

            assertThat(resume.out()).doesNotContain("The cluster serves");
            assertThat(resume.exit()).isEqualTo(1);
        } finally {
            NodeLogs.collectAndDestroy(nodes);
        }
    }

    /// A restore's first step. It fails during an election.
    private static boolean shut(LocalCluster nodes) {
        try {
            var described = nodes.admin(0)
                    .backup(BackupRequest.newBuilder().setDescribe(true).build());
            var _ = nodes.admin(0)
                    .backup(BackupRequest.newBuilder()
                            .setCluster(described.getCatalog().getCluster())
                            .setShut(true)
                            .build());
            return true;
        } catch (StatusRuntimeException _) {
            return false;
        }
    }
}
