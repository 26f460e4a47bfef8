package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupResponse;
import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemoteClusterTest {
    @Test
    void aBackupOutlivesTheNodesThatItBeganWith() throws Exception {
        FakeNode first = new FakeNode(NodeStatus.newBuilder().setCluster("moved"));
        FakeNode joined = new FakeNode(NodeStatus.newBuilder());
        first.backupAnswer =
                BackupResponse.newBuilder().addAddresses(joined.address()).build();
        joined.backupAnswer = BackupResponse.newBuilder()
                .setCatalog(BackupCatalog.newBuilder().setCluster("moved"))
                .build();
        try (RemoteCluster remote = new RemoteCluster(
                new Admins(), List.of(first.address()), Duration.ofMinutes(1), new BackupProgress())) {
            var _ = remote.describe();
            first.server.shutdownNow().awaitTermination();

            assertThat(remote.describe().getCluster()).isEqualTo("moved");
        } finally {
            first.server.shutdownNow();
            joined.server.shutdownNow();
        }
    }
}
