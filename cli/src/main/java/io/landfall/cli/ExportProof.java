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

/// Which of one cluster's exported copies are known to hold all that was confirmed.
///
/// A copy that lags looks like one that had no more work, so the proof is Raft's: a log that a majority of its voters
/// would elect has every committed entry.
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

    private Optional<UnderWay.Group> electableEnd(int group) {
        List<UnderWay.Log> known = logs.getOrDefault(group, List.of());
        List<Integer> nodes = known.stream().map(UnderWay.Log::node).toList();
        return known.stream()
                .max(Comparator.comparing(UnderWay.Log::end, BY_LOG_END))
                .filter(best ->
                        2 * best.voters().stream().filter(nodes::contains).count()
                                > best.voters().size())
                .map(UnderWay.Log::end);
    }
}
