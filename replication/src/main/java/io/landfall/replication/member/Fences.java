package io.landfall.replication.member;

import io.landfall.replication.Groups;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/// Whose messages a group no longer takes. Every part only ever grows, so two members' fences merge in any order.
///
/// @param runs the highest known [NodeRun] of each node. Messages from its lower runs are dropped.
/// @param changedDisk the nodes that have been seen to run on more than one disk
/// @param leftBehind for each time that the group went on without a member, an ID and that member's node
record Fences(Map<Integer, Long> runs, Set<Integer> changedDisk, Map<Long, Integer> leftBehind) {
    static final Fences NONE = new Fences(Map.of(), Set.of(), Map.of());

    /// The runs that a birth names are confirmed by it, so every member knows them from the start.
    static Fences of(Groups.Birth birth) {
        Fences fences = NONE;
        for (int founder : birth.founders()) {
            fences = birth.runOf(founder) == NodeRun.NONE ? fences : fences.withRun(founder, birth.runOf(founder));
        }
        return fences;
    }

    long runOf(int node) {
        return runs.getOrDefault(node, NodeRun.NONE);
    }

    boolean admits(int node, long run) {
        return NodeRun.isOrFollows(run, runOf(node));
    }

    int timesLeftBehind(int node) {
        return leftBehind.isEmpty()
                ? 0
                : (int) leftBehind.values().stream()
                        .filter(other -> other == node)
                        .count();
    }

    /// The term of the log that the group last went on from without the node, which is the upper half of the ID.
    int termWhenLeftBehind(int node) {
        return leftBehind.entrySet().stream()
                .filter(order -> order.getValue() == node)
                .mapToInt(order -> (int) (order.getKey() >>> Integer.SIZE))
                .max()
                .orElse(0);
    }

    /// The same for two members only if they agree on who was left behind, and 0 if nobody was.
    long digestOfLeftBehind() {
        long digest = 0;
        for (long id : leftBehind.keySet()) {
            digest ^= id;
        }
        return digest;
    }

    Fences withRun(int node, long run) {
        return merge(new Fences(Map.of(node, run), Set.of(), Map.of()));
    }

    /// @param id not negative
    Fences leavingBehind(int node, long id) {
        return merge(new Fences(Map.of(), Set.of(), Map.of(id, node)));
    }

    Fences merge(Fences other) {
        Fences merged = new Fences(new TreeMap<>(runs), new TreeSet<>(changedDisk), new TreeMap<>(leftBehind));
        other.runs.forEach((node, run) -> {
            if (runs.containsKey(node) && NodeRun.diskOf(runOf(node)) != NodeRun.diskOf(run)) {
                merged.changedDisk.add(node);
            }
            merged.runs.merge(node, run, Math::max);
        });
        merged.changedDisk.addAll(other.changedDisk);
        merged.leftBehind.putAll(other.leftBehind);
        return merged;
    }

    void write(ByteBuf out) {
        Wire.writeInt(out, runs.size());
        runs.forEach((node, run) -> Wire.writeInt(out.writeLong(run), node));
        Wire.writeNodes(out, List.copyOf(changedDisk));
        Wire.writeInt(out, leftBehind.size());
        leftBehind.forEach((id, node) -> {
            Wire.writeLong(out, id);
            Wire.writeInt(out, node);
        });
    }

    static Fences read(ByteBuf in) {
        Fences fences = new Fences(new TreeMap<>(), new TreeSet<>(), new TreeMap<>());
        for (int left = Wire.readCount(in); left > 0; left--) {
            long run = in.readLong();
            fences.runs.put(Wire.readInt(in), run);
        }
        fences.changedDisk.addAll(Wire.readNodes(in));
        for (int left = Wire.readCount(in); left > 0; left--) {
            fences.leftBehind.put(Wire.readLong(in), Wire.readInt(in));
        }
        return fences;
    }
}
