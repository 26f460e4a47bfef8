package io.landfall.server.catalog;

import java.util.ArrayDeque;
import java.util.Queue;

/// Says which version of the catalog this process already knew a fixed time ago. Its events are at least that old,
/// whoever has led the directory since.
public final class VersionAges {
    private record Seen(int version, long nanos) {}

    private final long ageNanos;
    private final Queue<Seen> young = new ArrayDeque<>();
    private int latest;
    private int aged;

    public VersionAges(long ageNanos) {
        this.ageNanos = ageNanos;
    }

    public void seen(int version, long nowNanos) {
        if (version < latest) {
            // The catalog follows another history now, in which the same numbers stand for other events.
            young.clear();
            aged = 0;
        }
        if (version != latest) {
            young.add(new Seen(version, nowNanos));
            latest = version;
        }
        while (young.peek() instanceof Seen oldest && nowNanos - oldest.nanos > ageNanos) {
            aged = young.remove().version;
        }
    }

    public int agedVersion() {
        return aged;
    }
}
