package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.replication.RaftSettings;
import io.landfall.server.common.NodeSettings;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A copy pins its sender's log, which an erasure must trim. All times are simulated.
class ErasureBesideACopyTest {
    private static final int COPY_BYTES_PER_SECOND = 32 << 10;

    @ParameterizedTest
    @ValueSource(ints = {15, 30, 45})
    void itEndsSoonAfterTheCopy(int copySeconds) {
        try (Scene scene = new Scene(Plans.idle(1, List.of("small", "large")).withSettings(slowCopies()))) {
            for (int key = 0; key < copySeconds; key++) {
                byte[] noise = new byte[COPY_BYTES_PER_SECOND / 2];
                scene.world.random().nextBytes(noise);
                String value = HexFormat.of().formatHex(noise);
                scene.commit(part("large", "actions { put { key: 'k" + key + "' text: '" + value + "' } }"));
            }
            scene.pass(5);
            scene.callThrough(0);
            erase(scene, () -> {});
            Host emptied = scene.cluster.members().getLast();
            emptied.machine.losePower();
            emptied.machine.wipeDisk();
            emptied.start();
            scene.pass(2);
            scene.commit(part("large", Scene.put("later", 1, "")));
            long began = scene.world.nowNanos();
            long[] copied = {began};

            erase(scene, () -> copied[0] = scene.cluster.isWhole() ? copied[0] : scene.world.nowNanos());

            assertThat(Duration.ofNanos(copied[0] - began)).as("the copy").isGreaterThan(Duration.ofSeconds(10));
            assertThat(Duration.ofNanos(scene.world.nowNanos() - copied[0])).isLessThan(Duration.ofSeconds(5));
        }
    }

    private static void erase(Scene scene, Runnable afterEachStep) {
        String cursor = "";
        for (int steps = 0; steps == 0 || !cursor.isEmpty(); steps++) {
            Answer answer = scene.call("erase { collection: 'small' prefixes: 'k' cursor: '" + cursor + "' }");
            assertThat(answer.hasErase() && steps < 1_000).as("%s", answer).isTrue();
            cursor = answer.getErase().getCursor();
            afterEachStep.run();
        }
    }

    private static NodeSettings slowCopies() {
        NodeSettings usual = NodeSettings.defaults();
        RaftSettings raft = usual.raft();
        return new NodeSettings(
                usual.protocol(),
                new RaftSettings(
                        raft.heartbeat(),
                        8 << 10,
                        16,
                        raft.checkpointBytes(),
                        raft.keptLogBytes(),
                        raft.pinnedLogBytes(),
                        COPY_BYTES_PER_SECOND,
                        0),
                usual.maxTimeout(),
                usual.maxHold(),
                usual.balancing(),
                usual.relaying());
    }
}
