package io.landfall.checker.facts;

import io.landfall.api.Change;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Write;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;

/// One collection's changes, and from them its contents at every revision.
public final class CommitOrder {
    /// Code points sort as their UTF-8 bytes do; Java's own order of strings does not.
    public static final Comparator<String> KEY_ORDER = (a, b) -> {
        int at = 0;
        while (at < a.length() && at < b.length() && a.charAt(at) == b.charAt(at)) {
            at++;
        }
        return at == a.length() || at == b.length() ? a.length() - b.length() : a.codePointAt(at) - b.codePointAt(at);
    };

    private record Version(long revision, Entry entry) {}

    private final List<Change> changes = new ArrayList<>();
    private final Map<String, List<Version>> versions = new HashMap<>();
    private final Map<String, Long> revisionOfId = new HashMap<>();
    private final NavigableSet<String> keys = new TreeSet<>(KEY_ORDER);
    /// What readers were shown under each provisional revision.
    private final Map<Long, List<Entry>> provisional = new HashMap<>();

    /// Takes the changes from revision 1 up to the first gap.
    CommitOrder(Map<Long, Change> byRevision) {
        for (Change change = byRevision.get(1L); change != null; change = byRevision.get(last() + 1)) {
            changes.add(change);
            revisionOfId.putIfAbsent(change.getTransaction(), change.getRevision());
            for (Write write : change.getWritesList()) {
                versions.computeIfAbsent(write.getKey(), _ -> new ArrayList<>(1))
                        .add(new Version(change.getRevision(), entry(change, write)));
            }
        }
        keys.addAll(versions.keySet());
    }

    void shown(Entry entry) {
        provisional
                .computeIfAbsent(entry.getRevision(), _ -> new ArrayList<>(1))
                .add(entry);
    }

    /// The revision that a check means. A provisional one means that at which the write that its readers were shown
    /// committed, with the same value. It is -1, at which no key ever is, if there is no such write.
    public long revisionMeant(Check check) {
        List<Entry> shown = provisional.get(check.getRevision());
        if (shown == null) {
            return check.getRevision();
        }
        long revision = revisionOf(shown.getFirst().getTransaction());
        Entry committed = entryAt(check.getKey(), revision).toBuilder()
                .setRevision(check.getRevision())
                .setProvisional(true)
                .build();
        return shown.stream().allMatch(committed::equals) ? revision : -1;
    }

    public long last() {
        return changes.size();
    }

    public List<Change> changes() {
        return changes;
    }

    public Change change(long revision) {
        return changes.get((int) revision - 1);
    }

    /// Whether the second revision is the first, or follows it with only removals of cancelled expiries.
    public boolean writesNothingBetween(long first, long second) {
        return first == second
                || (0 <= first
                        && first < second
                        && second <= last()
                        && changes.subList((int) first, (int) second).stream()
                                .allMatch(change -> change.getWritesCount() == 0 && !change.getDropped()));
    }

    /// Where this ID first landed, or 0.
    public long revisionOf(String id) {
        return revisionOfId.getOrDefault(id, 0L);
    }

    /// Every key that was ever written.
    public NavigableSet<String> keys() {
        return keys;
    }

    /// What a read of the key at this revision must return.
    public Entry entryAt(String key, long revision) {
        List<Version> all = versions.getOrDefault(key, List.of());
        int count = countUpTo(all, revision);
        return count == 0
                ? Entry.newBuilder().setKey(key).build()
                : all.get(count - 1).entry();
    }

    /// One revision for each state that these keys passed through between two revisions, in order.
    public LongStream statesOf(Collection<String> someKeys, long from, long to) {
        var revisions = LongStream.builder().add(from);
        for (String key : someKeys) {
            List<Version> all = versions.getOrDefault(key, List.of());
            for (int i = countUpTo(all, from); i < all.size() && all.get(i).revision() <= to; i++) {
                revisions.add(all.get(i).revision());
            }
        }
        return revisions.build().sorted();
    }

    /// The first few transactions that wrote the key after a revision.
    public List<String> writersAfter(String key, long revision, int most) {
        List<Version> all = versions.getOrDefault(key, List.of());
        return all.subList(countUpTo(all, revision), all.size()).stream()
                .limit(most)
                .map(version -> change(version.revision()).getTransaction())
                .toList();
    }

    private static int countUpTo(List<Version> all, long revision) {
        return Search.countWhile(all.size(), i -> all.get(i).revision() <= revision);
    }

    private static Entry entry(Change change, Write write) {
        var entry = Entry.newBuilder()
                .setKey(write.getKey())
                .setRevision(change.getRevision())
                .setTransaction(change.getTransaction());
        return (switch (write.getValueCase()) {
                    case TEXT -> entry.setText(write.getText());
                    case BYTES -> entry.setBytes(write.getBytes());
                    case INT -> entry.setInt(write.getInt());
                    case DELETED, VALUE_NOT_SET -> entry.clearRevision().clearTransaction();
                })
                .build();
    }
}
