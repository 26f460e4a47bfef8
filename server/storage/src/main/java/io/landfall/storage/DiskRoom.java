package io.landfall.storage;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/// The disk's free space, less what the merges that are running may yet write. Each counts in full until it has ended.
final class DiskRoom {
    private final LongSupplier freeBytes;
    private final AtomicLong reservedBytes = new AtomicLong();
    private volatile long keptBytes;
    private volatile boolean isShort;

    DiskRoom(LongSupplier freeBytes) {
        this.freeBytes = freeBytes;
    }

    long spareBytes() {
        return freeBytes.getAsLong() - reservedBytes.get() - keptBytes;
    }

    /// See [Store#keepFree].
    void keepFree(long bytes, boolean isShort) {
        keptBytes = bytes;
        this.isShort = isShort;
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
