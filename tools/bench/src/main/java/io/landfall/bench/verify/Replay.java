package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import com.google.protobuf.ByteString;
import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Write;
import io.landfall.bench.traffic.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/// Checks one collection in two steps. Its commit order must be exactly what the outcomes claimed, change for change.
/// And its keys must hold exactly what those changes add up to.
final class Replay {
    private final Claims claims;
    private final Problems problems;
    /// Starts as what the collection held before the run, as far as that matters, and follows the changes.
    private final KeyTable keys;

    private final Iterator<Condition> conditions;
    /// Conditions that may yet come true, by the key's hash.
    private final Long2ObjectHashMap<List<Condition>> unproven = new Long2ObjectHashMap<>();
    private @Nullable Condition nextCondition;
    private long revision;

    Replay(Claims claims, KeyTable before, Problems problems) {
        this.claims = claims;
        this.problems = problems;
        this.keys = before;
        this.conditions = claims.conditionsInOrder();
        this.nextCondition = conditions.hasNext() ? conditions.next() : null;
        this.revision = claims.start;
        testConditions();
    }

    void follow(Change change) {
        if (change.getRevision() != revision + 1) {
            report("its changes jump from revision " + revision + " to " + change.getRevision());
        }
        revision = change.getRevision();
        apply(change);
        testConditions();
    }

    void changesEnded() {
        if (revision < claims.newest() || nextCondition != null) {
            report("its changes end at revision " + revision + ", but a later one was reported");
        }
    }

    private void apply(Change change) {
        String transaction = change.getTransaction();
        long writer = Stored.writer(revision, transaction);
        long claimed = claims.fingerprintAt(revision);
        Fingerprint actual = new Fingerprint(transaction);
        for (Write write : change.getWritesList()) {
            long key = hash(write.getKey());
            Stored old = keys.get(key);
            store(key, effect(change, writer, write, old, actual));
            if (!write.hasInt() && !write.hasDeleted() && old.exists() && Fingerprint.onlyInserts(claimed)) {
                report(transaction + " inserted " + write.getKey() + ", which existed");
            }
        }
        if (claimed == 0 && !claims.isUndecided(nameOf(transaction))) {
            report("revision " + revision + " holds effects of " + transaction + ", which no outcome reported");
        } else if (claimed != 0 && !actual.matches(claimed)) {
            report("revision " + revision + ", by " + transaction + ", is not what was reported to have landed there");
        }
    }

    /// Adds a write to its change's fingerprint, and returns what it leaves in its key.
    static Stored effect(Change change, long writer, Write write, Stored old, Fingerprint fingerprint) {
        long key = hash(write.getKey());
        if (write.hasInt()) {
            fingerprint.delta(key, write.getInt() - old.asCounter());
            return Stored.integer(writer, write.getInt());
        }
        if (write.hasDeleted()) {
            fingerprint.deleted(key);
            return Stored.ABSENT;
        }
        boolean hasItsValue = write.hasBytes() && isValueOf(change.getTransaction(), write.getKey(), write.getBytes());
        fingerprint.bytes(key, hasItsValue ? write.getBytes().size() : -1);
        return Stored.bytes(writer, write.getBytes());
    }

    static boolean isValueOf(String transaction, String key, ByteString value) {
        return value.asReadOnlyByteBuffer().equals(ByteBuffer.wrap(Values.of(nameOf(transaction), key, value.size())));
    }

    static String nameOf(String transaction) {
        int attempt = transaction.indexOf('~');
        return attempt < 0 ? transaction : transaction.substring(0, attempt);
    }

    private void testConditions() {
        while (nextCondition != null && nextCondition.revision() <= revision) {
            Condition condition = nextCondition;
            nextCondition = conditions.hasNext() ? conditions.next() : null;
            if (condition.holds(keys.get(condition.key()))) {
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

    /// Call after [#changesEnded], with every key of the collection. Each is struck off, so that the missing remain.
    void compare(Entry entry) {
        long key = hash(entry.getKey());
        Stored actual = Stored.of(entry);
        Stored expected = keys.find(key);
        if (expected == null) {
            prove(key, actual);
        } else {
            keys.put(key, Stored.ABSENT);
        }
        if (expected == null ? entry.getRevision() > claims.start : !actual.equals(expected)) {
            report(entry.getKey() + ", at revision " + entry.getRevision() + ", is not what the changes left");
        }
    }

    void keysEnded() {
        if (keys.present() != 0) {
            report(keys.present() + " of its keys are missing");
        }
        unproven.values().forEach(never -> never.forEach(this::report));
    }

    private void store(long key, Stored stored) {
        keys.put(key, stored);
        prove(key, stored);
    }

    private void prove(long key, Stored stored) {
        List<Condition> waiting = unproven.get(key);
        if (waiting != null) {
            waiting.removeIf(condition -> condition.holds(stored));
        }
    }

    private void report(Condition broken) {
        report("at revision " + broken.revision() + ", " + broken.kind().violation);
    }

    private void report(String problem) {
        problems.add(claims.collection + ": " + problem);
    }
}
