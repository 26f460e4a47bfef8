package io.landfall.cli;

import io.landfall.core.model.ConvoyEnd;
import io.landfall.core.model.ConvoyId;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.Roster;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.HeldBlock;
import io.landfall.server.process.StagedVerdicts;
import io.landfall.server.process.StagedVerdicts.Verdict;
import io.landfall.server.process.UnderWay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Decides which of the blocks that one cluster's exported copies hold will land, from what all of them know.
///
/// A copy that lags cannot refute a block, and may have an end that never committed. So the blocks beyond the run of
/// whole ones are left out only if a complete copy has the end, or all copies are complete. Otherwise they are in
/// doubt.
final class ExportedConvoys {
    private record Copy(UnderWay.Group end, ExportFile file) {}

    /// @param landsThrough every block through this one counts
    /// @param isCertain whether no later one does
    private record End(long landsThrough, boolean isCertain) {}

    private final ExportProof proof;
    private final Function<String, Verdict> choice;

    /// The most up to date, by group.
    private final Map<Integer, Copy> best = new TreeMap<>();

    /// Any copy's mark or end is true of the blocks through it, even if the entry that had it never committed.
    private final Map<ConvoyId, Long> marks = new HashMap<>();

    private final Map<ConvoyId, End> ends = new HashMap<>();

    /// @param proof which has considered all the files
    /// @param choice what the operator makes of the blocks in doubt, by the [#nameOf] their convoy
    ExportedConvoys(List<ExportFile> files, ExportProof proof, Function<String, Verdict> choice) {
        this.proof = proof;
        this.choice = choice;
        var later = BinaryOperator.maxBy(
                Comparator.comparing(Copy::end, StagedVerdicts.BY_LOG_END).thenComparing(copy -> copy.file.sha256()));
        for (ExportFile file : files) {
            file.facts(UnderWay.Group.class).forEach(end -> best.merge(end.group(), new Copy(end, file), later));
            file.facts(UnderWay.Convoy.class)
                    .forEach(fact -> marks.merge(fact.roster().id(), markOf(fact.report()), Math::max));
        }
    }

    private static long markOf(ConvoyReport report) {
        return switch (report) {
            case ConvoyReport.Ended ended -> ended.end();
            case ConvoyReport.Holding holding -> holding.mark();
            case ConvoyReport.Unknown _ -> 0;
        };
    }

    /// The file as it is once the blocks that count have been applied.
    ExportFile resolve(ExportFile file) {
        return file.landing(file.held().stream()
                .filter(held -> verdictOf(file, held) == Verdict.LANDS)
                .toList());
    }

    private Verdict verdictOf(ExportFile file, HeldBlock held) {
        Roster roster = holderOf(file, held.group());
        Verdict verdict = verdictOfCopies(roster, held);
        return verdict == Verdict.IN_DOUBT ? choice.apply(nameOf(roster)) : verdict;
    }

    private Verdict verdictOfCopies(Roster roster, HeldBlock held) {
        End end = ends.computeIfAbsent(roster.id(), _ -> endOf(roster));
        if (held.block() <= end.landsThrough) {
            return Verdict.LANDS;
        }
        return end.isCertain ? Verdict.LEFT_OUT : Verdict.IN_DOUBT;
    }

    /// Only the last convoy that a group has joined can have shares held there.
    private static Roster holderOf(ExportFile file, int group) {
        return file.facts(UnderWay.Convoy.class)
                .filter(fact -> fact.group() == group)
                .toList()
                .getLast()
                .roster();
    }

    private End endOf(Roster roster) {
        long mark = marks.getOrDefault(roster.id(), 0L);
        List<ConvoyReport> reports = new ArrayList<>(List.of(new ConvoyReport.Ended(-1, mark)));
        boolean areAllComplete = true;
        for (int group : roster.groups()) {
            Copy copy = best.get(group);
            boolean isComplete = copy != null && proof.covers(copy.end);
            ConvoyReport report = copy == null ? new ConvoyReport.Unknown(group) : reportOf(copy, roster);
            if (isComplete && report instanceof ConvoyReport.Ended) {
                return new End(mark, true);
            }
            reports.add(report);
            areAllComplete &= isComplete;
        }
        return new End(ConvoyEnd.longestRun(reports, Set.of()), areAllComplete);
    }

    private static ConvoyReport reportOf(Copy copy, Roster roster) {
        return copy.file
                .facts(UnderWay.Convoy.class)
                .filter(fact ->
                        fact.group() == copy.end.group() && fact.roster().id().equals(roster.id()))
                .map(UnderWay.Convoy::report)
                .findAny()
                .orElse(new ConvoyReport.Unknown(copy.end.group()));
    }

    /// Tells the operator of the blocks that the copies cannot settle, and returns the names of their convoys.
    Set<String> reportDoubts() {
        Set<String> names = new TreeSet<>();
        best.forEach((group, copy) -> {
            for (HeldBlock held : copy.file.held()) {
                Roster roster = holderOf(copy.file, held.group());
                if (held.group() == group && verdictOfCopies(roster, held) == Verdict.IN_DOUBT) {
                    names.add(nameOf(roster));
                    System.err.println(Words.printable("landfall: " + describe(copy.file, roster, held)));
                }
            }
        });
        return names;
    }

    private String describe(ExportFile file, Roster roster, HeldBlock held) {
        String fate = switch (choice.apply(nameOf(roster))) {
            case LANDS -> "is included.";
            case LEFT_OUT -> "is left out.";
            case IN_DOUBT -> "is in doubt: it may have been confirmed, but these copies do not show it whole.";
        };
        String place = file.isLedger()
                ? "shard " + held.group() + " of the ledger"
                : file.origin().collection();
        Map<String, String> writers = new HashMap<>();
        held.keys().stream().map(ExportedKey::entry).forEach(key -> writers.put(key.getKey(), key.getTransaction()));
        String writes = held.written().stream()
                .map(key ->
                        writers.containsKey(key) ? "puts " + key + " for '" + writers.get(key) + "'" : "deletes " + key)
                .collect(Collectors.joining(", "));
        return "block " + held.block() + " of '" + nameOf(roster) + "' is only held in " + place + ", and " + fate
                + (writes.isEmpty() ? "" : " It " + writes + ".");
    }

    private static String nameOf(Roster roster) {
        return "convoy-" + roster.id();
    }
}
