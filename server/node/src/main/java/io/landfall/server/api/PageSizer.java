package io.landfall.server.api;

import static java.util.concurrent.TimeUnit.SECONDS;

/// Keeps the pages of one stream small while its reader is slow. A page is held until it has been read, and a large
/// one gains such a reader nothing.
final class PageSizer {
    static final int ANY = Integer.MAX_VALUE;
    static final int AIMED_BYTES = 256 << 10;

    private static final long SLOW_NANOS = SECONDS.toNanos(1);

    /// A socket's buffer takes several small pages at once, so one that is taken quickly shows nothing.
    private static final long REMEMBERED_NANOS = SECONDS.toNanos(30);

    private boolean isSlow;
    private long lastSlowNanos;
    private int mostEntries = ANY;

    void taken(int entries, int bytes, long sentNanos, long nowNanos) {
        if (nowNanos - sentNanos >= SLOW_NANOS) {
            isSlow = true;
            lastSlowNanos = nowNanos;
        } else if (nowNanos - lastSlowNanos >= REMEMBERED_NANOS) {
            isSlow = false;
        }
        if (!isSlow) {
            mostEntries = ANY;
        } else if (entries > 0) {
            mostEntries = Math.clamp((long) entries * AIMED_BYTES / Math.max(1, bytes), 1, ANY);
        }
    }

    /// For the next page.
    int mostEntries() {
        return mostEntries;
    }
}
