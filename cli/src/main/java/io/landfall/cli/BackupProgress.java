package io.landfall.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.backup.Reporter;
import java.util.Locale;

/// Shows how a backup or a restore is going, on standard error.
final class BackupProgress implements Reporter {
    private static final long BETWEEN_LINES_NANOS = SECONDS.toNanos(2);

    /// Empty while nothing is shown.
    private String stage = "";

    private long total;
    private long done;
    private long startNanos;
    private long shownNanos;

    static String size(long bytes) {
        return bytes < 1_000_000
                ? Math.ceilDiv(bytes, 1000) + " kB"
                : String.format(Locale.ROOT, "%,.1f MB", bytes / 1e6);
    }

    @Override
    public void say(String sentence) {
        System.err.println(Words.printable(sentence));
    }

    @Override
    public synchronized void begin(String next, long bytes) {
        stage = next;
        total = bytes;
        done = 0;
    }

    @Override
    public synchronized void advance(long bytes) {
        long now = System.nanoTime();
        if (done == 0) {
            // A download may have come first.
            startNanos = now;
            shownNanos = now;
        }
        done += bytes;
        if (!stage.isEmpty() && now - shownNanos >= BETWEEN_LINES_NANOS) {
            shownNanos = now;
            say(stage + " " + size(done) + (total > 0 ? " of " + size(total) : "") + ", at "
                    + size((long) (done * 1e9 / (now - startNanos))) + " a second");
        }
    }
}
