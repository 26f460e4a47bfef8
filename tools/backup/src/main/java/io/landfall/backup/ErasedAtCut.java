package io.landfall.backup;

import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.collection.ErasedWrites;
import io.landfall.core.model.Change;
import io.landfall.core.model.Erasure;
import io.landfall.core.model.Timer;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/// What one reading of a cut lacks because it was erased afterwards, but before the backup had copied it.
final class ErasedAtCut {
    /// The cluster's own transactions that delete keys.
    private static final List<Bytes> REAL_DELETES = List.of(Bytes.of("erase-"), Bytes.of(Timer.ANY_LAPSE_PREFIX));

    private final List<Erasure> unmarked;
    private final Map<Integer, ErasedWrites> byGroup = new TreeMap<>();
    private final List<Bytes> partials = new ArrayList<>();

    /// @param unmarked the erasures after the cut that may have left plain deletes
    ErasedAtCut(List<Erasure> unmarked) {
        this.unmarked = unmarked;
    }

    /// Call for each change of the cut, in its collection's order.
    void note(int group, Change change) {
        byGroup.computeIfAbsent(group, this::writesOf).note(change);
    }

    private ErasedWrites writesOf(int group) {
        ErasedValues erased = new ErasedValues(
                unmarked.stream().filter(each -> each.collection() == group).toList());
        return new ErasedWrites((change, key) -> erased.include(key, change.revision())
                && REAL_DELETES.stream().noneMatch(change.transaction()::startsWith));
    }

    void notePartials(List<Bytes> reopened) {
        partials.addAll(reopened);
    }

    void giveBack(RestoreContents.Rows rows) {
        byGroup.forEach((group, writes) ->
                writes.giveBack((key, state) -> rows.add(group, out -> CollectionRecords.writeKey(key, state, out))));
    }

    /// A line for each key and each partial, for the operator.
    List<String> inWords(IntFunction<String> nameOf) {
        List<String> lines = new ArrayList<>();
        byGroup.forEach((group, writes) ->
                writes.lacking().forEach(key -> lines.add(inWords(nameOf.apply(group), key))));
        partials.forEach(name -> lines.add("The partial '" + name + "' is open again, but an erasure may have taken"
                + " its context and its missing actions. Its label now starts with 'erased:', so that no worker takes"
                + " it. Repair it by hand."));
        return lines;
    }

    private static String inWords(String collection, ErasedWrites.Lacking lacking) {
        return "'%s' lacks the key '%s', which '%s' %s before the backup copied it.%s"
                .formatted(
                        collection,
                        lacking.key(),
                        lacking.transaction(),
                        lacking.isCertain() ? "wrote. It was erased" : "deleted, or wrote if it was erased",
                        lacking.timer() == null ? "" : " It expires at once, and gives back what it held.");
    }
}
