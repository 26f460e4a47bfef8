package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.api.Entry;
import io.landfall.bench.traffic.Op;
import io.landfall.bench.verify.Condition.Kind;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/// All that the answers of a run say about one collection.
///
/// Revisions have no gaps, so they index an array, and a landed part costs eight bytes.
final class Claims {
    /// Far more than can be in flight. A wild revision must be reported, not used as an index.
    private static final long MAX_REVISION_JUMP = 100_000_000;

    private static final long END = -1;
    private static final int CONDITION_LONGS = 4;
    private static final List<Kind> KINDS = List.of(Kind.values());

    final String collection;
    /// The collection's revision before the run.
    final long start;

    private final Problems problems;
    private final LongList fingerprints = new LongList();
    private final LongList conditions = new LongList();
    /// The names of bookings that are still pending, and so may or may not have landed here.
    private final Set<String> undecided = new HashSet<>();

    private final Totals totals = new Totals();
    private volatile long newest;

    Claims(String collection, long start, Problems problems) {
        this.collection = collection;
        this.start = start;
        this.newest = start;
        this.problems = problems;
    }

    void landed(String transaction, long transactionHash, long revision, List<Op> ops) {
        long fingerprint = Fingerprint.of(transactionHash, ops);
        if (!claim(revision, fingerprint)) {
            problems.add(transaction + " claims revision " + revision + " of " + collection + ", which is not free");
            return;
        }
        synchronized (this) {
            totals.landed(transactionHash, revision, ops);
        }
        for (Op op : ops) {
            if (op.kind() == Op.Kind.ADD && op.isBounded()) {
                require(revision, Kind.WITHIN, op.keyHash(), op.min(), op.max());
            } else if (op.kind() == Op.Kind.INSERT && !Fingerprint.onlyInserts(fingerprint)) {
                require(revision - 1, Kind.ABSENT, op.keyHash(), 0, 0);
            }
        }
    }

    private synchronized boolean claim(long revision, long fingerprint) {
        if (revision <= start || revision > newest + MAX_REVISION_JUMP || fingerprintAt(revision) != 0) {
            return false;
        }
        fingerprints.set(revision - start, fingerprint);
        newest = Math.max(newest, revision);
        return true;
    }

    /// The key held this entry when the collection was at this revision.
    void saw(long revision, Entry entry) {
        Kind kind = entry.getRevision() == 0 ? Kind.ABSENT : entry.getRevision() <= start ? Kind.UNCHANGED : Kind.HOLDS;
        require(
                revision,
                entry.getProvisional() ? Kind.COMMITTED_SINCE : kind,
                hash(entry.getKey()),
                Stored.of(entry).digest(),
                0);
    }

    /// The key held this entry at some revision from this one on.
    void sawSince(long since, Entry entry) {
        require(since, Kind.EVER_HELD, hash(entry.getKey()), Stored.of(entry).digest(), 0);
    }

    synchronized void mayHold(String name) {
        undecided.add(name);
    }

    synchronized boolean isUndecided(String name) {
        return undecided.contains(name);
    }

    synchronized boolean hasUndecided() {
        return !undecided.isEmpty();
    }

    /// Call once no more parts land.
    synchronized Totals totals() {
        return totals;
    }

    /// How many landed parts and conditions there are to check.
    synchronized long size() {
        return newest - start + conditions.size() / CONDITION_LONGS;
    }

    /// The operation was impossible at some revision from this one on.
    void refused(long since, Op op) {
        Kind kind = op.kind() == Op.Kind.INSERT ? Kind.EVER_PRESENT : Kind.EVER_OUTSIDE;
        require(since, kind, op.keyHash(), op.leastBefore(), op.greatestBefore());
    }

    private synchronized void require(long revision, Kind kind, long keyHash, long low, long high) {
        conditions.add((revision << 8) | kind.ordinal());
        conditions.add(keyHash);
        conditions.add(low);
        conditions.add(high);
    }

    /// For the generator that checks this collection, which calls [#addFrom].
    synchronized void write(DataOutput out) throws IOException {
        for (long index = 0; index < fingerprints.size(); index++) {
            if (fingerprints.get(index) != 0) {
                out.writeLong(start + index);
                out.writeLong(fingerprints.get(index));
            }
        }
        out.writeLong(END);
        out.writeLong(conditions.size());
        for (long index = 0; index < conditions.size(); index++) {
            out.writeLong(conditions.get(index));
        }
        totals.write(out);
        out.writeInt(undecided.size());
        for (String name : undecided) {
            out.writeUTF(name);
        }
    }

    synchronized void addFrom(DataInput in) throws IOException {
        for (long revision; (revision = in.readLong()) != END; ) {
            if (!claim(revision, in.readLong())) {
                problems.add("another generator also claims revision " + revision + " of " + collection);
            }
        }
        for (long left = in.readLong(); left > 0; left--) {
            conditions.add(in.readLong());
        }
        totals.addFrom(in);
        for (int left = in.readInt(); left > 0; left--) {
            undecided.add(in.readUTF());
        }
    }

    /// The highest revision that an outcome has reported. Whatever begins now must see it.
    long newest() {
        return newest;
    }

    /// 0 if no outcome claimed this revision.
    synchronized long fingerprintAt(long revision) {
        return fingerprints.get(revision - start);
    }

    /// Sorts a long for each, with its revision above its place, so that no object is made before it is needed.
    synchronized Iterator<Condition> conditionsInOrder() {
        long[] order = new long[Math.toIntExact(conditions.size() / CONDITION_LONGS)];
        Arrays.setAll(order, nth -> {
            long revision = conditions.get((long) nth * CONDITION_LONGS) >> 8;
            return ((long) Math.clamp(revision - start, 0, Integer.MAX_VALUE) << 32) | nth;
        });
        Arrays.sort(order);
        return Arrays.stream(order).mapToObj(sorted -> condition((int) sorted)).iterator();
    }

    private synchronized Condition condition(int nth) {
        long at = (long) nth * CONDITION_LONGS;
        long head = conditions.get(at);
        return new Condition(
                head >> 8,
                KINDS.get((int) (head & 0xff)),
                conditions.get(at + 1),
                conditions.get(at + 2),
                conditions.get(at + 3));
    }
}
