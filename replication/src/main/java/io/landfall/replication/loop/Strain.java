package io.landfall.replication.loop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/// The share of its time that one thread spends running or waiting for a core. Use it on that thread.
///
/// Waiting counts, so that a thread on a crowded machine is strained however little of a core it gets.
final class Strain {
    private static final Path SCHEDULER_TIMES = Path.of("/proc/thread-self/schedstat");
    private static final long PERIOD_NANOS = 100_000_000;
    /// Assumed where the system does not say.
    private static final double UNKNOWN = 0.75;

    private boolean measurable = true;
    private double share;
    private long readNanos;
    private long wantedNanos;

    Strain(long nowNanos) {
        readNanos = nowNanos;
    }

    double share() {
        return share;
    }

    /// It rises at once and falls slowly, since batching too little costs more than batching too much.
    void update(long nowNanos) {
        if (measurable && nowNanos - readNanos >= PERIOD_NANOS) {
            long wanted = wantedNanos();
            double latest = measurable ? (double) (wanted - wantedNanos) / (nowNanos - readNanos) : UNKNOWN;
            share = measurable ? share + (latest - share) / (latest > share ? 2 : 4) : latest;
            wantedNanos = wanted;
            readNanos = nowNanos;
        }
    }

    private long wantedNanos() {
        try {
            String[] times = Files.readString(SCHEDULER_TIMES).split(" ", -1);
            return Long.parseLong(times[0]) + Long.parseLong(times[1]);
        } catch (IOException | RuntimeException unsupported) {
            measurable = false;
            return 0;
        }
    }
}
