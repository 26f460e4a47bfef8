package io.landfall.core.model;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;

/// Finds the last block of a convoy that counts, for a recovery and for an import alike.
///
/// Invariant: all who find an end find the same. Once every group has reported without one, no share and no end of
/// the convoy's leader can commit any more, so all see the same blocks. A higher mark only skips whole ones.
///
/// Groups that the operator has given up are left out, but only once every other has logged that it does without
/// them. Until then one may still take an end that only those know of, or one that counted their shares as lacking.
public final class ConvoyEnd {
    /// A block that lacks a share of another group is taken for whole with a chance of 2 to the power of this less 64.
    public static final int MOST_GIVEN_UP = 16;

    /// The shares of a block that nobody has reported.
    private record Lacking(int groups, long digest) {}

    private ConvoyEnd() {}

    /// Empty while no group has reported an end, and some have not reported.
    ///
    /// @param reports at most one of each group
    /// @param without the groups of the roster that are given up
    public static OptionalLong of(Roster roster, Collection<? extends ConvoyReport> reports, Set<Integer> without) {
        Set<Integer> covered = new HashSet<>(without);
        for (ConvoyReport report : reports) {
            if (report instanceof ConvoyReport.Ended ended && !without.contains(report.group())) {
                return OptionalLong.of(ended.end());
            }
            if (!(report instanceof ConvoyReport.Holding holding)
                    || holding.without().equals(without)) {
                covered.add(report.group());
            }
        }
        return covered.containsAll(roster.groups())
                ? OptionalLong.of(longestRun(reports, without))
                : OptionalLong.empty();
    }

    /// The highest mark, and then each next block that lacks no share, or only those of groups that are given up. An
    /// end counts as a mark.
    public static long longestRun(Collection<? extends ConvoyReport> reports, Set<Integer> without) {
        long end = 0;
        NavigableMap<Long, Lacking> blocks = new TreeMap<>();
        for (ConvoyReport report : reports) {
            if (without.contains(report.group())) {
                continue;
            }
            if (report instanceof ConvoyReport.Ended ended) {
                end = Math.max(end, ended.end());
            } else if (report instanceof ConvoyReport.Holding holding) {
                end = Math.max(end, holding.mark());
                for (BlockHeader block : holding.held()) {
                    Lacking before = blocks.getOrDefault(block.number(), new Lacking(block.groups(), block.digest()));
                    long digest = before.digest ^ BlockHeader.digestOf(report.group());
                    blocks.put(block.number(), new Lacking(before.groups - 1, digest));
                }
            }
        }
        if (without.size() > 1) {
            // A block that nobody here holds may have had only such groups, so only one that is held can end the run.
            return blocks.tailMap(end, false).entrySet().stream()
                    .filter(block -> !areAllAmong(block.getValue(), without))
                    .map(block -> block.getKey() - 1)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
        }
        while (blocks.get(end + 1) instanceof Lacking next && areAllAmong(next, without)) {
            end++;
        }
        return end;
    }

    /// Whether some of those groups' digests give the one that is lacking, by Gaussian elimination.
    private static boolean areAllAmong(Lacking lacking, Set<Integer> groups) {
        List<Long> basis = new ArrayList<>();
        for (int group : groups) {
            basis.add(reduce(BlockHeader.digestOf(group), basis));
        }
        return lacking.groups <= groups.size() && reduce(lacking.digest, basis) == 0;
    }

    private static long reduce(long digest, List<Long> basis) {
        long rest = digest;
        for (long vector : basis) {
            rest ^= (rest & Long.highestOneBit(vector)) == 0 ? 0 : vector;
        }
        return rest;
    }
}
