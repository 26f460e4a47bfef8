package io.landfall.simulator;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.checker.Operation;
import io.landfall.core.collection.SavedChanges;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Change;
import io.landfall.core.wire.Decoder;
import io.landfall.server.calls.ResponseMapper;
import io.landfall.server.group.StoredRows;
import io.landfall.simulator.world.World;
import io.landfall.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/// Copies every row of history as any member saves it. The checker needs each commit order from its start, and
/// under a retention no client could be sure of reading it in time. It also shows a member that has diverged and
/// was later repaired.
final class Archive implements World.StoreWatcher {
    private static final byte EVENT_ROW = 'e';

    private final Map<Integer, String> names = new HashMap<>();
    private final Map<Integer, Set<List<Change>>> rows = new TreeMap<>();

    private Predicate<String> isIgnored = _ -> false;

    /// For collections whose rows an erasure writes again, when pruning may have taken values that they leave out.
    void ignore(Predicate<String> collections) {
        isIgnored = collections;
    }

    @Override
    public void put(int group, Store.Table table, byte[] key, byte[] value, Store.View saved) {
        if (table == Store.Table.HISTORY && !isIgnored.test(nameOf(group))) {
            List<Change> changes = new ArrayList<>();
            SavedChanges.forEachIn(key, value, StoredRows.view(saved), changes::add);
            rows.computeIfAbsent(group, _ -> new LinkedHashSet<>()).add(changes);
        } else if (table != Store.Table.HISTORY
                && group == Catalog.DIRECTORY
                && key[0] == EVENT_ROW
                && Catalog.Event.read(new Decoder(value)) instanceof Catalog.Group placed) {
            names.put(placed.id(), placed.name());
        }
    }

    /// The directory and the ledger's shards are there from the start, so no row names them.
    String nameOf(int group) {
        return names.getOrDefault(group, group == Catalog.DIRECTORY ? "directory/0" : "ledger/" + (group - 1));
    }

    /// Each row, as if it had just been read from some member's own copy. So rows that disagree break a promise.
    List<Operation> asOperations(long nowNanos) {
        // A collection may save a row before the directory saves its name.
        rows.keySet().removeIf(group -> isIgnored.test(nameOf(group)));
        List<Operation> operations = new ArrayList<>();
        rows.forEach((group, saved) -> saved.forEach(changes -> {
            var request = ChangesRequest.newBuilder()
                    .setCollection(names.get(group))
                    .setAfter(changes.getFirst().revision() - 1)
                    .setLocal(true);
            var page = ResponseMapper.changes(
                    new ToGateway.Changes(changes.getLast().revision(), changes), false);
            operations.add(new Operation(
                    -1,
                    nowNanos,
                    nowNanos,
                    Call.newBuilder().setChanges(request).build(),
                    Answer.newBuilder().setChanges(page).build()));
        }));
        return operations;
    }
}
