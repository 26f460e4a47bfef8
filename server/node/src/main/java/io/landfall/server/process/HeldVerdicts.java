package io.landfall.server.process;

import io.landfall.core.model.ConvoyEnd;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.server.process.StagedVerdicts.Verdict;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Decides which of the blocks that one cluster's exported copies hold will land, from what all of them know.
///
/// A copy that lags cannot refute a block, and may have an end that never committed. So the blocks beyond the run
/// of whole ones are left out only if a complete copy has the end, or all are complete. Otherwise they are in doubt.
public final class HeldVerdicts {
    private record Copy(UnderWay.Group end, List<UnderWay> facts) {}

    /// @param landsThrough every block through this one counts
    /// @param isCertain whether no later one does
    private record End(long landsThrough, boolean isCertain) {}

    private final Predicate<UnderWay.Group> isComplete;

    /// The most up to date, by group. Two that are level differ only in their marks.
    private final Map<Integer, Copy> best = new HashMap<>();

    /// Any copy's mark or end is true of the blocks through it, even if the entry that had it never committed.
    private final Map<ConvoyId, Long> marks = new HashMap<>();

    private final Map<ConvoyId, End> ends = new HashMap<>();

    /// @param files the facts of each
    /// @param isComplete whether a copy that ends there is known to have every committed entry
    public HeldVerdicts(List<List<UnderWay>> files, Predicate<UnderWay.Group> isComplete) {
        this.isComplete = isComplete;
        var later = BinaryOperator.maxBy(Comparator.comparing(Copy::end, StagedVerdicts.BY_LOG_END));
        for (List<UnderWay> facts : files) {
            for (UnderWay fact : facts) {
                if (fact instanceof UnderWay.Group end) {
                    best.merge(end.group(), new Copy(end, facts), later);
                } else if (fact instanceof UnderWay.Convoy record) {
                    marks.merge(record.roster().id(), markOf(record.report()), Math::max);
                }
            }
        }
    }

    private static long markOf(ConvoyReport report) {
        return switch (report) {
            case ConvoyReport.Ended ended -> ended.end();
            case ConvoyReport.Holding holding -> holding.mark();
            case ConvoyReport.Unknown _ -> 0;
        };
    }

    /// @param facts of the file that has the block
    public Verdict of(HeldBlock held, List<UnderWay> facts) {
        Roster roster = rosterOf(held, facts);
        End end = ends.computeIfAbsent(roster.id(), _ -> endOf(roster));
        if (held.block() <= end.landsThrough) {
            return Verdict.LANDS;
        }
        return end.isCertain ? Verdict.LEFT_OUT : Verdict.IN_DOUBT;
    }

    /// Whether no copy of its group is more up to date than that file's.
    public boolean isInABestCopy(HeldBlock held, List<UnderWay> facts) {
        return best.get(held.group()) instanceof Copy copy && facts.contains(copy.end);
    }

    /// Whether no copy of its group is more up to date.
    public boolean isBest(UnderWay.Group end) {
        return best.get(end.group()) instanceof Copy copy && copy.end.equals(end);
    }

    /// What the operator calls the block's convoy.
    public static String nameOfConvoy(HeldBlock held, List<UnderWay> facts) {
        return "convoy-" + rosterOf(held, facts).id();
    }

    /// Only the last convoy that a group has joined can have shares held there.
    public static Roster rosterOf(HeldBlock held, List<UnderWay> facts) {
        return recordsOf(held.group(), facts).toList().getLast().roster();
    }

    private End endOf(Roster roster) {
        long mark = marks.getOrDefault(roster.id(), 0L);
        List<ConvoyReport> reports = new ArrayList<>(List.of(new ConvoyReport.Ended(-1, mark)));
        boolean areAllComplete = true;
        for (int group : roster.groups()) {
            Copy copy = best.get(group);
            boolean isWhole = copy != null && isComplete.test(copy.end);
            ConvoyReport report = recordsOf(group, copy == null ? List.of() : copy.facts)
                    .filter(record -> record.roster().id().equals(roster.id()))
                    .map(UnderWay.Convoy::report)
                    .findAny()
                    .orElse(new ConvoyReport.Unknown(group));
            if (isWhole && report instanceof ConvoyReport.Ended) {
                return new End(mark, true);
            }
            reports.add(report);
            areAllComplete &= isWhole;
        }
        return new End(ConvoyEnd.longestRun(reports, Set.of()), areAllComplete);
    }

    private static Stream<UnderWay.Convoy> recordsOf(int group, List<UnderWay> facts) {
        return facts.stream()
                .filter(UnderWay.Convoy.class::isInstance)
                .map(UnderWay.Convoy.class::cast)
                .filter(record -> record.group() == group);
    }
}
