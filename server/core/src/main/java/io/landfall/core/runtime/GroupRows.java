package io.landfall.core.runtime;

import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// One group's stored rows. Slow work happens elsewhere, and callbacks come on the group's thread.
public interface GroupRows {
    enum Table {
        /// A few small rows, all loaded when the member starts.
        STATE,
        KEYS,
        HISTORY
    }

    interface Writer {
        void put(Table table, byte[] key, byte[] value);

        /// Puts a copy of parts of two arrays, which the caller may then change.
        default void put(Table table, byte[] key, int keyAt, int keyBytes, byte[] value, int valueAt, int valueBytes) {
            put(
                    table,
                    Arrays.copyOfRange(key, keyAt, keyAt + keyBytes),
                    Arrays.copyOfRange(value, valueAt, valueAt + valueBytes));
        }

        default void put(Table table, byte[] key, Encoder value) {
            put(table, key, 0, key.length, value.buffer(), 0, value.size());
        }

        /// Puts into [Table#HISTORY] a copy of a row that [Table#KEYS] had before this write. Call it before that row
        /// is put or deleted. The copy may take effect earlier than the rest, so a crash may leave it alone.
        void copyToHistory(byte[] key, byte[] historyKey);

        void delete(Table table, byte[] key);

        /// Deletes from `start` up to but not including `end`. The same write must put nothing there.
        void deleteRange(Table table, byte[] start, byte[] end);
    }

    /// The rows at one moment.
    interface View {
        byte @Nullable [] get(Table table, byte[] key);

        /// Visits rows in key order from `start`, until the visitor returns false.
        void scan(Table table, byte[] start, BiPredicate<byte[], byte[]> visitor);

        /// Visits rows downward, from the last before `end` to `start` inclusive, until the visitor returns false.
        /// `start` must not be above `end`.
        void scanBack(Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor);
    }

    /// Atomic, and in order. `writes` runs on another thread, so it must use only what nothing else will change.
    void write(Consumer<Writer> writes, Runnable written);

    /// A write that depends on the rows as the writes before it left them. It holds up later writes, so keep it short.
    <T> void rewrite(BiFunction<View, Writer, T> writes, Consumer<T> written);

    /// Lets the writes so far leave out the copies that would go below this key of [Table#HISTORY], so that they do
    /// not wait for room on the disk.
    default void skipCopiesBelow(byte[] historyKey) {}

    /// Runs one step of a sweep that writes rows again, once the disk can take it. That may be at once.
    default void whenRewritesFit(Runnable step) {
        step.run();
    }

    /// Finds a row of [Table#KEYS], or null. May call back at once.
    ///
    /// @param mostBytes a longer row may be cut to this length
    void lookUp(Bytes key, int mostBytes, Consumer<byte @Nullable []> found);

    /// Reads for the group's own work. `reader` runs on another thread, and must bound what it reads.
    <T> void read(Function<View, T> reader, Consumer<T> result);

    /// Reads the answer to a request. `reader` runs on another thread, and may be stopped and run again. There is no
    /// result if the asker has gone, or has been told that there is no room for the answer.
    void read(ReplyAddress asker, Function<View, Optional<Message>> reader, Consumer<Optional<Message>> result);
}
