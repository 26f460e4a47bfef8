package io.landfall.cli;

import io.landfall.local.Resizing;
import java.time.Duration;

/// Prints how many groups are left to move, once a second, and why they wait.
final class MoveProgress implements Resizing.Progress {
    /// Whoever watches the progress can decide when to give up.
    static final Duration NO_LIMIT = Duration.ofDays(365);

    private long nextNanos = System.nanoTime();

    @Override
    public void stalled(String reason) {
        System.err.println(reason);
    }

    @Override
    public void groupsLeft(int count) {
        if (System.nanoTime() - nextNanos >= 0) {
            nextNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
            System.err.println("Groups left to move: " + count);
        }
    }
}
