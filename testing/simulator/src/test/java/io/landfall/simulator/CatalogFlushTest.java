package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.NodeRecoveryTest.Scene;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/// A flush is of the whole store, and slows its node. Every booking waits if most nodes flush at once.
class CatalogFlushTest {
    private final Scene scene = new Scene(1, 5, NodeSettings.defaults(), Scene::awaitWhole);

    @AfterEach
    void switchOff() {
        scene.cluster.switchOff();
    }

    @Test
    void nodesThatStartedTogetherFlushTheirIdleStoresInTurnsAndOnceAMinuteAtLeast() {
        scene.world.runFor(Duration.ofSeconds(20));
        List<Long> first = flushes();
        for (int second = 0; second < 190; second++) {
            List<Long> before = flushes();
            scene.world.runFor(Duration.ofSeconds(1));
            List<Long> after = flushes();
            assertThat(IntStream.range(0, 5).filter(node -> after.get(node) > before.get(node)))
                    .hasSizeLessThan(3);
        }
        List<Long> last = flushes();
        assertThat(IntStream.range(0, 5)).allMatch(node -> last.get(node) - first.get(node) >= 3);
    }

    private List<Long> flushes() {
        return scene.cluster.members().stream()
                .map(host -> host.machine.flushes())
                .toList();
    }
}
