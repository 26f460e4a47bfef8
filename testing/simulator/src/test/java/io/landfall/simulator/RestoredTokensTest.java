package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.BackupRequest;
import io.landfall.backup.Target;
import io.landfall.server.NodeService;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// No backup can know of a revocation that came after its end.
@SuppressWarnings("NullAway.Init")
class RestoredTokensTest {
    @AutoClose
    private final BackupScene old = new BackupScene(1);

    @AutoClose
    private final BackupScene restored = new BackupScene(2);

    @TempDir
    Path folder;

    @Test
    void olderTokensAreRefusedBeforeAnyCollectionExists() throws IOException {
        old.access.create("secrets");
        old.backUp(folder);
        long made = node(restored).agreedMillis() - 1_000;
        SimulatedAccess watched = restored.newAccess();
        watched.beforeStep = step -> {
            if (step.hasNumberCollection()) {
                restored.world.runFor(Duration.ofSeconds(6));
                assertThat(restored.cluster.members())
                        .allMatch(host -> host.nodeService().isDoubted("leaked", made));
            }
        };

        BackupScene.restore(watched, folder, new Target.Latest());

        assertThat(node(restored).isDoubted("leaked", made)).isTrue();
        assertThat(node(restored).isDoubted("without a date", 0)).isTrue();
        assertThat(node(restored).isDoubted("restorer", made)).isFalse();
        assertThat(node(restored).isDoubted("new", node(restored).agreedMillis()))
                .isFalse();
    }

    @Test
    void aTokenIsKeptUntilTheNextRestoreUnlessItWasRevoked(@TempDir Path second) throws IOException {
        old.access.revoke("leaked");
        old.backUp(folder);
        restored.restore(folder, new Target.Latest());

        CompletableFuture<Void> refused = node(restored).keepToken("leaked");
        CompletableFuture<Void> kept = node(restored).keepToken("shop");
        restored.world.runFor(Duration.ofSeconds(10));

        assertThat(refused.exceptionNow()).hasMessageContaining("has been revoked");
        assertThat(kept).isCompleted();
        assertThat(restored.cluster.members())
                .noneMatch(host -> host.nodeService().isDoubted("shop", 0));
        restored.backUp(second);
        try (BackupScene third = new BackupScene(3)) {
            third.restore(second, new Target.Latest());
            third.world.runFor(Duration.ofSeconds(6));
            assertThat(node(third).isDoubted("shop", 0)).isTrue();
        }
    }

    @Test
    void aMistakenRestoreIntoAClusterInUseEndsNoToken() {
        old.access.create("money");

        assertThatThrownBy(() -> old.access.step(BackupRequest.newBuilder().setShut(true)))
                .hasMessageContaining("a new cluster");

        old.world.runFor(Duration.ofSeconds(10));
        assertThat(node(old).isDoubted("shop", 0)).isFalse();
    }

    private static NodeService node(BackupScene scene) {
        return scene.cluster.host(0).nodeService();
    }
}
