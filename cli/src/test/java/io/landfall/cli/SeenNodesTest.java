package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

    /// See "Retired machines can start a former cluster at reused addresses" among the known issues. The cluster has
    /// had nine nodes, but `resume` last ran here when it had five.
    @Test
    void knownIssueOldDisksPassIfTheirSuccessorsWereNeverSeen(@TempDir Path folder) {
        SeenNodes seen = new SeenNodes(folder);
        seen.note(List.of(status("ours", 5)));

        var refusal = seen.forgottenBy(List.of(status("ours", 5)));

        assertThatThrownBy(() -> assertThat(refusal).isPresent()).isInstanceOf(AssertionError.class);
    }

    private static NodeStatus status(String founding, int nodes) {
        NodeStatus.Builder status = NodeStatus.newBuilder().setFounding(founding);
        IntStream.range(0, nodes).forEach(id -> status.addNodesBuilder().setId(id));
        return status.build();
    }
}
