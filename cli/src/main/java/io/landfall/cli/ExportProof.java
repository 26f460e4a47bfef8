package io.landfall.cli;

import static io.landfall.server.process.StagedVerdicts.BY_LOG_END;

import io.landfall.server.process.UnderWay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/// Which of one cluster's exported copies are known to hold all that was confirmed.
///
/// A copy that lags looks like one that had no more work, so the proof is Raft's: a log that a majority of its voters
/// would elect has every committed entry. That holds only for logs that have all they acknowledged, and a log whose
/// end has vanished looks whole unless its node's note is there. So the majority must have notes. Failing that it
/// takes every voter's log, and then a write is missing only if a majority of the disks have each lost it. The
/// operator must rule that out.
final class ExportProof {
    private static final int DIRECTORY = 0;
    private static final BinaryOperator<UnderWay.Restore> LATER = BinaryOperator.maxBy(
            Comparator.comparingInt(UnderWay.Restore::version).thenComparing(UnderWay.Restore::unfinished));

    /// By group.
    private final Map<Integer, List<UnderWay.Log>> logs = new HashMap<>();

    private UnderWay.Restore restore = new UnderWay.Restore(0, false);

    /// Takes in what any file says.
    void consider(List<UnderWay> facts) {
        for (UnderWay fact : facts) {
            if (fact instanceof UnderWay.Log log) {
                logs.computeIfAbsent(log.end().group(), _ -> new ArrayList<>()).add(log);
            } else if (fact instanceof UnderWay.Restore other) {
                restore = LATER.apply(restore, other);
            }
        }
    }

    boolean wasBeingRestored() {
        return restore.unfinished();
    }

    boolean covers(UnderWay.Group copy) {
        return electableEnd(copy.group())
                .filter(end -> BY_LOG_END.compare(copy, end) >= 0)
                .isPresent();
    }

    boolean coversTheCatalog() {
        return electableEnd(DIRECTORY).isPresent();
    }

    /// Whether some group's proof rests on all its voters' logs, for want of notes.
    boolean trustsUnnotedLogs() {
        return logs.keySet().stream()
                .flatMap(group -> best(group).stream())
                .anyMatch(best -> hasEveryVoter(best) && !hasNotedMajority(best));
    }

    private Optional<UnderWay.Group> electableEnd(int group) {
        return best(group)
                .filter(best -> hasNotedMajority(best) || hasEveryVoter(best))
                .map(UnderWay.Log::end);
    }

    private Optional<UnderWay.Log> best(int group) {
        return logs.getOrDefault(group, List.of()).stream().max(Comparator.comparing(UnderWay.Log::end, BY_LOG_END));
    }

    private boolean hasNotedMajority(UnderWay.Log best) {
        return 2 * votersWithLogs(best, UnderWay.Log::noted) > best.voters().size();
    }

    private boolean hasEveryVoter(UnderWay.Log best) {
        return !best.voters().isEmpty()
                && votersWithLogs(best, _ -> true) == best.voters().size();
    }

    private long votersWithLogs(UnderWay.Log best, Predicate<UnderWay.Log> counts) {
        return logs.getOrDefault(best.end().group(), List.of()).stream()
                .filter(counts)
                .map(UnderWay.Log::node)
                .distinct()
                .filter(best.voters()::contains)
                .count();
    }
}
