package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.bench.traffic.Op;
import java.util.List;

/// Eight bytes that stand for one change: its transaction, and its effect on each key, in any order.
///
/// A counter's effect is its delta rather than its sum. So a lost update shows, as a change with another delta.
/// The lowest bit is always set, so that 0 can mean "none". The next says that every value of bytes was an insert.
final class Fingerprint {
    private static final long ONLY_INSERTS = 2;

    private long sum;

    Fingerprint(String transaction) {
        sum = hash(transaction);
    }

    /// Goes on from another's [#sum].
    Fingerprint(long sum) {
        this.sum = sum;
    }

    static long of(long transactionHash, List<Op> ops) {
        Fingerprint fingerprint = new Fingerprint(transactionHash);
        long flag = ONLY_INSERTS;
        for (Op op : ops) {
            switch (op.kind()) {
                case PUT, INSERT -> fingerprint.bytes(op.keyHash(), op.bytes());
                case ADD, RMW -> fingerprint.delta(op.keyHash(), op.delta());
                case DELETE -> fingerprint.deleted(op.keyHash());
                case CHECK -> {}
            }
            flag = op.kind() == Op.Kind.PUT ? 0 : flag;
        }
        return fingerprint.value() | flag;
    }

    static boolean onlyInserts(long claimed) {
        return (claimed & ONLY_INSERTS) != 0;
    }

    void bytes(long key, int size) {
        sum += hash(key, size);
    }

    void delta(long key, long delta) {
        sum += hash(key + 1, delta);
    }

    void deleted(long key) {
        sum += hash(key + 2, 0);
    }

    long sum() {
        return sum;
    }

    boolean matches(long claimed) {
        return value() == (claimed & ~ONLY_INSERTS);
    }

    private long value() {
        return (sum << 2) | 1;
    }
}
