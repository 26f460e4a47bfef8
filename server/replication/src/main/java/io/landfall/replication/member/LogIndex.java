package io.landfall.replication.member;

import static java.util.Objects.requireNonNull;

import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import java.util.List;
import java.util.TreeMap;

/// The entries that one member has in the shared log: where each is, its term, and the configurations among them.
///
/// It covers the entries after [#origin], without gaps, and knows the term and members at the origin too.
final class LogIndex {
    /// @param block its position, or [LogBlock#NOT_YET]
    record Location(long block, int offset, int size) {}

    private final TreeMap<Long, Integer> termsFrom = new TreeMap<>();
    private final TreeMap<Long, Configuration> membersFrom = new TreeMap<>();
    private final EntryLocations locations = new EntryLocations();
    private Configuration latestMembers = Configuration.founding(List.of());
    private long origin;
    private int lastTerm;

    /// Every entry from here on is of the last term, which spares most lookups a search.
    private long lastTermFrom;

    LogIndex() {
        reset(SnapshotMetadata.beginning(List.of()));
    }

    /// Forgets every entry, and goes on from the point.
    void reset(SnapshotMetadata point) {
        termsFrom.clear();
        membersFrom.clear();
        locations.keepFirst(0);
        origin = point.index();
        lastTerm = point.term();
        lastTermFrom = origin;
        moveOrigin(point);
    }

    /// Forgets the entries up to the point, which must be covered.
    void moveOrigin(SnapshotMetadata point) {
        locations.dropFirst((int) (point.index() - origin));
        origin = point.index();
        termsFrom.headMap(origin).clear();
        termsFrom.put(origin, point.term());
        membersFrom.headMap(origin).clear();
        membersFrom.put(origin, point.members());
        latestMembers = membersAt(last());
    }

    /// Replaces any entries from this one's index on.
    void add(LogEntry entry, LogBlock block, int offset, int size) {
        long index = entry.getIndex();
        add(index, entry.getTerm(), block, offset, size);
        if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            latestMembers = Configuration.of(index, change);
            membersFrom.put(index, latestMembers);
        }
    }

    /// The same, for an entry that changes no members.
    void add(long index, int term, LogBlock block, int offset, int size) {
        if (index <= origin || index > last() + 1) {
            throw new IllegalStateException("Entry " + index + " does not follow " + origin + " to " + last());
        }
        if (index <= last()) {
            locations.keepFirst(slot(index));
            termsFrom.tailMap(index).clear();
            membersFrom.tailMap(index).clear();
            lastTerm = termAt(index - 1);
            lastTermFrom = index - 1;
            latestMembers = membersAt(index - 1);
        }
        locations.add(block, offset, size);
        if (term != lastTerm) {
            lastTerm = term;
            lastTermFrom = index;
            termsFrom.put(index, lastTerm);
        }
    }

    long origin() {
        return origin;
    }

    long last() {
        return origin + locations.count();
    }

    LogEnd end() {
        return new LogEnd(lastTerm, last());
    }

    boolean endsAt(int term, long index) {
        return lastTerm == term && last() == index;
    }

    /// The last index up to which all entries are durable, given that they are up to `known`.
    long lastDurable(long known) {
        return Math.max(known, origin + locations.durableCount());
    }

    boolean covers(long index) {
        return index >= origin && index <= last();
    }

    int termAt(long index) {
        return index >= lastTermFrom
                ? lastTerm
                : requireNonNull(termsFrom.floorEntry(index)).getValue();
    }

    Configuration latestMembers() {
        return latestMembers;
    }

    Configuration membersAt(long index) {
        return requireNonNull(membersFrom.floorEntry(index)).getValue();
    }

    SnapshotMetadata pointAt(long index) {
        return new SnapshotMetadata(index, termAt(index), membersAt(index));
    }

    Location locate(long index) {
        return locations.location(slot(index));
    }

    /// How far the shared log can be trimmed without losing an entry that comes after the index.
    long positionAfter(long index) {
        long first = Math.max(index, origin) + 1;
        return first > last() ? Long.MAX_VALUE : locations.position(slot(first));
    }

    /// The last index whose entry is below the position, or the origin.
    long lastBelow(long position) {
        int low = 0;
        for (int high = locations.count(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (locations.position(middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return origin + low;
    }

    private int slot(long index) {
        return (int) (index - origin - 1);
    }
}
