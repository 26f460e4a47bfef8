package io.landfall.cli;

import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.HeldBlock;
import io.landfall.server.process.HeldVerdicts;
import io.landfall.server.process.StagedVerdicts.Verdict;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/// Applies the [HeldVerdicts] of one cluster, and the operator's choices, to its files.
final class ExportedConvoys {
    private final List<ExportFile> files;
    private final HeldVerdicts verdicts;
    private final Function<String, Verdict> choice;

    /// @param proof which has considered all the files
    /// @param choice what the operator makes of the blocks in doubt, by the name of their convoy
    ExportedConvoys(List<ExportFile> files, ExportProof proof, Function<String, Verdict> choice) {
        this.files = files;
        this.choice = choice;
        verdicts = new HeldVerdicts(files.stream().map(ExportFile::underWay).toList(), proof::covers);
    }

    /// The file as it is once the blocks that count have been applied.
    ExportFile resolve(ExportFile file) {
        return file.landing(file.held().stream()
                .filter(held -> verdictOf(held, file) == Verdict.LANDS)
                .toList());
    }

    private Verdict verdictOf(HeldBlock held, ExportFile file) {
        Verdict verdict = verdicts.of(held, file.underWay());
        return verdict == Verdict.IN_DOUBT ? choice.apply(HeldVerdicts.nameOfConvoy(held, file.underWay())) : verdict;
    }

    /// Tells the operator of the blocks that the copies cannot settle, and returns the names of their convoys.
    Set<String> reportDoubts() {
        Set<String> names = new TreeSet<>();
        Set<String> sentences = new TreeSet<>();
        for (ExportFile file : files) {
            for (HeldBlock held : file.held()) {
                if (verdicts.isInABestCopy(held, file.underWay())
                        && verdicts.of(held, file.underWay()) == Verdict.IN_DOUBT) {
                    names.add(HeldVerdicts.nameOfConvoy(held, file.underWay()));
                    sentences.add(describe(held, file));
                }
            }
        }
        sentences.forEach(sentence -> System.err.println(Words.printable("landfall: " + sentence)));
        return names;
    }

    private String describe(HeldBlock held, ExportFile file) {
        String fate = switch (verdictOf(held, file)) {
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
        return "block %d of '%s' is only held in %s, and %s%s"
                .formatted(
                        held.block(),
                        HeldVerdicts.nameOfConvoy(held, file.underWay()),
                        place,
                        fate,
                        writes.isEmpty() ? "" : " It " + writes + ".");
    }
}
