package io.landfall.core.model;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/// Finds the last block of a convoy that counts, for a recovery and for an import alike.
///
/// Invariant: all who find an end find the same. Once every group has reported without one, no share and no end of
/// the convoy's leader can commit any more, so all see the same blocks. A higher mark only skips whole ones.
public final class ConvoyEnd {
    private ConvoyEnd() {}

    /// Empty while no group has reported an end, and some have not reported.
    ///
    /// @param reports at most one of each group
    public static OptionalLong of(Roster roster, Collection<? extends ConvoyReport> reports) {
        for (ConvoyReport report : reports) {
            if (report instanceof ConvoyReport.Ended ended) {
                return OptionalLong.of(ended.end());
            }
        }
        Set<Integer> reported = reports.stream().map(ConvoyReport::group).collect(Collectors.toSet());
        return reported.containsAll(roster.groups()) ? OptionalLong.of(longestRun(reports)) : OptionalLong.empty();
    }

    /// The highest mark, and then each next block that as many groups hold as it counts. An end counts as a mark.
    public static long longestRun(Collection<? extends ConvoyReport> reports) {
        long end = 0;
        Map<Long, Integer> lacking = new HashMap<>();
        for (ConvoyReport report : reports) {
            if (report instanceof ConvoyReport.Ended ended) {
                end = Math.max(end, ended.end());
            } else if (report instanceof ConvoyReport.Holding holding) {
                end = Math.max(end, holding.mark());
                for (BlockHeader block : holding.held()) {
                    lacking.put(block.number(), lacking.getOrDefault(block.number(), block.groups()) - 1);
                }
            }
        }
        while (lacking.getOrDefault(end + 1, 1) == 0) {
            end++;
        }
        return end;
    }
}
