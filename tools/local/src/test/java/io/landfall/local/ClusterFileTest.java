package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
    @Test
    void aRepeatedReplaceWaitsForNoNodeThatHasLeftToo(@TempDir Path dir) {
        LocalSettings settings = LocalSettings.forTests(8);
        var nodes = IntStream.range(0, 8)
                .mapToObj(index -> new ClusterFile(dir).describe(index, settings))
                .toList();
        var content = new ClusterFile.Content(nodes, "tide", true, settings, Map.of()).withReplacement(0, 5);

        assertThat(content.standingInFor(0)).isEqualTo(5);
        assertThat(content.withReplacement(5, 6).standingInFor(0)).isEqualTo(6);
        assertThat(content.with(content.node(5).asRetired()).standingInFor(0)).isEqualTo(7);
    }
}
