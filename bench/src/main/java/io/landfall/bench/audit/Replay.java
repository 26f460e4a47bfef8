package io.landfall.bench.audit;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Write;
import io.landfall.bench.traffic.Values;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/// Checks one collection in two steps. Its commit order must be exactly what the outcomes claimed, change for change.
/// And its keys must hold exactly what those changes add up to.
final class Replay {
    private static final Stored DELETED = new Stored(Stored.ABSENT, 1);

    private final Claims claims;
    private final Problems problems;
    private final Queue<Condition> conditions;
    /// Refusals whose reason has not come true yet, by the key's hash.
    private final Map<Long, List<Condition>> unproven = new HashMap<>();
    private final Map<Long, Stored> written = new HashMap<>();
    private long revision;
    private long untouchedKeysLeft;

    Replay(Claims claims, Problems problems) {
        this.claims = claims;
        this.problems = problems;
        this.conditions = new ArrayDeque<>(claims.conditionsInOrder());
        this.revision = claims.start;
        this.untouchedKeysLeft = claims.before.size();
    }

    void followChanges(Stream<Change> changes) {
        testConditions();
        changes.forEachOrdered(change -> {
            if (change.getRevision() != revision + 1) {
                report("its changes jump from revision " + revision + " to " + change.getRevision());
            }
            revision = change.getRevision();
            apply(change);
            testConditions();
        });
        if (revision < claims.newest() || !conditions.isEmpty()) {
            report("its changes end at revision " + revision + ", but a later one was reported");
        }
    }

    private void apply(Change change) {
        String transaction = change.getTransaction();
        long claimed = claims.fingerprintAt(revision);
        Fingerprint actual = new Fingerprint(transaction);
        for (Write write : change.getWritesList()) {
            long key = hash(write.getKey());
            Stored old = stored(key);
            Entry.Builder entry = Entry.newBuilder().setRevision(revision).setTransaction(transaction);
            if (write.hasInt()) {
                actual.delta(key, write.getInt() - old.asCounter());
                store(key, Stored.of(entry.setInt(write.getInt()).build()));
            } else if (write.hasDeleted()) {
                actual.deleted(key);
                store(key, DELETED);
            } else {
                actual.bytes(
                        key, hasItsValue(transaction, write) ? write.getBytes().size() : -1);
                store(key, Stored.of(entry.setBytes(write.getBytes()).build()));
                if (old.exists() && Fingerprint.onlyInserts(claimed)) {
                    report(transaction + " inserted " + write.getKey() + ", which existed");
                }
            }
        }
        if (claimed == 0) {
            report("revision " + revision + " holds effects of " + transaction + ", which no outcome reported");
        } else if (!actual.matches(claimed)) {
            report("revision " + revision + ", by " + transaction + ", is not what was reported to have landed there");
        }
    }

    private static boolean hasItsValue(String transaction, Write write) {
        int attempt = transaction.indexOf('~');
        String booking = attempt < 0 ? transaction : transaction.substring(0, attempt);
        byte[] expected = Values.of(booking, write.getKey(), write.getBytes().size());
        return write.hasBytes() && write.getBytes().asReadOnlyByteBuffer().equals(ByteBuffer.wrap(expected));
    }

    private void testConditions() {
        while (!conditions.isEmpty() && conditions.element().revision() <= revision) {
            Condition condition = conditions.remove();
            if (condition.holds(stored(condition.key()))) {
                continue;
            }
            if (condition.mayHoldLater()) {
                unproven.computeIfAbsent(condition.key(), _ -> new ArrayList<>())
                        .add(condition);
            } else {
                report(condition);
            }
        }
    }

    /// Call after [#followChanges], with every key of the collection.
    void compareKeys(Stream<Entry> entries) {
        entries.forEachOrdered(entry -> {
            long key = hash(entry.getKey());
            Stored actual = Stored.of(entry);
            Stored expected = written.remove(key);
            boolean right;
            if (expected != null) {
                right = actual.equals(expected);
            } else {
                boolean known = claims.before.containsKey(key);
                untouchedKeysLeft -= known ? 1 : 0;
                right = entry.getRevision() <= claims.start && (!known || claims.before.get(key) == actual.value());
                prove(key, actual);
            }
            if (!right) {
                report(entry.getKey() + ", at revision " + entry.getRevision() + ", is not what the changes left");
            }
        });
        long missing = written.values().stream().filter(Stored::exists).count() + untouchedKeysLeft;
        if (missing != 0) {
            report(missing + " of its keys are missing");
        }
        unproven.values().forEach(refusals -> refusals.forEach(this::report));
    }

    private Stored stored(long key) {
        Stored stored = written.get(key);
        return stored != null ? stored : new Stored(claims.before.get(key), 0);
    }

    private void store(long key, Stored stored) {
        if (written.put(key, stored) == null && claims.before.containsKey(key)) {
            untouchedKeysLeft--;
        }
        prove(key, stored);
    }

    private void prove(long key, Stored stored) {
        List<Condition> refusals = unproven.get(key);
        if (refusals != null) {
            refusals.removeIf(refusal -> refusal.holds(stored));
        }
    }

    private void report(Condition broken) {
        report("at revision " + broken.revision() + ", " + broken.kind().violation);
    }

    private void report(String problem) {
        problems.add(claims.collection + ": " + problem);
    }
}
