package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LargeSnapshotTest {
    private static final String SCAN = "scans { collection: 'a' } ";

    @AutoClose
    private final Scene scene = new Scene("a");

    @Test
    void shortKeysFitUpToTheLimit() {
        for (int first = 0; first < 125_000; first += 5_000) {
            scene.commit(part(
                    "a",
                    IntStream.range(first, first + 5_000)
                            .mapToObj(i -> "actions { put { key: '" + Integer.toString(i, 36) + "' text: '' } }")
                            .collect(joining())));
        }

        // The collection's leader has the least room, since it also holds the page that it is reading.
        for (Host host : scene.cluster.members()) {
            List<Answer> answers = new ArrayList<>();
            Call call = Scene.parse("deadline_millis: 30000 snapshot { " + SCAN + "}", Call.class);
            host.machine.process().after(0, () -> host.nodeService().call(List.of(call), answers::add));
            assertThat(scene.world.runUntil(() -> !answers.isEmpty(), Simulation.PATIENCE))
                    .isTrue();

            assertThat(answers.getFirst().getFailure().getMessage()).isEmpty();
            assertThat(answers.getFirst().getSnapshot().getScans(0).getEntriesCount())
                    .isEqualTo(125_000);
        }
        assertThat(scene.call("snapshot { " + SCAN + SCAN + "}").getFailure().getMessage())
                .contains("more than 3 MiB");
    }
}
