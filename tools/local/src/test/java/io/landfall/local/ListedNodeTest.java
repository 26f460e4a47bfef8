package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import org.junit.jupiter.api.Test;

class ListedNodeTest {
    @Test
    void aRefusalOffersNoEntryThatWouldLetAnOldDiskPass() {
        NodeStatus oldDisk = NodeStatus.newBuilder()
                .setSelf(NodeInfo.newBuilder().setApi("127.0.0.1:7400"))
                .build();

        assertThatThrownBy(() -> ListedNode.parse("localhost:7400").requireSpelledAsIn(oldDisk))
                .hasMessageNotContainingAny("write 127.0.0.1:7400", "127.0.0.1:7400=")
                .hasMessageContaining("Never change the list to match");
    }
}
