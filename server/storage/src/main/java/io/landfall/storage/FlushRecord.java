package io.landfall.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/// Records in a file of its own how far the store has been flushed.
///
/// RocksDB takes damage at the end of its manifest for a torn write. It would open as of an earlier flush, and
/// delete the later files, which may be a last copy. With this record the damage is found before anything is
/// deleted.
final class FlushRecord {
    private static final String NAME = "FLUSHED";

    private FlushRecord() {}

    /// It is not synced: a record that is lost, torn or old only checks less.
    static void write(Path folder, long sequence) throws RocksDBException {
        try (FileChannel file = FileChannel.open(folder.resolve(NAME), CREATE, WRITE)) {
            file.write(ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(sequence)
                    .putLong(~sequence)
                    .flip());
        } catch (IOException e) {
            throw new RocksDBException(new Status(Status.Code.IOError, Status.SubCode.None, e.toString()));
        }
    }

    /// Fails unless the store would open with every write that was flushed.
    static void check(Path folder, RocksOptions tuning) throws RocksDBException {
        long flushed = read(folder);
        if (flushed == 0) {
            return;
        }
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try (RocksDB rocks =
                RocksDB.openReadOnly(tuning.database(), folder.toString(), ColumnFamilies.describe(tuning), families)) {
            families.forEach(ColumnFamilyHandle::close);
            if (rocks.getLatestSequenceNumber() < flushed) {
                throw new RocksDBException(
                        new Status(Status.Code.Corruption, Status.SubCode.None, "its manifest lacks flushed files"));
            }
        } catch (RocksDBException e) {
            // A manifest can be cut so short that it does not name the tables.
            boolean lacksTables = e.getStatus() != null && e.getStatus().getCode() == Status.Code.InvalidArgument;
            throw lacksTables
                    ? new RocksDBException(new Status(Status.Code.Corruption, Status.SubCode.None, e.getMessage()))
                    : e;
        }
    }

    private static long read(Path folder) {
        try {
            ByteBuffer record = ByteBuffer.wrap(Files.readAllBytes(folder.resolve(NAME)));
            boolean intact = record.limit() == 2 * Long.BYTES && record.getLong(0) == ~record.getLong(Long.BYTES);
            return intact ? record.getLong(0) : 0;
        } catch (IOException e) {
            return 0;
        }
    }
}
