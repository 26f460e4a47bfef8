package io.landfall.replication.member;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One block of the shared log, from its first record until it is durable.
final class LogBlock {
    /// The position of a block that is not durable, which is above every real one.
    static final long NOT_YET = Long.MAX_VALUE;

    private long position = NOT_YET;
    private @Nullable List<Runnable> waiters;

    static LogBlock durableAt(long position) {
        LogBlock block = new LogBlock();
        block.position = position;
        return block;
    }

    boolean isDurable() {
        return position != NOT_YET;
    }

    long position() {
        return position;
    }

    void whenDurable(Runnable task) {
        if (isDurable()) {
            task.run();
            return;
        }
        if (waiters == null) {
            waiters = new ArrayList<>();
        }
        waiters.add(task);
    }

    void becomeDurable(long at) {
        position = at;
        if (waiters != null) {
            waiters.forEach(Runnable::run);
            waiters = null;
        }
    }
}
