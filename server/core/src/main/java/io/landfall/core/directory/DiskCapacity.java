package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.model.DiskLevel;
import io.landfall.core.model.DiskReport;
import io.landfall.core.model.FullDisks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/// Each group's bytes and each node's room, as reported in this term. None of it is logged.
///
/// A node that reports no disk, as before an upgrade is finalized, is taken to have room for anything.
final class DiskCapacity {
    /// A copy needs as much again, for the merge that rewrites it.
    private static final int ROOM_PER_BYTE = 2;

    /// Room that is kept for a copy.
    private record Claim(long disk, long bytes) {}

    private final Map<Integer, DiskReport> byNode = new HashMap<>();
    private final Map<Integer, Long> groupBytes = new HashMap<>();
    private final Map<Integer, Map<Integer, Claim>> claimsByNode = new HashMap<>();
    private final Map<Long, Long> claimedByDisk = new HashMap<>();

    /// Of the nodes that are not roomy. For one that has yet to report in this term, it is what others were told.
    private final SortedMap<Integer, DiskLevel> levels = new TreeMap<>();

    /// Returns whether the node has news of a copy that does not fit.
    ///
    /// @param isOnItsWay whether that group has yet to arrive there. Only a report from after that counts its bytes
    boolean reported(int node, DiskReport report, IntPredicate isOnItsWay) {
        DiskReport before = byNode.put(node, report);
        report.led().forEach(size -> groupBytes.put(size.group(), size.bytes()));
        levels.compute(node, (_, _) -> report.level() == DiskLevel.ROOMY ? null : report.level());
        for (int other : report.known().nearlyFull()) {
            if (!byNode.containsKey(other)) {
                levels.putIfAbsent(
                        other, report.known().full().contains(other) ? DiskLevel.FULL : DiskLevel.NEARLY_FULL);
            }
        }
        Map<Integer, Claim> claims = claimsByNode.getOrDefault(node, Map.of());
        for (int group : List.copyOf(claims.keySet())) {
            if (!isOnItsWay.test(group) && claims.remove(group) instanceof Claim claim) {
                claimedByDisk.merge(claim.disk, -claim.bytes, Long::sum);
            }
        }
        return report.unfit().size() > (before == null ? 0 : before.unfit().size());
    }

    long bytesOf(int group) {
        return groupBytes.getOrDefault(group, 0L);
    }

    boolean isKnown(Node node) {
        return byNode.containsKey(node.id());
    }

    boolean isNearlyFull(Node node) {
        return levels.containsKey(node.id());
    }

    /// Only for a node that [#isKnown].
    long capacityOf(Node node) {
        return byNode.get(node.id()) instanceof DiskReport report ? Math.max(1, report.capacityBytes()) : 1;
    }

    /// How many bytes of groups these nodes hold, if each group is on five of them.
    long capacityOf(List<Node> nodes) {
        long[] ascending = nodes.stream().mapToLong(this::capacityOf).sorted().toArray();
        long sum = 0;
        long least = Long.MAX_VALUE;
        for (int i = 0; i < ascending.length; i++) {
            sum += ascending[i];
            // The larger nodes hold each group once at most, so these must hold its other members.
            int members = FailureDomains.MEMBERS - (ascending.length - 1 - i);
            least = members > 0 ? Math.min(least, sum / members) : least;
        }
        return Math.max(1, least);
    }

    /// The groups for whose copies the node has said that it lacks room.
    List<Integer> unfitOn(Node node) {
        return byNode.get(node.id()) instanceof DiskReport report ? report.unfit() : List.of();
    }

    /// Whether a copy may start now, beside those that are under way to the same disk.
    boolean fits(int group, Node node) {
        return !(byNode.get(node.id()) instanceof DiskReport report)
                || fits(group, node, report, claimedByDisk.getOrDefault(report.disk(), 0L));
    }

    /// Whether it would fit if no other copy were under way.
    boolean fitsAlone(int group, Node node) {
        return !(byNode.get(node.id()) instanceof DiskReport report) || fits(group, node, report, 0);
    }

    private boolean fits(int group, Node node, DiskReport report, long claimedBytes) {
        return !isNearlyFull(node)
                && ROOM_PER_BYTE * (claimedBytes + bytesOf(group)) <= report.roomBytes()
                && !report.unfit().contains(group);
    }

    /// A group of up to this size fits alone on any node.
    long bytesThatFitAnywhere() {
        return byNode.values().stream()
                .mapToLong(report -> report.level() == DiskLevel.ROOMY ? report.roomBytes() / ROOM_PER_BYTE : -1)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /// Keeps room for a group that is on its way to the node. Harmless to repeat.
    void claim(int group, int node) {
        if (byNode.get(node) instanceof DiskReport report) {
            Claim claim = new Claim(report.disk(), bytesOf(group));
            if (claimsByNode.computeIfAbsent(node, _ -> new HashMap<>()).put(group, claim) instanceof Claim old) {
                claimedByDisk.merge(old.disk, -old.bytes, Long::sum);
            }
            claimedByDisk.merge(claim.disk, claim.bytes, Long::sum);
        }
    }

    /// How many of these nodes keep their data on the same file system as that one.
    int sharers(int node, List<Node> nodes, Predicate<Node> isRunning) {
        if (!(byNode.get(node) instanceof DiskReport own)) {
            return 1;
        }
        return Math.max(1, (int) nodes.stream()
                .filter(other -> byNode.get(other.id()) instanceof DiskReport report && report.disk() == own.disk())
                .filter(isRunning)
                .count());
    }

    FullDisks fullDisks(List<Node> nodes, Predicate<Node> isSilent) {
        List<Integer> nearlyFull = levels.keySet().stream()
                .filter(id -> id < nodes.size() && !nodes.get(id).retired())
                .toList();
        if (nearlyFull.isEmpty()) {
            return FullDisks.NONE;
        }
        return new FullDisks(
                nearlyFull,
                nearlyFull.stream()
                        .filter(id -> levels.get(id) == DiskLevel.FULL)
                        .toList(),
                nodes.stream()
                        .filter(node -> !node.retired() && isSilent.test(node))
                        .map(Node::id)
                        .toList());
    }
}
