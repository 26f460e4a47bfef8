package io.landfall.server.process;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Holds a salvage back until the disk has room for it.
///
/// The damaged state may be a last copy, so only a person may delete it to make room. A salvage that began without
/// room would fill the disk and stop the node, and would do so again each time that a supervisor started it.
final class SalvageRoom {
    private static final Logger LOG = LoggerFactory.getLogger(SalvageRoom.class);
    private static final long MIB = 1 << 20;
    private static final Duration POLL = Duration.ofSeconds(1);
    private static final int POLLS_PER_WARNING = 600;

    private SalvageRoom() {}

    /// Returns at once if the state is not marked as damaged.
    static void await(DataFolder folder) throws IOException {
        long freeBefore = free(folder);
        Optional<Path> damaged = folder.takeDamagedState();
        if (damaged.isEmpty()) {
            return;
        }
        // Taking the damaged state has deleted any unfinished copy of it.
        long needed = needed(size(damaged.get()), freeBefore, free(folder));
        for (int polls = 0; free(folder) < needed; polls++) {
            if (polls % POLLS_PER_WARNING == 0) {
                LOG.error(
                        "The state is damaged, and saving what can be read of it needs {} MiB of free space, but there"
                                + " are {}. This node waits, and goes on by itself once there is room. Or, if `landfall"
                                + " status` shows every group serving: stop this node, delete {}, and start it.",
                        Math.ceilDiv(needed, MIB),
                        free(folder) / MIB,
                        damaged.get());
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    /// A copy is about as large as its original. But if an earlier try left the disk full, then the room that it had
    /// was too little, whatever the estimate says.
    ///
    /// @param freeBefore the free bytes while the copy of an earlier try was still there
    static long needed(long damagedBytes, long freeBefore, long freeNow) {
        long margin = damagedBytes / 8 + MIB;
        return (freeBefore < margin ? Math.max(damagedBytes, freeNow) : damagedBytes) + margin;
    }

    private static long free(DataFolder folder) throws IOException {
        return Files.getFileStore(folder.root()).getUsableSpace();
    }

    private static long size(Path state) throws IOException {
        try (Stream<Path> files = Files.list(state)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        }
    }
}
