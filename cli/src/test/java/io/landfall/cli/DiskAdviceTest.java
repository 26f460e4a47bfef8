package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.NodeStatus.Disk;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskAdviceTest {
    private static final long DAY_SECONDS = 86_400;

    @Test
    void itNamesTheFirstDiskToFillUnlessThatIsFarOff() {
        NodeStatus far = node(0, Disk.newBuilder().setSecondsUntilFull(400 * DAY_SECONDS));
        NodeStatus steady = node(1, Disk.newBuilder());
        assertThat(DiskAdvice.of(List.of(far, steady))).isEmpty();

        assertThat(DiskAdvice.of(List.of(
                        far,
                        node(2, Disk.newBuilder().setSecondsUntilFull(9 * DAY_SECONDS)),
                        node(3, Disk.newBuilder().setSecondsUntilFull(DAY_SECONDS)))))
                .contains("node 3 is the first to be full, in about 24 hours")
                .doesNotContain("node 2");
    }

    @Test
    void itSaysWhatIsRefusedAndWhoWaits() {
        assertThat(DiskAdvice.of(List.of(
                        node(0, Disk.newBuilder().setRefusesWrites(true).setNearlyFull(true)),
                        node(1, Disk.newBuilder().setTakesNoEntries(true).setCopiesWaiting(2)))))
                .contains(
                        "New writes are refused",
                        "Node 0 is nearly full",
                        "Node 1 has stopped taking writes",
                        "Node 1 has no room to copy 2 of its groups");
    }

    private static NodeStatus node(int id, Disk.Builder disk) {
        return NodeStatus.newBuilder()
                .setSelf(NodeInfo.newBuilder().setId(id))
                .setDisk(disk)
                .build();
    }
}
