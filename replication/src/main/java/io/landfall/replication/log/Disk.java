package io.landfall.replication.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/// One folder of files. Power loss may undo any change that has not been synced. Any thread may call.
public interface Disk {
    /// In order of name.
    List<String> list() throws IOException;

    /// Creates the file if there is none.
    File open(String name) throws IOException;

    /// An open file stays usable under its new name.
    void rename(String from, String to) throws IOException;

    void delete(String name) throws IOException;

    /// Makes creations, renames and deletions durable.
    void syncFolder() throws IOException;

    interface File extends AutoCloseable {
        long size() throws IOException;

        /// Fills the buffer, or throws if the file ends first.
        void read(long offset, ByteBuffer into) throws IOException;

        void write(long offset, ByteBuffer bytes) throws IOException;

        /// Makes the content and the size durable.
        void sync() throws IOException;

        @Override
        void close() throws IOException;
    }
}
