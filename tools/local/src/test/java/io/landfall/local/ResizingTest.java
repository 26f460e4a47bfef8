package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResizingTest {
    /// Nodes 0 to 5 are retired, and 6 to 10 are the cluster.
    private static final List<NodeStatus> WITNESSES = List.of(knowing(11, 6, 3));

    @Test
    void aDrainWaitsForARetiredNodeToDropItsGroups() {
        assertThat(Resizing.isStillDroppingGroups(knowing(7, 0, 2), WITNESSES)).isTrue();
        assertThat(Resizing.isStillDroppingGroups(knowing(7, 0, 0), WITNESSES)).isFalse();
    }

    @Test
    void aDrainDoesNotWaitForANodeThatKnowsOnlyRetiredNodes() {
        assertThat(Resizing.isStillDroppingGroups(knowing(5, 0, 2), WITNESSES)).isFalse();
    }

    private static NodeStatus knowing(int nodes, int retired, int groupsHeld) {
        NodeStatus.Builder status = NodeStatus.newBuilder().setGroupsHeld(groupsHeld);
        for (int id = 0; id < nodes; id++) {
            status.addNodesBuilder().setId(id).setRetired(id < retired);
        }
        return status.build();
    }
}
