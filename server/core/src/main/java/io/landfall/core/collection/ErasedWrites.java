package io.landfall.core.collection;

import io.landfall.core.model.Change;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// The keys that one collection lacks at a cut, because a later erasure turned their last writes into deletes before
/// the backup copied those. The rest of each transaction is in the cut, so a key's expiry still owes its adds.
public final class ErasedWrites {
    /// @param isCertain false if it may have been a real delete, which erasures of earlier releases leave open
    /// @param timer the write of its timer's row, if its expiry adds to anything
    public record Lacking(
            Bytes key, long revision, Bytes transaction, boolean isCertain, Change.@Nullable Write timer) {}

    private final BiPredicate<Change, Bytes> mayBeUnmarked;
    private final Map<Bytes, Lacking> byKey = new TreeMap<>();

    /// @param mayBeUnmarked whether a change's delete of that key may stand for an erased value, and not say so
    public ErasedWrites(BiPredicate<Change, Bytes> mayBeUnmarked) {
        this.mayBeUnmarked = mayBeUnmarked;
    }

    /// Call for each change of the cut, in order.
    public void note(Change change) {
        for (Change.Write write : change.writes()) {
            if (write.value() instanceof Value.Absent
                    && (write.isErased() || mayBeUnmarked.test(change, write.key()))) {
                byKey.put(
                        write.key(),
                        new Lacking(write.key(), change.revision(), change.transaction(), write.isErased(), null));
            } else {
                byKey.remove(write.key());
            }
        }
        if (!byKey.isEmpty()) {
            change.writes().forEach(write -> noteTimer(change, write));
        }
    }

    /// Only the put of a value sets a timer, and an erasure leaves the timer's row.
    private void noteTimer(Change change, Change.Write write) {
        if (Timer.isRow(write.key())
                && write.value() instanceof Value.Binary
                && byKey.get(Timer.keyOf(write.key())) instanceof Lacking lacking
                && lacking.revision == change.revision()) {
            Change.Write owing = Timer.of(write.value()).adds().isEmpty() ? null : write;
            byKey.put(lacking.key, new Lacking(lacking.key, lacking.revision, lacking.transaction, true, owing));
        }
    }

    /// In the order of the keys.
    public Collection<Lacking> lacking() {
        return byKey.values();
    }

    /// Gives each key that owes something an empty value that is due at once. It then lapses as any other key does, so
    /// its adds land exactly once. Call after the cut's other rows.
    public void giveBack(BiConsumer<Bytes, KeyState> rows) {
        for (Lacking lacking : byKey.values()) {
            if (lacking.timer instanceof Change.Write row) {
                Timer timer = Timer.of(row.value());
                long setAtMillis = Timer.deadlineMillis(row.key()) - TimerClock.spanMillis(timer);
                Timer due = new Timer(1, timer.adds());
                rows.accept(row.key(), KeyState.ABSENT);
                rows.accept(
                        lacking.key, new KeyState(lacking.revision, lacking.transaction, new Value.Text(Bytes.EMPTY)));
                rows.accept(
                        CollectionRecords.timerRow(lacking.key, due, setAtMillis),
                        new KeyState(lacking.revision, lacking.transaction, due.toValue()));
            }
        }
    }
}
