package io.landfall.core.runtime;

import io.landfall.core.wire.Encoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/// What a replica has applied and not yet saved, as encoded records in buffers that it borrows. No record spans two.
///
/// Invariant: a buffer that a save has taken is not written or lent again until that save has finished.
public final class UnsavedRecords {
    /// An [Encoder] grows unless it has room for the longest number, however short the one that it is given.
    private static final int NUMBERS_BYTES = 64;

    private final SpareBuffers spares;
    private final Deque<List<Encoder>> saving = new ArrayDeque<>();
    private List<Encoder> fresh = new ArrayList<>();
    /// The room that the fresh ones have taken.
    private long freshBytes;

    public UnsavedRecords(SpareBuffers spares) {
        this.spares = spares;
    }

    /// Where to write the next record, which may have a few numbers and lengths besides this many bytes.
    public Encoder add(int bytes) {
        Encoder last = fresh.isEmpty() ? null : fresh.getLast();
        if (last == null || last.buffer().length - last.size() < bytes + NUMBERS_BYTES) {
            // Only records are charged for, so a whole buffer for each of thousands of quiet groups would be too much.
            last = freshBytes < SpareBuffers.BUFFER_BYTES / 4
                    ? new Encoder((int) freshBytes + bytes + NUMBERS_BYTES)
                    : spares.take(bytes + NUMBERS_BYTES);
            freshBytes += last.buffer().length;
            fresh.add(last);
        }
        return last;
    }

    /// Those that no save has taken, oldest first.
    public List<Encoder> fresh() {
        return fresh;
    }

    /// Hands the fresh ones to a save, which may read them on any thread.
    public List<Encoder> take() {
        saving.add(fresh);
        freshBytes = 0;
        fresh = new ArrayList<>();
        return saving.getLast();
    }

    /// Call once for each [#take], when one more save has finished. Saves take effect in order, so the oldest has.
    public void saved() {
        saving.remove().forEach(spares::giveBack);
    }
}
