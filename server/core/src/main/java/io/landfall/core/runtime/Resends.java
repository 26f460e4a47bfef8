package io.landfall.core.runtime;

/// Decides which of the unanswered questions to one group are sent again.
///
/// Silence is more often a queue than a loss, and repeating all that is in a queue lengthens it. So a question that
/// has waited its usual time is repeated only if one that was sent later has been answered, as in TCP's RACK. A few
/// go without that evidence, as probes, which also find a leader that has moved. The rest wait several times as long,
/// so no loss can hang anything. A new leader is the caller's to notice. See `journal/credits.md`.
public final class Resends {
    /// In each usual wait.
    private static final int PROBES = 4;

    private final int longestInUsualWaits;

    /// When the newest question that has been answered was sent.
    private long answeredNanos;

    private long probesSinceNanos;
    private int probes;

    /// @param longestInUsualWaits how long a question waits at most
    public Resends(int longestInUsualWaits, long nowNanos) {
        this.longestInUsualWaits = longestInUsualWaits;
        answeredNanos = nowNanos - Long.MAX_VALUE / 4;
        probesSinceNanos = answeredNanos;
    }

    /// @param firstSentNanos of its first copy. If a late answer to that were taken for a prompt one to a repeat, all
    ///     that queues behind it would look lost
    public void answered(long firstSentNanos) {
        if (firstSentNanos - answeredNanos > 0) {
            answeredNanos = firstSentNanos;
        }
    }

    /// Says whether to send the question again now, and expects that to be done.
    ///
    /// @param sentNanos of its last copy
    public boolean takeIfDue(long sentNanos, long usualNanos, long nowNanos) {
        long waitedNanos = nowNanos - sentNanos;
        if (waitedNanos < usualNanos) {
            return false;
        }
        if (answeredNanos - sentNanos > 0 || waitedNanos >= longestInUsualWaits * usualNanos) {
            return true;
        }
        if (nowNanos - probesSinceNanos >= usualNanos) {
            probesSinceNanos = nowNanos;
            probes = 0;
        }
        if (probes == PROBES) {
            return false;
        }
        probes++;
        return true;
    }
}
