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
import java.util.function.LongUnaryOperator;
import org.agrona.collections.LongHashSet;

/// All that the answers of a run say about one collection.
///
/// Revisions have no gaps, so they index an array, and a landed part costs eight bytes.
final class Claims {
    /// Far more than can be in flight. A wild revision must be reported, not used as an index.
    private static final long MAX_REVISION_JUMP = 100_000_000;

    /// In place of the revision that the answer to an atomic transaction lacks.
    static final long UNNUMBERED = Long.MIN_VALUE;

    /// The claims of [UnnumberedParts] that are no conditions.
    private static final long LANDING = -1;

    private static final long INSERT = -2;

    /// Is added to a kind's ordinal if the next condition may hold instead.
    private static final int OR_NEXT = 0x80;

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
    private UnnumberedParts unnumbered = new UnnumberedParts();
    /// The hashes of the names of atomic commits whose revisions cannot be found any more.
    private final LongHashSet prunedNames = new LongHashSet();

    private volatile long newest;

    Claims(String collection, long start, Problems problems) {
        this.collection = collection;
        this.start = start;
        this.newest = start;
        this.problems = problems;
    }

    /// @param revision or [#UNNUMBERED]
    void landed(String transaction, long transactionHash, long revision, List<Op> ops) {
        long fingerprint = Fingerprint.of(transactionHash, ops);
        synchronized (this) {
            if (revision == UNNUMBERED) {
                unnumbered.add(transactionHash, LANDING, fingerprint, hash(Replay.nameOf(transaction)), 0);
            } else if (!claim(revision, fingerprint)) {
                problems.add(
                        transaction + " claims revision " + revision + " of " + collection + ", which is not free");
                return;
            }
            totals.landed(ops);
            for (Op op : ops) {
                if (op.kind() == Op.Kind.ADD && op.isBounded()) {
                    state(transactionHash, revision, Kind.WITHIN.ordinal(), op.keyHash(), op.min(), op.max());
                } else if (op.kind() == Op.Kind.INSERT) {
                    state(transactionHash, revision, INSERT, op.keyHash(), op.bytes(), 0);
                    if (!Fingerprint.onlyInserts(fingerprint)) {
                        state(transactionHash, revision, Kind.ABSENT.ordinal(), op.keyHash(), 0, 0);
                    }
                }
            }
        }
    }

    /// The key held one of these entries just before the transaction's part landed.
    synchronized void checked(long transactionHash, long revision, List<Entry> entries) {
        for (Iterator<Entry> each = entries.iterator(); each.hasNext(); ) {
            Entry entry = each.next();
            int what = kindOf(entry).ordinal() | (each.hasNext() ? OR_NEXT : 0);
            state(
                    transactionHash,
                    revision,
                    what,
                    hash(entry.getKey()),
                    Stored.of(entry).digest(),
                    0);
        }
    }

    /// Bounds hold after the part, and any other condition before it.
    ///
    /// @param what [#INSERT], or the ordinal of a condition's kind
    private synchronized void state(long transactionHash, long revision, long what, long keyHash, long low, long high) {
        if (revision == UNNUMBERED) {
            unnumbered.add(transactionHash, what, keyHash, low, high);
        } else if (what == INSERT) {
            totals.inserted(keyHash, (int) low, Stored.writer(revision, transactionHash));
        } else {
            require(what == Kind.WITHIN.ordinal() ? revision : revision - 1, what, keyHash, low, high);
        }
    }

    synchronized boolean hasUnnumbered() {
        return unnumbered.size() > 0;
    }

    /// Gives the parts of atomic commits their revisions. From then on they are checked like any other.
    ///
    /// @param revisionOf where the changes have the transaction with this hash, or 0
    /// @param isPruned whether changes are missing, so that a part which is in none may yet have landed
    synchronized void number(LongUnaryOperator revisionOf, boolean isPruned, Problems unchecked) {
        unnumbered.forEach((transactionHash, what, first, second, third) -> {
            long revision = revisionOf.applyAsLong(transactionHash);
            if (what != LANDING) {
                if (revision != 0) {
                    state(transactionHash, revision, what, first, second, third);
                }
            } else if (revision == 0 && isPruned) {
                prunedNames.add(second);
            } else if (!claim(revision, first)) {
                problems.add(collection + " has no change of its own for an atomic transaction that was committed");
            }
        });
        unnumbered = new UnnumberedParts();
        if (!prunedNames.isEmpty()) {
            unchecked.add(collection + " has pruned the changes of atomic transactions", prunedNames.size());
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
        require(
                revision,
                kindOf(entry).ordinal(),
                hash(entry.getKey()),
                Stored.of(entry).digest(),
                0);
    }

    private Kind kindOf(Entry entry) {
        Kind kind = entry.getRevision() == 0 ? Kind.ABSENT : entry.getRevision() <= start ? Kind.UNCHANGED : Kind.HOLDS;
        return entry.getProvisional() ? Kind.COMMITTED_SINCE : kind;
    }

    /// The key held one of these entries at some revision from this one on.
    synchronized void sawSince(long since, List<Entry> entries) {
        for (Iterator<Entry> each = entries.iterator(); each.hasNext(); ) {
            Entry entry = each.next();
            int what = Kind.EVER_HELD.ordinal() | (each.hasNext() ? OR_NEXT : 0);
            require(since, what, hash(entry.getKey()), Stored.of(entry).digest(), 0);
        }
    }

    synchronized void mayHold(String name) {
        undecided.add(name);
    }

    synchronized boolean isUndecided(String name) {
        return undecided.contains(name) || prunedNames.contains(hash(name));
    }

    synchronized boolean hasUndecided() {
        return !undecided.isEmpty() || !prunedNames.isEmpty();
    }

    /// Call once no more parts land.
    synchronized Totals totals() {
        return totals;
    }

    /// How many landed parts and conditions there are to check.
    synchronized long size() {
        return newest - start + unnumbered.size() + conditions.size() / CONDITION_LONGS;
    }

    /// The operation was impossible at some revision from this one on.
    void refused(long since, Op op) {
        Kind kind = op.kind() == Op.Kind.INSERT ? Kind.EVER_PRESENT : Kind.EVER_OUTSIDE;
        require(since, kind.ordinal(), op.keyHash(), op.leastBefore(), op.greatestBefore());
    }

    private synchronized void require(long revision, long what, long keyHash, long low, long high) {
        conditions.add((revision << 8) | what);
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
        unnumbered.write(out);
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
        unnumbered.addFrom(in);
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
        return Arrays.stream(order)
                .mapToInt(sorted -> (int) sorted)
                .filter(nth -> nth == 0 || !hasAlternative(nth - 1))
                .mapToObj(this::condition)
                .iterator();
    }

    private synchronized boolean hasAlternative(int nth) {
        return (conditions.get((long) nth * CONDITION_LONGS) & OR_NEXT) != 0;
    }

    private synchronized Condition condition(int nth) {
        long at = (long) nth * CONDITION_LONGS;
        long head = conditions.get(at);
        return new Condition(
                head >> 8,
                KINDS.get((int) (head & (OR_NEXT - 1))),
                conditions.get(at + 1),
                conditions.get(at + 2),
                conditions.get(at + 3),
                hasAlternative(nth) ? condition(nth + 1) : null);
    }
}
