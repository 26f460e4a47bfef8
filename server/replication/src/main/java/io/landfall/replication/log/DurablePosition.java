package io.landfall.replication.log;

import org.jspecify.annotations.Nullable;

/// How far the log is durable, kept outside its disk in memory that outlives the process but not the machine.
/// Nothing on a disk can show that the disk is an old copy; this can. One call at a time.
public interface DurablePosition extends AutoCloseable {
    /// @param start the log keeps every block from here
    /// @param end the log is durable up to here
    /// @param history a digest of all that was ever written before `end`
    /// @param run the run of the node that wrote the note
    record Mark(long start, long end, long history, long run) {}

    @Nullable
    Mark read();

    /// Atomic, even if the process is killed. Null erases the note.
    void write(@Nullable Mark mark);

    @Override
    default void close() {}

    /// A note that lasts as long as the object does.
    final class InMemory implements DurablePosition {
        private @Nullable Mark mark;

        @Override
        public @Nullable Mark read() {
            return mark;
        }

        @Override
        public void write(@Nullable Mark mark) {
            this.mark = mark;
        }
    }
}
