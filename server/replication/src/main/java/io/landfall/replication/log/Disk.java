package io.landfall.replication.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/// One folder of files. Any thread may call.
///
/// Power loss may undo any change that has not been synced, and keep a later one: any creation, rename or deletion,
/// any sector of a write, and any part of a file's growth. A write that fails may have written a part. A file that
/// has been closed fails every call. `DiskContractTest` holds the real disk and the simulated one to what can be
/// tested without cutting the power.
public interface Disk {
    /// In order of name.
    List<String> list() throws IOException;

    /// Creates the file if there is none.
    File open(String name) throws IOException;

    /// Creates the file if there is none. The offset is at most its size.
    default Appender appendTo(String name, long offset) throws IOException {
        File file = open(name);
        return new Appender() {
            private long end = offset;

            @Override
            public void append(ByteBuffer bytes) throws IOException {
                int count = bytes.remaining();
                file.write(end, bytes);
                end += count;
            }

            @Override
            public void sync() throws IOException {
                file.sync();
            }

            @Override
            public void close() throws IOException {
                file.close();
            }
        };
    }

    /// An open file stays usable under its new name.
    void rename(String from, String to) throws IOException;

    void delete(String name) throws IOException;

    /// Makes creations, renames and deletions durable.
    void syncFolder() throws IOException;

    /// Asks that the next read of the file's first bytes come from the disk itself, and not from a cache.
    default void evict(String name, long bytes) {}

    /// Whether the name is known to stand for no file by now, or for another than the one that was opened.
    default boolean isReplaced(String name, File opened) {
        return false;
    }

    /// For the reads of one file.
    default FileReadRetries newRetries() {
        return new FileReadRetries(FileReadRetries.Consent.ALWAYS);
    }

    /// Leaves a hint of which segment is the newest, for an export. Call once its name is durable.
    default void noteNewest(String name) {}

    /// Writes a file from some offset on. Up to a block of what follows the last write may become zeros, also beyond
    /// the file's end. One thread calls at a time.
    interface Appender extends AutoCloseable {
        void append(ByteBuffer bytes) throws IOException;

        /// Makes the content and the size durable.
        void sync() throws IOException;

        @Override
        void close() throws IOException;
    }

    interface File extends AutoCloseable {
        long size() throws IOException;

        /// Fills the buffer, or throws if the file ends first. A bad sector may read as anything.
        void read(long offset, ByteBuffer into) throws IOException;

        void write(long offset, ByteBuffer bytes) throws IOException;

        /// Makes the content and the size durable.
        void sync() throws IOException;

        @Override
        void close() throws IOException;
    }
}
