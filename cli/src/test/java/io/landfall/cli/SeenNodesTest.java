package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeenNodesTest {
    @Test
    void nodesThatKnowOfFewerThanTheirClusterHasHadGetNoOrder(@TempDir Path folder) {
        new SeenNodes(folder).note(List.of(status("ours", 9)));
        SeenNodes seen = new SeenNodes(folder);
        seen.note(List.of(status("ours", 5)));

        assertThat(seen.forgottenBy(List.of(status("ours", 5))).orElseThrow()).contains("has had a node 5");
        assertThat(seen.forgottenBy(List.of(status("ours", 5), status("ours", 9))))
                .isEmpty();
        assertThat(seen.forgottenBy(List.of(status("another", 5)))).isEmpty();
    }

    private static NodeStatus status(String founding, int nodes) {
        NodeStatus.Builder status = NodeStatus.newBuilder().setFounding(founding);
        IntStream.range(0, nodes).forEach(id -> status.addNodesBuilder().setId(id));
        return status.build();
    }
}
