package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.DrainRequest;
import io.landfall.api.EraseResponse;
import io.landfall.replication.log.Disk;
import io.landfall.simulator.world.Machine;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What happens to a node while an erasure goes round the others. All times are simulated.
class ErasureProofTest {
    private static final String SECRET = "a private value";

    /// After the directory and one shard.
    private static final int GROUP = 2;

    private final List<String> waits = new ArrayList<>();
    private String cursor = "";

    @ParameterizedTest
    @ValueSource(strings = {"its own", "an empty", "an old"})
    void aNodeThatStartsAgainAfterItsPurgeIsPurgedAgainAndNoOtherIs(String disk) throws IOException {
        try (Scene scene = withASecret(5)) {
            Machine first = scene.cluster.host(0).machine;
            Machine.Image old = first.copyDisk();
            eraseUntil(scene, step -> isPurging(step.getWaiting(), 1));

            first.losePower();
            switch (disk) {
                case "an empty" -> first.wipeDisk();
                case "an old" -> first.restoreDisk(old);
                default -> {}
            }
            scene.cluster.host(0).start();
            eraseUntil(scene, step -> isPurging(step.getWaiting(), 4));
            waits.clear();
            eraseUntil(scene, step -> step.getCursor().isEmpty());

            assertNoLogHasIt(scene);
            assertThat(waits).anyMatch(wait -> isPurging(wait, 0)).noneMatch(wait -> isPurging(wait, 2));
        }
    }

    @Test
    void soIsOneThatIsSentTheGroupAfterItsPurge() throws IOException {
        try (Scene scene = withASecret(6)) {
            int outsider = 5;
            assertThat(hasTheGroup(scene, outsider)).isFalse();
            eraseUntil(scene, step -> isPurging(step.getWaiting(), outsider));
            eraseUntil(scene, step -> !step.getWaiting().contains("at node " + outsider));

            drain(scene, 4);
            assertThat(scene.world.runUntil(() -> hasTheGroup(scene, outsider), Simulation.PATIENCE))
                    .isTrue();
            waits.clear();
            eraseUntil(scene, step -> step.getCursor().isEmpty());

            assertNoLogHasIt(scene);
            assertThat(waits).anyMatch(wait -> isPurging(wait, outsider));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itSaysThatItIsStuckForAsLongAsADiskHangs(boolean isTheLog) {
        try (Scene scene = withASecret(5)) {
            Machine sick = scene.cluster.host(4).machine;
            if (isTheLog) {
                sick.hangLog(Duration.ofSeconds(90));
            } else {
                sick.hangStore(Duration.ofSeconds(90));
            }
            long began = scene.world.nowNanos();
            eraseUntil(
                    scene,
                    _ -> scene.world.nowNanos() - began > Duration.ofSeconds(30).toNanos());

            eraseUntil(scene, step -> {
                assertThat(step.getStuck()).as(step.getWaiting()).isTrue();
                assertThat(step.getWaiting()).contains("node 4");
                return scene.world.nowNanos() - began > Duration.ofSeconds(60).toNanos();
            });
            eraseUntil(scene, step -> step.getCursor().isEmpty());
        }
    }

    private static Scene withASecret(int nodes) {
        Scene scene = new Scene(Plans.idle(nodes, 1, List.of("a")));
        scene.commit(part("a", "actions { put { key: '17/k' text: '" + SECRET + "' } }"));
        scene.pass(3);
        scene.callThrough(3);
        return scene;
    }

    private static void drain(Scene scene, int node) {
        var _ = scene.cluster
                .host(3)
                .nodeService()
                .drain(DrainRequest.newBuilder().setNode(node).setForce(true).build());
    }

    private static boolean hasTheGroup(Scene scene, int node) {
        return scene.cluster.host(node).machine.process().store().bytesOf(GROUP) > 0;
    }

    private static boolean isPurging(String wait, int node) {
        return wait.contains("at node " + node) && wait.contains("its log to be trimmed");
    }

    private void eraseUntil(Scene scene, Predicate<EraseResponse> wanted) {
        for (int steps = 0; steps < 2_000; steps++) {
            Answer answer = scene.call("erase { collection: 'a' prefixes: '17/' cursor: '" + cursor + "' }");
            assertThat(answer.hasErase()).as("%s", answer).isTrue();
            cursor = answer.getErase().getCursor();
            waits.add(answer.getErase().getWaiting());
            if (wanted.test(answer.getErase())) {
                return;
            }
            assertThat(cursor).as("it has ended too soon").isNotEmpty();
        }
        throw new AssertionError(waits.getLast());
    }

    private static void assertNoLogHasIt(Scene scene) throws IOException {
        for (Host host : scene.cluster.running()) {
            for (String name : host.machine.disk().list()) {
                try (Disk.File file = host.machine.disk().open(name)) {
                    ByteBuffer bytes = ByteBuffer.allocate((int) file.size());
                    file.read(0, bytes);
                    assertThat(new String(bytes.array(), ISO_8859_1).contains(SECRET))
                            .as("%s of node %d has it", name, host.id())
                            .isFalse();
                }
            }
        }
    }
}
