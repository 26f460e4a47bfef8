package io.landfall.cli;

import io.landfall.api.BackupCatalog;
import io.landfall.api.BackupCollection;
import io.landfall.api.Namesakes;
import io.landfall.server.process.UnderWay;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/// The collections that any of one cluster's files shows to be dropped. A node that lagged exports them as if they
/// were not, and its expiries still add to them.
final class ExportedDrops {
    /// By group, with the name and the last revision as far as the files have them.
    private final Map<Integer, BackupCollection> dropped = new TreeMap<>();

    private final Namesakes namesakes = new Namesakes();
    private final Map<Integer, ExportFile> lastCopies = new TreeMap<>();

    ExportedDrops(List<ExportFile> files) {
        files.forEach(this::consider);
        // A name passes to another collection only after a drop.
        for (String name : namesakes.names()) {
            namesakes.former(name).forEach(group -> add(group, name, 0));
        }
    }

    private void consider(ExportFile file) {
        if (file.listsDrops()) {
            file.facts(UnderWay.Target.class).forEach(removed -> add(removed.group(), removed.name(), 0));
            return;
        }
        file.facts(UnderWay.Directory.class).forEach(directory -> consider(directory.catalog()));
        file.facts(UnderWay.Target.class).forEach(target -> namesakes.add(target.group(), target.name()));
        if (file.origin().collection().equals(ExportFile.LEDGER)
                || file.underWay().isEmpty()) {
            return;
        }
        namesakes.add(file.group(), file.origin().collection());
        file.facts(UnderWay.Dropped.class).forEach(drop -> {
            add(file.group(), file.origin().collection(), drop.revision());
            namesakes.addDrop(file.group(), drop.revision());
            if (drop.reached()) {
                lastCopies.merge(file.group(), file, BinaryOperator.maxBy(ExportFile.BY_LOG_END));
            }
        });
    }

    private void consider(BackupCatalog catalog) {
        int group = catalog.getLedgerShards();
        for (BackupCollection collection : catalog.getCollectionsList()) {
            group++;
            if (collection.hasDroppedAt()) {
                add(group, collection.getName(), collection.getDroppedAt());
                namesakes.addDrop(group, collection.getDroppedAt());
            }
        }
    }

    private void add(int group, String name, long revision) {
        dropped.merge(
                group,
                BackupCollection.newBuilder()
                        .setName(name)
                        .setDroppedAt(revision)
                        .build(),
                (known, other) -> other.getDroppedAt() > known.getDroppedAt() ? other : known);
    }

    Map<Integer, BackupCollection> byGroup() {
        return Collections.unmodifiableMap(dropped);
    }

    /// The best of the copies that end in their drop, for each collection that has one.
    Collection<ExportFile> lastCopies() {
        return lastCopies.values();
    }
}
