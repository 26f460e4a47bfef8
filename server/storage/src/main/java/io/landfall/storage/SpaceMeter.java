package io.landfall.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.storage.Store.Space;
import io.landfall.storage.Store.Table;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.rocksdb.ColumnFamilyHandle;

/// Measures the store's [Space] in the background, so that nobody who asks waits for the disk.
final class SpaceMeter implements Runnable {
    private static final Duration PAUSE = Duration.ofMillis(100);

    /// The free space is read at each turn. The rest costs more, and is too only while less is free than the store
    /// holds and this. Otherwise what a flush has written counts twice for a moment.
    private static final long AMPLE_BYTES = 4L << 30;

    private static final int TURNS_BETWEEN_READINGS = 20;

    /// What RocksDB reports for the buffers of a family that has no rows in them is no more than this.
    private static final long EMPTY_BUFFER_BYTES = 64 << 10;

    /// What changes only when the store is written, flushed or merged.
    ///
    /// @param fileBytes of its live files
    /// @param largestBytes the most that one merge rewrites
    /// @param keysBytes the same, of the keys alone
    private record Contents(
            long fileBytes, long unflushedBytes, long largestBytes, long keysBytes, long writtenBytes) {}

    private record Reading(Contents contents, long totalBytes, long freeBytes, long mergedBytes, long toMergeBytes) {}

    private final Database database;
    private final WriteBuffers buffers;
    private final File folder;
    private final long disk;
    private volatile Reading reading;

    SpaceMeter(Database database, WriteBuffers buffers) {
        this.database = database;
        this.buffers = buffers;
        folder = database.folder().toFile();
        disk = identify(database.folder());
        reading = read(contents());
    }

    /// Containers on one machine see the same boot and the same device. A system that shows neither gets a number of
    /// its own.
    private static long identify(Path folder) {
        try {
            String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
            byte[] name = (boot + Files.getAttribute(folder, "unix:dev")).getBytes(UTF_8);
            return UUID.nameUUIDFromBytes(name).getLeastSignificantBits();
        } catch (IOException _) {
            return UUID.randomUUID().getLeastSignificantBits();
        }
    }

    /// Whatever was written since the last reading counts as unflushed.
    Space space() {
        Reading last = reading;
        long unflushed = unflushedBytes(last);
        long rewritten = last.contents.largestBytes + unflushed;
        return new Space(
                disk,
                last.totalBytes,
                last.freeBytes,
                last.contents.fileBytes + unflushed,
                unflushed,
                last.mergedBytes,
                last.toMergeBytes,
                rewritten + rewritten / 8);
    }

    private long unflushedBytes(Reading last) {
        return last.contents.unflushedBytes + buffers.writtenBytes() - last.contents.writtenBytes;
    }

    /// What the store may still be given, beside what it keeps free.
    long spareBytes() {
        return spareBytes(reading);
    }

    private long spareBytes(Reading last) {
        DiskRoom room = database.room();
        return last.freeBytes - room.sharers() * unflushedBytes(last) - last.toMergeBytes - room.keptBytes();
    }

    /// The same, beside the room that each store on the disk needs to rewrite any one family of its keys. The merges
    /// that are running may use that room, since they give it back.
    long ampleBytes() {
        Reading last = reading;
        long family = last.contents.keysBytes + unflushedBytes(last);
        long forRewrites = database.room().sharers() * (family + family / 16);
        return spareBytes(last) - Math.max(0, forRewrites - last.mergedBytes - last.toMergeBytes);
    }

    /// For a caller that may wait for the disk.
    synchronized void measure() {
        reading = read(contents());
    }

    @Override
    public void run() {
        try {
            for (long turn = 1; ; turn++) {
                Thread.sleep(PAUSE);
                update(turn % TURNS_BETWEEN_READINGS == 0);
            }
        } catch (InterruptedException | StoreFailure _) {
            // The store is closing, or has already reported the failure.
        }
    }

    private synchronized void update(boolean isDue) {
        DiskSize size = database.diskSize();
        long free = size.freeBytes();
        Reading last = reading;
        if (isDue || (free != last.freeBytes && free < last.contents.fileBytes + AMPLE_BYTES)) {
            measure();
        } else {
            reading = new Reading(last.contents, size.totalBytes(), free, last.mergedBytes, last.toMergeBytes);
        }
    }

    private Reading read(Contents contents) {
        long reserved = database.room().reservedBytes();
        long merged = reserved > 0 ? Math.min(reserved, bytesOutsideTheLiveFiles()) : 0;
        DiskSize size = database.diskSize();
        return new Reading(contents, size.totalBytes(), size.freeBytes(), merged, reserved - merged);
    }

    private Contents contents() {
        long written = buffers.writtenBytes();
        long unflushed = buffers.bufferedBytes();
        long files = 0;
        long largest = 0;
        long keys = 0;
        for (ColumnFamilyHandle family : database.families().all()) {
            long tables = database.property(family, "live-sst-files-size");
            unflushed += Math.max(0, database.property(family, "cur-size-all-mem-tables") - EMPTY_BUFFER_BYTES);
            files += tables;
            largest = Math.max(largest, tables);
            keys = database.families().of(Table.KEYS).contains(family) ? Math.max(keys, tables) : keys;
        }
        long blobs = database.property(database.families().of(Table.HISTORY).getFirst(), "live-blob-file-size");
        return new Contents(files + blobs, unflushed, Math.max(largest, SpaceReclaimer.sliceOf(blobs)), keys, written);
    }

    private long bytesOutsideTheLiveFiles() {
        Set<String> live = database.liveFiles();
        return Stream.of(Objects.requireNonNullElse(folder.list(), new String[0]))
                .filter(name -> (name.endsWith(".sst") || name.endsWith(".blob")) && !live.contains(name))
                .mapToLong(name -> new File(folder, name).length())
                .sum();
    }
}
