package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnCopyTest {
    private static final int NODES = 6;

    @AutoClose
    private final Scene scene = new Scene(Plans.idle(NODES, 2, List.of("a")));

    @ParameterizedTest
    @ValueSource(strings = {"scan", "changes"})
    void aNodeWithoutACopySaysSoAndBlamesNoMajority(String call) {
        List<String> failures = new ArrayList<>();

        for (int node = 0; node < NODES; node++) {
            scene.callThrough(node);
            Answer answer = scene.call(call + " { collection: 'a' local: true }");
            if (answer.hasFailure()) {
                failures.add(answer.getFailure().getMessage());
            }
        }

        assertThat(failures).hasSize(1);
        assertThat(failures.getFirst()).contains("no copy", "members").doesNotContain("majority");
    }
}
