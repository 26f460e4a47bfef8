package io.landfall.server.process;

import io.landfall.replication.log.FileSharedLog;
import io.landfall.server.common.NodeIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Slowly reads the log and the identity, which otherwise only a start would check. They could rot on one node after
/// another, until a common restart found more bad disks than a group can survive. The store has its own scrubber.
///
/// Its thread must not be interrupted, since that would close the file that it is reading.
record FolderScrubber(DataFolder folder, NodeIdentity identity, FileSharedLog log) implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(FolderScrubber.class);

    /// About a gigabyte an hour.
    private static final int STEP_BYTES = 1 << 20;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);
    private static final Duration BETWEEN_STEPS = Duration.ofSeconds(4);
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(30);

    /// A busy log is trimmed faster than it is read, so the identity cannot wait for its end.
    private static final int MOST_STEPS_IN_A_ROUND = 100;

    @Override
    public void run() {
        try {
            for (long next = 0; ; ) {
                watchTailFor(BETWEEN_ROUNDS);
                healIdentity();
                next = log.scrub(next, STEP_BYTES);
                for (int steps = 1; next != 0 && steps < MOST_STEPS_IN_A_ROUND; steps++) {
                    watchTailFor(BETWEEN_STEPS);
                    next = log.scrub(next, STEP_BYTES);
                }
            }
        } catch (InterruptedException _) {
            // The process is ending.
        }
    }

    /// The log checks its tail at each write, and an idle one has none.
    private void watchTailFor(Duration pause) throws InterruptedException {
        for (long looks = pause.dividedBy(BETWEEN_LOOKS); looks > 0; looks--) {
            Thread.sleep(BETWEEN_LOOKS);
            log.checkTail();
        }
    }

    private void healIdentity() {
        try {
            folder.healIdentity(identity);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot check or rewrite the identity in {} ({}). Check the disk.", folder.root(), e.toString());
        }
    }
}
