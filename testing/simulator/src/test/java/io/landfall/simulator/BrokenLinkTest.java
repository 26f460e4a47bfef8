package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/// What nodes do unasked goes round any one broken link. All times are simulated.
class BrokenLinkTest {
    @AutoClose
    private final Scene scene = new Scene("a", "b");

    static Stream<Arguments> links() {
        return IntStream.range(0, 5)
                .boxed()
                .flatMap(one -> IntStream.range(0, one).mapToObj(other -> Arguments.of(one, other)));
    }

    @ParameterizedTest
    @MethodSource("links")
    void theFeedIsTurnedOn(int one, int other) {
        cut(one, other);

        var _ = scene.call("cluster_changes {}");
        scene.pass(10);

        assertThat(scene.call("cluster_changes {}").getClusterChanges().getEventsList())
                .isNotEmpty();
    }

    @ParameterizedTest
    @MethodSource("links")
    void keysLapseOnTime(int one, int other) {
        cut(one, other);

        for (int round = 1; round <= 8; round++) {
            String hold = put("hold", 1, "ttl { seconds: 1 }");
            scene.commit(part("a", hold) + part("b", hold));
            scene.pass(4);
            assertThat(scene.count("lapse")).isEqualTo(2L * round);
        }
    }

    private void cut(int one, int other) {
        scene.world.wires().cutBothWays(one, other);
        scene.callThrough(IntStream.range(0, 5)
                .filter(node -> node != one && node != other)
                .min()
                .orElseThrow());
        scene.pass(12);
    }
}
