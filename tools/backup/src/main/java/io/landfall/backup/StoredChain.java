package io.landfall.backup;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;

/// The bytes of one [Chain]: a manifest, and numbered files that only grow. Its `toString` says where it is.
interface StoredChain {
    /// One thread may read it. Its `toString` says where it is.
    interface DataFile extends Closeable {
        /// Throws a [BackupException] if the file ends before those bytes do.
        byte[] read(long at, int length) throws IOException;
    }

    /// One thread at a time may call, and another may run a [Save] meanwhile. Saves run in order.
    interface Appender extends Closeable {
        void append(ByteBuffer head, byte[] records) throws IOException;

        /// Prepares to save all that has been appended so far.
        Save prepare(Supplier<byte[]> manifest) throws IOException;
    }

    interface Save {
        /// Returns once the store has confirmed the bytes and their manifest. A crash leaves both or neither.
        void run() throws IOException;
    }

    String name();

    /// The one that was saved last.
    byte[] manifest() throws IOException;

    /// Whether the store would refuse more.
    boolean isClosed();

    /// Only saved bytes can be read.
    DataFile open(int file) throws IOException;

    /// Frees whatever reading has kept on this machine. It can still be read.
    void release();

    /// @param files the manifest's lengths, which the appender keeps up to date
    Appender appender(List<Long> files);

    /// Makes this draft the newest chain. Neither may have an open appender.
    StoredChain publish(StoredChain predecessor) throws IOException;
}
