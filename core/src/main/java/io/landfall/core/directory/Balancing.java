package io.landfall.core.directory;

import java.time.Duration;

/// When the directory moves groups. Give every node the same: any of them may come to lead it.
///
/// @param replaceAfter how long a node is silent before others take its groups; zero for never
/// @param movesPerNode the most groups that are on their way to one node at once
/// @param leastLoad nothing is moved for its load off a node that leads fewer messages a second than this. Below
///     it there is nothing to gain, and most of a difference is chance
/// @param loops how many loops a node is taken to have
public record Balancing(Duration replaceAfter, int movesPerNode, double leastLoad, int loops) {
    private static final Duration LONGEST_PERIOD = Duration.ofSeconds(5);

    public Balancing(Duration replaceAfter, int movesPerNode, double leastLoad) {
        this(replaceAfter, movesPerNode, leastLoad, 1);
    }

    public Balancing withLoops(int count) {
        return new Balancing(replaceAfter, movesPerNode, leastLoad, count);
    }

    public static Balancing defaults() {
        return new Balancing(Duration.ofMinutes(10), 8, 300);
    }

    /// How often a node reports to the directory when nothing changes. The directory's patience is counted in these.
    public long periodNanos() {
        long longest = LONGEST_PERIOD.toNanos();
        return replaceAfter.isZero() ? longest : Math.min(longest, replaceAfter.toNanos() / 5);
    }
}
