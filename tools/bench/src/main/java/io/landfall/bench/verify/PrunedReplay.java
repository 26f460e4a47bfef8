package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Write;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// Checks one collection of which a retention has pruned some of the run's changes. It is given every key, and then the
/// changes that are left. Whatever those neither confirm nor contradict is counted as unchecked.
///
/// - A key must have been written at a revision that an outcome claimed, and hold the bytes that were sent.
/// - A landed part is confirmed by the keys that it wrote if none was written again, and else by its change.
/// - The keys must add up to the [Totals].
/// - A condition is tested if the key's state at that revision follows from the keys or the changes.
final class PrunedReplay {
    private final Claims claims;
    private final Problems problems;
    private final Problems unchecked;
    private final KeyTable before;
    private final Totals found;

    /// The keys as the run left them, and, as their values, the revisions that wrote them.
    private final KeyTable last = new KeyTable();

    private final KeyTable lastRevisions = new KeyTable();

    /// The keys that were written since the last pruned change, as of [#revision].
    private KeyTable written = new KeyTable();

    /// By the revision after the start: the fingerprint of its keys so far, and whether the part is confirmed.
    private final LongList fingerprints = new LongList();

    private final BitSet confirmed = new BitSet();
    private final Iterator<Condition> conditions;
    private @Nullable Condition nextCondition;
    private long untestedConditions;
    private long revision;
    private long prunedThrough;

    /// @param before what the collection held before the run, of which a [Replay] may since have changed some keys
    /// @param found holds the negative of what its counters held before the run
    PrunedReplay(Claims claims, KeyTable before, Totals found, Problems problems, Problems unchecked) {
        this.claims = claims;
        this.before = before;
        this.found = found;
        this.problems = problems;
        this.unchecked = unchecked;
        conditions = claims.conditionsInOrder();
        nextCondition = conditions.hasNext() ? conditions.next() : null;
        revision = claims.start;
    }

    void take(Entry entry) {
        long key = hash(entry.getKey());
        Stored stored = Stored.of(entry);
        last.put(key, stored);
        lastRevisions.put(key, new Stored(entry.getRevision(), 0));
        Stored earlier = before.find(key);
        boolean isOfThisRun = entry.getRevision() > claims.start;
        if (entry.hasInt() && (isOfThisRun || earlier != null)) {
            found.counted(key, entry.getInt());
        }
        if (isOfThisRun) {
            takeWritten(key, entry);
        } else if (earlier != null && !earlier.equals(stored)) {
            report(entry.getKey() + " is not what it was before the run, although its revision is");
        }
        if (earlier != null) {
            before.put(key, Stored.ABSENT);
        }
    }

    private void takeWritten(long key, Entry entry) {
        String transaction = entry.getTransaction();
        long claimed = claimed(entry.getRevision(), transaction);
        if (entry.hasInt()) {
            return;
        }
        if (!Replay.isValueOf(transaction, entry.getKey(), entry.getBytes())) {
            report(entry.getKey() + " holds other bytes than " + transaction + " sent");
        }
        found.inserted(key, entry.getBytes().size(), Stored.writer(entry.getRevision(), transaction));
        if (claimed != 0) {
            int index = index(entry.getRevision());
            long sum = fingerprints.get(index);
            Fingerprint keys = sum == 0 ? new Fingerprint(transaction) : new Fingerprint(sum);
            keys.bytes(key, entry.getBytes().size());
            fingerprints.set(index, keys.sum());
            confirmed.set(index, keys.matches(claimed));
        }
    }

    void keysEnded() {
        if (!hasTotals()) {
            return;
        }
        if (before.present() != 0) {
            report(before.present() + " of its keys are missing");
        }
        if (!found.hasInsertsOf(claims.totals())) {
            report("its new keys are not exactly those that were reported to have been inserted");
        }
        if (!found.hasCountsOf(claims.totals())) {
            report("its counters have not moved by exactly what was reported to have landed");
        }
    }

