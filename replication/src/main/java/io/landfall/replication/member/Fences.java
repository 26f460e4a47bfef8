package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/// Whose messages a group no longer takes. Every part only ever grows, so two members' fences merge in any order.
///
/// @param runs the highest known [NodeRun] of each node. Messages from its lower runs are dropped.
/// @param leftBehind for each node that the group went on without, the term from which it did. A member whose own
/// term is below that may hold entries that the group has since replaced.
/// @param changedDisk the nodes that have been seen to run on more than one disk
record Fences(Map<Integer, Long> runs, Map<Integer, Integer> leftBehind, Set<Integer> changedDisk) {
    static final Fences NONE = new Fences(Map.of(), Map.of(), Set.of());

    long runOf(int node) {
        return runs.getOrDefault(node, NodeRun.NONE);
    }

    /// The lowest term in which the node's member may take part.
    int firstTermOf(int node) {
        return leftBehind.getOrDefault(node, 0);
    }

    Fences withRun(int node, long run) {
        return merge(new Fences(Map.of(node, run), Map.of(), Set.of()));
    }

    Fences leavingBehind(int node, int fromTerm) {
        return merge(new Fences(Map.of(), Map.of(node, fromTerm), Set.of()));
    }

    Fences merge(Fences other) {
        Fences merged = new Fences(new TreeMap<>(runs), new TreeMap<>(leftBehind), new TreeSet<>(changedDisk));
        merged.changedDisk.addAll(other.changedDisk);
        other.runs.keySet().stream()
                .filter(node ->
                        runs.containsKey(node) && NodeRun.diskOf(runOf(node)) != NodeRun.diskOf(other.runOf(node)))
                .forEach(merged.changedDisk::add);
        other.runs.forEach((node, run) -> merged.runs.merge(node, run, Math::max));
        other.leftBehind.forEach((node, term) -> merged.leftBehind.merge(node, term, Math::max));
        return merged;
    }

    void write(ByteBuf out) {
        Wire.writeInt(out, runs.size());
        runs.forEach((node, run) -> Wire.writeInt(out.writeLong(run), node));
        Wire.writeInt(out, leftBehind.size());
        leftBehind.forEach((node, term) -> Wire.writeInt(out.writeInt(term), node));
        Wire.writeNodes(out, List.copyOf(changedDisk));
    }

    static Fences read(ByteBuf in) {
        Fences fences = new Fences(new TreeMap<>(), new TreeMap<>(), new TreeSet<>());
        for (int left = Wire.readCount(in); left > 0; left--) {
            long run = in.readLong();
            fences.runs.put(Wire.readInt(in), run);
        }
        for (int left = Wire.readCount(in); left > 0; left--) {
            int term = in.readInt();
            fences.leftBehind.put(Wire.readInt(in), term);
        }
        fences.changedDisk.addAll(Wire.readNodes(in));
        return fences;
    }
}
