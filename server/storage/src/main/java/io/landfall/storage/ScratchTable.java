package io.landfall.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/// A sorted map on disk, for a tool whose work outgrows its memory. Nothing in it is durable.
public final class ScratchTable implements AutoCloseable {
    private final Path folder;
    private final Options options;
    private final WriteOptions unlogged;
    private final RocksDB db;

    public ScratchTable(Path folder) {
        this.folder = folder;
        RocksLibrary.load();
        options = new Options().setCreateIfMissing(true).setAvoidFlushDuringShutdown(true);
        unlogged = new WriteOptions().setDisableWAL(true);
        try {
            db = RocksDB.open(options, folder.toString());
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    public byte @Nullable [] get(byte[] key) {
        try {
            return db.get(key);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    public void put(byte[] key, byte[] value) {
        try {
            db.put(unlogged, key, value);
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    /// In the order of the keys. It does not see what the visitor puts.
    public void forEach(BiConsumer<byte[], byte[]> visitor) {
        try (RocksIterator rows = db.newIterator()) {
            for (rows.seekToFirst(); rows.isValid(); rows.next()) {
                visitor.accept(rows.key(), rows.value());
            }
            rows.status();
        } catch (RocksDBException e) {
            throw failure(e);
        }
    }

    private UncheckedIOException failure(RocksDBException cause) {
        return new UncheckedIOException(new IOException("cannot work in " + folder + ": " + cause.getMessage(), cause));
    }

    @Override
    public void close() {
        db.close();
        unlogged.close();
        options.close();
    }
}
