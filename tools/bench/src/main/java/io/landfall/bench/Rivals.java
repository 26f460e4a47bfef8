package io.landfall.bench;

import java.util.Arrays;

/// How evenly closed-loop clients were served.
final class Rivals {
    /// `longestWaitMs` is [Waits#INFINITE_MS] if any of them starved.
    record Summary(int clients, long fewestCommits, long mostCommits, double longestWaitMs) {}

    private final long[] commits;
    private double longestWaitMs;

    Rivals(int clients) {
        commits = new long[clients];
    }

    synchronized void record(int client, BookingFate fate, long waitNanos) {
        commits[client] += fate == BookingFate.COMMITTED ? 1 : 0;
        longestWaitMs =
                Math.max(longestWaitMs, fate.isServed() ? Math.round(waitNanos / 1e4) / 1e2 : Waits.INFINITE_MS);
    }

    synchronized Summary summary() {
        var spread = Arrays.stream(commits).summaryStatistics();
        return new Summary(commits.length, spread.getMin(), spread.getMax(), longestWaitMs);
    }
}
