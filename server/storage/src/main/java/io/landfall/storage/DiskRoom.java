package io.landfall.storage;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/// The disk's free space, less what the merges that are running may yet write. Each counts in full until it has ended.
final class DiskRoom {
    private static final long MOST_LAST_BYTES = 64 << 20;

    private final LongSupplier freeBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private volatile long keptBytes;
    private volatile int sharers = 1;
    private volatile boolean isShort;

    DiskRoom(LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
    }

    long spareBytes() {
        return freeBytes.getAsLong() - reservedBytes.get() - keptBytes;
    }

    /// A rewrite that gives space back may borrow most of what is kept, or a full disk would stay full. The node
    /// takes no entries meanwhile.
    long forGivingBack() {
        return spareBytes() + keptBytes - lastBytes();
    }

    /// Whether even such a rewrite must stop.
    boolean isExhausted() {
        return freeBytes.getAsLong() < lastBytes();
    }

    private long lastBytes() {
        return Math.min(keptBytes / 4, MOST_LAST_BYTES);
    }

    /// See [Store#keepFree].
    void keepFree(long bytes, int sharers, boolean isShort) {
        keptBytes = bytes;
        this.sharers = sharers;
        this.isShort = isShort;
    }

    long keptBytes() {
        return keptBytes;
    }

    int sharers() {
        return sharers;
    }

    boolean isShort() {
        return isShort;
    }

    long reservedBytes() {
        return reservedBytes.get();
    }

    /// The other half is for what is written meanwhile. Running out of space would stop the node.
    long forAMerge() {
        return spareBytes() / 2;
    }

    void reserve(long bytes) {
        reservedBytes.addAndGet(bytes);
    }

    void release(long bytes) {
        reservedBytes.addAndGet(-bytes);
    }
}
