package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.bench.traffic.Op;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/// Checksums of all the effects that a collection's landed parts had, in any order. While keys are only inserted and
/// counted, its keys alone must add up to the same, so a lost or repeated effect shows without the changes.
final class Totals {
    private long inserted;
    private long counted;
    private boolean replaces;

    /// The negative of what these counters hold, so that adding their later values leaves how they have moved.
    static Totals less(KeyTable keys) {
        Totals totals = new Totals();
        keys.forEach((key, stored) -> totals.counted(key, stored.isCounter() ? -stored.asCounter() : 0));
        return totals;
    }

    /// Counts all but the inserts, which depend on the part's revision.
    void landed(List<Op> ops) {
        for (Op op : ops) {
            switch (op.kind()) {
                case ADD, RMW -> counted(op.keyHash(), op.delta());
                case PUT, DELETE -> replaces = true;
                case INSERT, CHECK -> {}
            }
        }
    }

    void inserted(long key, int bytes, long writer) {
        inserted += hash(hash(key, bytes), writer);
    }

    /// The weight is odd, so no change to one counter can go unseen.
    void counted(long key, long delta) {
        counted += (key | 1) * delta;
    }

    /// Whether some part overwrote or deleted a key, after which the keys no longer show every effect.
    boolean replaces() {
        return replaces;
    }

    boolean hasInsertsOf(Totals other) {
        return inserted == other.inserted;
    }

    boolean hasCountsOf(Totals other) {
        return counted == other.counted;
    }

    void write(DataOutput out) throws IOException {
        out.writeLong(inserted);
        out.writeLong(counted);
        out.writeBoolean(replaces);
    }

    void addFrom(DataInput in) throws IOException {
        inserted += in.readLong();
        counted += in.readLong();
        replaces |= in.readBoolean();
    }
}
