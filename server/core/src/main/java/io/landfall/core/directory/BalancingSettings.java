package io.landfall.core.directory;

import java.time.Duration;

/// When the directory moves groups. Give every node the same: any of them may come to lead it.
///
/// @param replaceAfter how long a node is silent before others take its groups; zero for never
/// @param movesPerNode the most groups that are on their way to one node at once
/// @param leastLoad nothing is moved for its load off a node that leads fewer messages a second than this. Below
///     it there is nothing to gain, and most of a difference is chance
/// @param loops how many loops a node is taken to have
/// @param mostGroups how many groups this node's heap holds. Nodes may differ in this
public record BalancingSettings(Duration replaceAfter, int movesPerNode, double leastLoad, int loops, int mostGroups) {
    /// What a member of a small group occupies. Half of it is MicroRaft's ring of entries.
    private static final int HEAP_PER_GROUP = 32 << 10;

    /// What a node needs whatever it holds.
    private static final long HEAP_OF_A_NODE = 64 << 20;

    private static final Duration LONGEST_PERIOD = Duration.ofSeconds(5);

    public BalancingSettings(Duration replaceAfter, int movesPerNode, double leastLoad) {
        this(replaceAfter, movesPerNode, leastLoad, 1, Integer.MAX_VALUE);
    }

    public BalancingSettings withLoops(int count) {
        return new BalancingSettings(replaceAfter, movesPerNode, leastLoad, count, mostGroups);
    }

    public BalancingSettings withMostGroups(int count) {
        return new BalancingSettings(replaceAfter, movesPerNode, leastLoad, loops, count);
    }

    /// Groups may have five twelfths of the rest. The memory budget, the caches and the logs' tails take as much.
    public BalancingSettings forHeap(long heapBytes) {
        long groups = (heapBytes - HEAP_OF_A_NODE) / HEAP_PER_GROUP * 5 / 12;
        return withMostGroups(Math.clamp(groups, 0, Integer.MAX_VALUE));
    }

    /// The smallest heap that holds so many groups, as a multiple of 64 MiB.
    public static long heapMiBFor(int groups) {
        long bytes = HEAP_OF_A_NODE + Math.ceilDiv(groups * 12L, 5) * HEAP_PER_GROUP;
        return Math.ceilDiv(bytes, 64 << 20) * 64;
    }

    public static BalancingSettings defaults() {
        return new BalancingSettings(Duration.ofMinutes(10), 8, 300);
    }

    /// How often a node reports to the directory when nothing changes. The directory's patience is counted in these.
    public long periodNanos() {
        long longest = LONGEST_PERIOD.toNanos();
        return replaceAfter.isZero() ? longest : Math.min(longest, replaceAfter.toNanos() / 5);
    }
}
