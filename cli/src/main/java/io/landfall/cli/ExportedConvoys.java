package io.landfall.cli;

import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.HeldBlock;
import io.landfall.server.process.HeldVerdicts;
import io.landfall.server.process.HeldWitnesses;
import io.landfall.server.process.StagedVerdicts.Verdict;
import io.landfall.server.process.UnderWay;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Applies the [HeldVerdicts] of one cluster to its files, then what [HeldWitnesses] make of the rest, and last the
/// operator's choices.
final class ExportedConvoys {
    private record Place(Path file, int group, long block) {
        Place(HeldBlock held, ExportFile file) {
            this(file.path(), held.group(), held.block());
        }
    }

    private final List<ExportFile> files;
    private final HeldVerdicts verdicts;
    private final Map<Place, Verdict> witnessed = new HashMap<>();
    private final ExportedDrops drops;
    private final Function<String, Verdict> choice;

    /// @param proof which has considered all the files
    /// @param choice what the operator makes of the blocks in doubt, by the name of their convoy
    ExportedConvoys(List<ExportFile> files, ExportProof proof, Function<String, Verdict> choice) throws IOException {
        this.files = files;
        this.choice = choice;
        drops = new ExportedDrops(files);
        verdicts = new HeldVerdicts(files.stream().map(ExportFile::underWay).toList(), proof::covers);
        List<HeldBlock> doubted = files.stream().flatMap(this::inDoubt).toList();
        int shards = files.stream()
                .flatMap(file -> file.facts(UnderWay.Directory.class))
                .mapToInt(directory -> directory.catalog().getLedgerShards())
                .max()
                .orElse(0);
        if (!doubted.isEmpty() && shards > 0) {
            HeldWitnesses witnesses = new HeldWitnesses(shards, doubted);
            hearTheBestCopies(witnesses, proof);
            files.forEach(file -> judge(file, witnesses));
        }
    }

    private void hearTheBestCopies(HeldWitnesses witnesses, ExportProof proof) throws IOException {
        Set<Integer> heard = new HashSet<>();
        for (ExportFile file : files) {
            ExportFile certain = landing(file, this::verdictOfCopies);
            Set<Integer> own = new HashSet<>();
            for (UnderWay.Group end : file.facts(UnderWay.Group.class).toList()) {
                if (verdicts.isBest(end) && heard.add(end.group())) {
                    own.add(end.group());
                    boolean isComplete = proof.covers(end)
                            && !isDropped(end.group())
                            && inDoubt(file).noneMatch(held -> held.group() == end.group());
                    witnesses.addCopy(end.group(), certain.underWay(), isComplete);
                }
            }
            if (!own.isEmpty()) {
                certain.readAgain(_ -> {}, (page, group) -> {
                    if (own.contains(group)) {
                        witnesses.addPage(page, group);
                    }
                });
            }
        }
    }

    private void judge(ExportFile file, HeldWitnesses witnesses) {
        for (List<HeldBlock> run :
                inDoubt(file).collect(Collectors.groupingBy(HeldBlock::group)).values()) {
            List<Verdict> found = witnesses.of(run, HeldVerdicts.rosterOf(run.getFirst(), file.underWay()));
            for (int at = 0; at < run.size(); at++) {
                witnessed.put(new Place(run.get(at), file), found.get(at));
            }
        }
    }

    /// The file as it is once the blocks that count have been applied.
    ExportFile resolve(ExportFile file) {
        return landing(file, this::verdictOf);
    }

    private static ExportFile landing(ExportFile file, BiFunction<HeldBlock, ExportFile, Verdict> judge) {
        return file.landing(file.held().stream()
                .filter(held -> judge.apply(held, file) == Verdict.LANDS)
                .toList());
    }

    private Verdict verdictOf(HeldBlock held, ExportFile file) {
        Verdict verdict = verdictOfCopies(held, file);
        return verdict == Verdict.IN_DOUBT ? choice.apply(HeldVerdicts.nameOfConvoy(held, file.underWay())) : verdict;
    }

    private Verdict verdictOfCopies(HeldBlock held, ExportFile file) {
        return witnessed.getOrDefault(new Place(held, file), verdicts.of(held, file.underWay()));
    }

    /// Only those that could be loaded.
    private Stream<HeldBlock> inDoubt(ExportFile file) {
        return file.held().stream()
                .filter(held -> verdicts.isInABestCopy(held, file.underWay())
                        && !isDropped(held.group())
                        && verdictOfCopies(held, file) == Verdict.IN_DOUBT);
    }

    private boolean isDropped(int group) {
        return drops.byGroup().containsKey(group);
    }

    /// Tells the operator of the blocks that the copies cannot settle, and returns the names of their convoys.
    Set<String> reportDoubts() {
        Set<String> names = new TreeSet<>();
        Set<String> sentences = new TreeSet<>();
        for (ExportFile file : files) {
            inDoubt(file).forEach(held -> {
                names.add(HeldVerdicts.nameOfConvoy(held, file.underWay()));
                sentences.add(describe(held, file));
            });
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
