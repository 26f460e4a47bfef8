package io.landfall.local;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/// Node 0 of six is drained. Node 5 is dead, and is the only one that could take its place.
class DrainWatchTest implements Resizing.Progress {
    private final List<String> said = new ArrayList<>();
    private List<Integer> stalled = List.of();
    private List<Integer> unreached = List.of();
    private int seconds;
    private final DrainWatch watch = new DrainWatch(0, () -> SECONDS.toNanos(seconds), this::health, this);

    @Test
    void theDrainOfADeadNodeSaysWhatIsLeftAndWhomItWaitsFor() {
        for (; seconds <= 10; seconds++) {
            watch.stillDraining(Optional.empty());
        }
        assertThat(said).hasSize(2).startsWith("1 left");
        assertThat(said.getLast()).contains("not serving: node 5.", "--force");
    }

    @Test
    void itAlsoNamesANodeWhoseDiskHasStalled() {
        stalled = List.of(4);
        for (; seconds <= 10; seconds++) {
            watch.stillDraining(Optional.empty());
        }
        assertThat(said.getLast()).contains("not serving: node 4, node 5.");
    }

    @Test
    void andOneThatALeaderCannotCall() {
        unreached = List.of(4);
        for (; seconds <= 10; seconds++) {
            watch.stillDraining(Optional.empty());
        }
        assertThat(said.getLast()).contains("nodes [1] cannot call node 4", "peer port");
    }

    @Test
    void aDrainThatMakesProgressOnlyCounts() {
        for (; seconds < 60; seconds++) {
            watch.stillDraining(Optional.of(100 - seconds / 5));
        }
        assertThat(said).allMatch(line -> line.endsWith(" left"));
    }

    @Test
    void aDrainEndsThoughTheRetiredNodeIsCutOffAndDropsNothing() {
        for (; seconds < 60; seconds++) {
            assertThat(watch.waitsForItToDrop(9 - seconds / 10)).isTrue();
        }
        seconds += 20;
        assertThat(watch.waitsForItToDrop(4)).isFalse();
        assertThat(said).singleElement().asString().contains("delete its data");
    }

    @Override
    public void groupsLeft(int count) {
        said.add(count + " left");
    }

    @Override
    public void stalled(String reason) {
        said.add(reason);
    }

    private Health health() {
        Map<String, NodeStatus> answers = new HashMap<>();
        for (int self = 1; self < 5; self++) {
            NodeStatus.Builder status = NodeStatus.newBuilder().setState(NodeStatus.State.SERVING);
            status.getSelfBuilder().setId(self);
            for (int id = 0; id < 6; id++) {
                status.addNodesBuilder().setId(id).setDraining(id == 0);
            }
            status.addGroupsBuilder()
                    .setName("directory/0")
                    .setLeader(1)
                    .addAllVoters(List.of(0, 1, 2, 3, 4))
                    .addAllUnreached(self == 1 ? unreached : List.of())
                    .addAllSilent(stalled);
            answers.put("node" + self, status.build());
        }
        return new Health(answers);
    }
}
