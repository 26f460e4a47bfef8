package io.landfall.cli;

import com.google.protobuf.util.Durations;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.ImportedGroups;
import io.landfall.server.process.StagedVerdicts.Verdict;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/// Tells the operator what a cluster's exports lack, and stops the import unless that has been accepted.
final class ImportGaps implements ImportedGroups.Gaps {
    private final DoubtOptions doubts;
    private final ExportedCatalog catalog;
    /// A lost shard may leave millions in doubt, so only the first is kept, and those that the operator has named.
    private final Set<String> inDoubt = new HashSet<>();

    private boolean lacksAnything;

    ImportGaps(DoubtOptions doubts, ExportedCatalog catalog) {
        this.doubts = doubts;
        this.catalog = catalog;
    }

    /// @param sentence from [UnprovenCopies]
    void mayLack(String sentence) {
        lacksAnything = true;
        say(sentence);
    }

    void lacksCollection(int group) {
        lacksAnything = true;
        say("no file has the collection " + catalog.nameOf(group) + ", so its keys are missing.");
    }

    void lacksShard(int shard) {
        lacksAnything = true;
        say("no file has shard " + shard + " of the ledger, so its outcomes and partials are missing.");
    }

    void dropsExpiry(int group, ExportedKey hold) {
        lacksAnything = true;
        String adds = hold.expiry().getOnExpiryList().stream()
                .map(add -> add.getDelta() + " to " + add.getCollection() + "/" + add.getKey())
                .collect(Collectors.joining(", "));
        say(catalog.nameOf(group) + "/" + hold.entry().getKey() + " would add " + adds + " in "
                + Durations.toString(hold.expiry().getTtl())
                + ", but may have been given back already. It is loaded without its expiry.");
    }

    @Override
    public void lacksParts(String id, List<Integer> collections, boolean isPartial, boolean isRepaired) {
        lacksAnything = true;
        String fate = isRepaired
                ? "Its repair has landed, so it is a closed partial: write what is missing under a new name."
                : isPartial ? "It becomes an open partial." : "It becomes lost, as UNDONE.";
        String gap = collections.isEmpty() ? "its list of parts is missing" : "is missing from " + names(collections);
        say("'" + id + "' has landed, but " + gap + ". " + fate);
    }

    @Override
    public void lacksOutcome(String id) {
        lacksAnything = true;
        say("'" + id + "' may have been confirmed, but its outcome is missing. It becomes lost, as UNDONE.");
    }

    @Override
    public void lacksNames(int collection) {
        lacksAnything = true;
        say("the ledger may lack outcomes, and " + catalog.nameOf(collection)
                + " has pruned changes. Names that are missing from both can land again.");
    }

    @Override
    public boolean hasLanded(String id, List<Integer> collections) {
        Verdict choice = choiceFor(id);
        String fate = switch (choice) {
            case LANDS -> "counts as landed there.";
            case LEFT_OUT -> "counts as missing there.";
            case IN_DOUBT -> "is in doubt: no copy says any more whether it landed there.";
        };
        say("'" + id + "' has ended in " + names(collections) + ", and " + fate);
        return choice == Verdict.LANDS;
    }

    private Verdict choiceFor(String id) {
        if (inDoubt.isEmpty() || doubts.exceptions.contains(id)) {
            inDoubt.add(id);
        }
        return doubts.choice(id);
    }

    @Override
    public boolean isWhole(String id, List<Integer> collections) {
        Verdict choice = choiceFor(id);
        String fate = switch (choice) {
            case LANDS -> "counts as committed.";
            case LEFT_OUT -> "becomes an open partial.";
            case IN_DOUBT -> "is in doubt: no copy of the ledger says whether it had other parts.";
        };
        say("'" + id + "' has landed in " + names(collections) + ", and " + fate);
        return choice == Verdict.LANDS;
    }

    void requireChoices(ExportSet exports) throws IOException {
        inDoubt.addAll(exports.inDoubt());
        doubts.requireChoiceFor(inDoubt);
        if (lacksAnything) {
            doubts.requireAllowsMissing();
        }
        doubts.requireTrustIn(exports);
    }

    private String names(List<Integer> collections) {
        return collections.stream().map(catalog::nameOf).collect(Collectors.joining(", "));
    }

    private static void say(String sentence) {
        System.err.println(Words.printable("landfall: " + sentence));
    }
}