    /// The last revision that has been followed or skipped.
    long revision() {
        return revision;
    }

    /// Skips changes that are pruned. More may be, while the rest are read.
    void skipThrough(long pruned) {
        prunedThrough = pruned;
        revision = pruned;
        written = new KeyTable();
        testConditions();
    }

    void follow(Change change) {
        if (change.getRevision() != revision + 1) {
            report("its changes jump from revision " + revision + " to " + change.getRevision());
        }
        revision = change.getRevision();
        String transaction = change.getTransaction();
        long writer = Stored.writer(revision, transaction);
        Fingerprint actual = new Fingerprint(transaction);
        boolean knowsDeltas = true;
        for (Write write : change.getWritesList()) {
            long key = hash(write.getKey());
            Stored old = written.find(key);
            knowsDeltas &= old != null || !write.hasInt();
            Stored stored = Replay.effect(change, writer, write, old == null ? Stored.ABSENT : old, actual);
            written.put(key, stored);
            boolean isLast = last.get(key).exists() && lastRevisions.get(key).value() <= revision;
            if (isLast && !stored.equals(last.get(key))) {
                report(write.getKey() + " is not what the changes left");
            }
        }
        long claimed = claimed(revision, transaction);
        if (claimed != 0 && knowsDeltas) {
            confirmed.set(index(revision));
            if (!actual.matches(claimed)) {
                report("revision " + revision + ", by " + transaction
                        + ", is not what was reported to have landed there");
            }
        }
        testConditions();
    }

    void changesEnded() {
        if (revision < claims.newest() || nextCondition != null) {
            report("its changes end at revision " + revision + ", but a later one was reported");
        }
        long missing =
                written.count((key, stored) -> stored.exists() && !last.get(key).exists());
        if (missing != 0) {
            report(missing + " of the keys that its changes left are missing");
        }
        long parts = 0;
        for (long each = claims.start + 1; each <= claims.newest(); each++) {
            parts += claims.fingerprintAt(each) != 0 && !confirmed.get(index(each)) ? 1 : 0;
        }
        if (parts + untestedConditions > 0) {
            String gaps = String.format(
                    Locale.ROOT,
                    "%s is pruned through revision %d. Of %,d landed parts %s, and %,d reads, bounds and refusals could"
                            + " not be tested",
                    claims.collection,
                    prunedThrough,
                    parts,
                    hasTotals() ? "the effects add up but the order is unknown" : "the effects are unknown",
                    untestedConditions);
            unchecked.add(gaps, parts + untestedConditions);
        }
    }

    private boolean hasTotals() {
        return !claims.totals().replaces() && !claims.hasUndecided();
    }

    private long claimed(long at, String transaction) {
        long claimed = claims.fingerprintAt(at);
        if (claimed == 0 && !claims.isUndecided(Replay.nameOf(transaction))) {
            report("revision " + at + " holds effects of " + transaction + ", which no outcome reported");
        }
        return claimed;
    }

    private void testConditions() {
        while (nextCondition != null && nextCondition.revision() <= revision) {
            Condition condition = nextCondition;
            nextCondition = conditions.hasNext() ? conditions.next() : null;
            Stored atEnd = last.get(condition.key());
            Stored then = written.find(condition.key());
            boolean isFinal =
                    atEnd.exists() ? lastRevisions.get(condition.key()).value() <= condition.revision() : hasTotals();
            then = then == null && isFinal ? atEnd : then;
            if ((then != null && condition.holds(then)) || (condition.mayHoldLater() && condition.holds(atEnd))) {
                continue;
            }
            if (then == null || (condition.mayHoldLater() && !isFinal)) {
                untestedConditions++;
            } else {
                report("at revision " + condition.revision() + ", " + condition.kind().violation);
            }
        }
    }

    private int index(long at) {
        return Math.toIntExact(at - claims.start);
    }

    private void report(String problem) {
        problems.add(claims.collection + ": " + problem);
    }
}
