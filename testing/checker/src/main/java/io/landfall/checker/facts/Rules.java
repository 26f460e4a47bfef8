package io.landfall.checker.facts;

import io.landfall.api.Action;
import io.landfall.api.Add;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.Reason;
import io.landfall.api.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/// What a part means, as landfall.proto says it.
public final class Rules {
    /// Why a part is invalid. The key is empty for the whole collection.
    public record Objection(Reason reason, String key) {}

    private Rules() {}

    /// Everything that speaks against the part when the collection is at this revision.
    public static List<Objection> objections(Part part, CommitOrder order, long revision) {
        var objections = new ArrayList<Objection>(0);
        if (part.hasRevision() && !order.writesNothingBetween(part.getRevision(), revision)) {
            objections.add(new Objection(Reason.STALE, ""));
        }
        for (Check check : part.getChecksList()) {
            if (order.entryAt(check.getKey(), revision).getRevision() != order.revisionMeant(check)) {
                objections.add(new Objection(check.getRevision() == 0 ? Reason.EXISTS : Reason.STALE, check.getKey()));
            }
        }
        for (Action action : part.getActionsList()) {
            if (action.hasAdd()) {
                Add add = action.getAdd();
                Reason reason = objection(add, order.entryAt(add.getKey(), revision));
                if (reason != Reason.REASON_UNSPECIFIED) {
                    objections.add(new Objection(reason, add.getKey()));
                }
            }
        }
        return objections;
    }

    public static boolean valid(Part part, CommitOrder order, long revision) {
        return objections(part, order, revision).isEmpty();
    }

    /// Whether the change at this revision is exactly what the part's actions make of the revision before.
    public static boolean wrote(Part part, CommitOrder order, long revision) {
        List<Write> actual = order.change(revision).getWritesList();
        List<Write> expected = part.getActionsList().stream()
                .map(action -> write(action, order, revision - 1))
                .toList();
        return !expected.isEmpty()
                && (actual.equals(expected)
                        || (actual.size() == expected.size()
                                && Set.copyOf(actual).equals(Set.copyOf(expected))));
    }

    /// Whether the part's add to this key would pass if the earlier part were first applied at this revision.
    public static boolean makesRoom(Part earlier, Part part, String key, CommitOrder order, long revision) {
        Entry before = order.entryAt(key, revision);
        return earlier.getActionsList().stream()
                .filter(action -> !action.hasAdd() || objection(action.getAdd(), before) == Reason.REASON_UNSPECIFIED)
                .map(action -> write(action, order, revision))
                .filter(write -> write.getKey().equals(key) && !write.hasText() && !write.hasBytes())
                .map(write -> Entry.newBuilder().setInt(write.getInt()).build())
                .anyMatch(after -> part.getActionsList().stream()
                        .filter(action ->
                                action.hasAdd() && action.getAdd().getKey().equals(key))
                        .allMatch(action -> objection(action.getAdd(), after) == Reason.REASON_UNSPECIFIED));
    }

    /// One revision for each state that matters to the part between two revisions, in order.
    public static LongStream states(Part part, CommitOrder order, long from, long to) {
        if (part.hasRevision()) {
            return LongStream.rangeClosed(from, Math.max(from, to));
        }
        var keys = new HashSet<String>();
        part.getChecksList().forEach(check -> keys.add(check.getKey()));
        part.getActionsList().stream()
                .filter(Action::hasAdd)
                .forEach(action -> keys.add(action.getAdd().getKey()));
        return order.statesOf(keys, from, to);
    }

    private static Reason objection(Add add, Entry entry) {
        if (entry.hasText() || entry.hasBytes()) {
            return Reason.NOT_AN_INTEGER;
        }
        try {
            long sum = Math.addExact(entry.getInt(), add.getDelta());
            boolean outside = (add.hasMin() && sum < add.getMin()) || (add.hasMax() && sum > add.getMax());
            return outside ? Reason.OUT_OF_BOUNDS : Reason.REASON_UNSPECIFIED;
        } catch (ArithmeticException _) {
            return Reason.OVERFLOW;
        }
    }

    private static Write write(Action action, CommitOrder order, long before) {
        var write = Write.newBuilder();
        switch (action.getKindCase()) {
            case PUT -> {
                Put put = action.getPut();
                write.setKey(put.getKey());
                switch (put.getValueCase()) {
                    case TEXT -> write.setText(put.getText());
                    case BYTES -> write.setBytes(put.getBytes());
                    case INT -> write.setInt(put.getInt());
                    case VALUE_NOT_SET -> {}
                }
            }
            case DELETE -> write.setKey(action.getDelete().getKey()).setDeleted(true);
            case ADD -> {
                Add add = action.getAdd();
                write.setKey(add.getKey())
                        .setInt(order.entryAt(add.getKey(), before).getInt() + add.getDelta());
            }
            case KIND_NOT_SET -> {}
        }
        return write.build();
    }

    /// The keys to which the transaction added, in its change at this revision.
    public static Set<String> added(Dossier dossier, String collection, CommitOrder order, long revision) {
        return dossier.parts().stream()
                .filter(part -> part.getCollection().equals(collection) && wrote(part, order, revision))
                .flatMap(part -> part.getActionsList().stream())
                .filter(Action::hasAdd)
                .map(action -> action.getAdd().getKey())
                .collect(Collectors.toSet());
    }
}
