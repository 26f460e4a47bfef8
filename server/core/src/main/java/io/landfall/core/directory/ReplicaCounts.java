package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.directory.Catalog.Node;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// How many groups of one kind each node holds and is home to. Shards and collections are shared out separately,
/// because a shard is much more work.
final class ReplicaCounts {
    /// A group runs on the loop that its number gives, modulo the node's loops. This suits one, two and four.
    static final int USUAL_LOOPS = 4;

    private final int[] held;
    private final int[] homes;
    private final int[] machineOf;
    private final int[] homesOnMachine;
    private final int[] homesOnLoop;
    private final Map<Integer, int[]> onLoopByCell = new HashMap<>();

    ReplicaCounts(List<Node> nodes, List<Group> groups) {
        held = new int[nodes.size()];
        homes = new int[nodes.size()];
        machineOf = new int[nodes.size()];
        homesOnMachine = new int[nodes.size()];
        homesOnLoop = new int[nodes.size() * USUAL_LOOPS];
        Map<String, Integer> firstOnMachine = new HashMap<>();
        nodes.forEach(node -> machineOf[node.id()] = firstOnMachine.computeIfAbsent(node.machine(), _ -> node.id()));
        groups.forEach(this::add);
    }

    void add(Group group) {
        count(group, 1);
    }

    void remove(Group group) {
        count(group, -1);
    }

    int held(Node node) {
        return held[node.id()];
    }

    int homes(Node node) {
        return homes[node.id()];
    }

    /// Those of the node's homes that run on the same loop as the group would.
    int homesOnLoopOf(int group, Node node) {
        return homesOnLoop[node.id() * USUAL_LOOPS + group % USUAL_LOOPS];
    }

    int homesOnMachineOf(Node node) {
        return homesOnMachine[machineOf[node.id()]];
    }

    int inCell(int cell) {
        return Arrays.stream(onLoop(cell)).sum();
    }

    /// Those of the cell's groups that run on the same loop as that group would.
    int inCellOnLoopOf(int group, int cell) {
        return onLoop(cell)[group % USUAL_LOOPS];
    }

    private int[] onLoop(int cell) {
        return onLoopByCell.computeIfAbsent(cell, _ -> new int[USUAL_LOOPS]);
    }

    private void count(Group group, int change) {
        onLoop(group.cell())[group.id() % USUAL_LOOPS] += change;
        for (int member : group.members()) {
            held[member] += change;
        }
        homes[group.home()] += change;
        homesOnLoop[group.home() * USUAL_LOOPS + group.id() % USUAL_LOOPS] += change;
        homesOnMachine[machineOf[group.home()]] += change;
    }
}
