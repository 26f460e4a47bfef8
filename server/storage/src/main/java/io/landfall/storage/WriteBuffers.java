package io.landfall.storage;

import io.landfall.storage.Store.Glimpse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Keeps each group's writes from RocksDB for as long as it can, which is usually until the next flush. It then
/// *drains* the group's [WriteBuffer]: RocksDB gets all of it as one sorted batch. So a row that is rewritten meanwhile
/// costs RocksDB nothing, and the others are inserted in order. `journal/write-buffers.md` has the measurements.
///
/// Invariant: RocksDB holds a group's writes up to some one of them, each of them whole, and the buffer holds the rest.
/// So whenever RocksDB flushes, and whatever a crash then leaves, a group's applied index agrees with its rows.
///
/// A lookup asks the buffer and then RocksDB. Any other reader drains the buffer first.
final class WriteBuffers implements AutoCloseable {
    /// What the groups of one writing thread share. Their buffers change only under its lock.
    private final class Lane {
        /// Fair, so that a flush which drains one buffer after another lets writes in between.
        final Lock lock = new ReentrantLock(true);

        final EncodedRows drained = new EncodedRows(mostBytesOfOne);
        final BatchWriter batches = new BatchWriter(database);
    }

    private final Database database;
    private final Generations generations;
    private final ChunkPool pool;
    private final int mostBytesOfOne;
    private final List<Lane> lanes;
    private final Map<Integer, WriteBuffer> byGroup = new ConcurrentHashMap<>();
    private final LongAdder written = new LongAdder();

    /// @param bytes for all groups. One may take a part of it, which bounds the time that its draining takes.
    WriteBuffers(Database database, Generations generations, int lanes, long bytes) {
        this.database = database;
        this.generations = generations;
        pool = new ChunkPool(bytes);
        mostBytesOfOne = (int) (bytes / 40);
        this.lanes = Stream.generate(Lane::new).limit(lanes).toList();
    }

    /// Writes to the group's live rows.
    ///
    /// @param displacedBytes see [BatchWriter#write]
    void write(int group, EncodedRows write, long displacedBytes) {
        WriteBuffer buffer = byGroup.computeIfAbsent(group, _ -> new WriteBuffer(pool));
        inLane(group, write, lane -> {
            if (write.size() > mostBytesOfOne - buffer.size() || !buffer.append(write, displacedBytes)) {
                drain(group, buffer, lane);
                lane.batches.write(generations.live().of(group), write, displacedBytes);
            }
        });
    }

    /// Writes to a generation that is not live, and so has no buffer.
    void writeSpare(KeyPrefix prefix, EncodedRows write) {
        inLane(prefix.group(), write, lane -> lane.batches.write(prefix, write, 0));
    }

    private void inLane(int group, EncodedRows write, Consumer<Lane> task) {
        database.requireOpen();
        database.backgroundRate().count(write.size());
        written.add(write.size());
        try {
            inLane(group, task);
        } catch (OutOfMemoryError e) {
            // Memory outside the heap does not end the JVM when it runs out, and a later write must not land alone.
            throw database.fail(
                    new StoreFailure(StoreFailure.Kind.OTHER, "group " + group + " failed to save: " + e, e));
        }
    }

    private void inLane(int group, Consumer<Lane> task) {
        Lane lane = lanes.get(Math.floorMod(group, lanes.size()));
        lane.lock.lock();
        try {
            task.accept(lane);
        } finally {
            lane.lock.unlock();
        }
    }

    /// Returns when RocksDB has every write of the group that had finished. Call it before the live generation changes.
    void drain(int group) {
        WriteBuffer buffer = byGroup.get(group);
        if (buffer != null && buffer.size() > 0) {
            inLane(group, lane -> drain(group, buffer, lane));
        }
    }

    /// One group after another, so that it takes one core.
    void drainAll(Predicate<WriteBuffer> wanted) {
        byGroup.forEach((group, buffer) -> {
            if (wanted.test(buffer)) {
                drain(group);
            }
        });
    }

    private void drain(int group, WriteBuffer buffer, Lane lane) {
        if (buffer.size() > 0) {
            lane.drained.clear();
            buffer.copyTo(lane.drained);
            lane.batches.write(generations.live().of(group), lane.drained, buffer.displacedBytes());
            buffer.clear();
        }
    }

    /// A buffer keeps its index for the next rows. One that has had none since it was last drained gives it up.
    void dropIdleIndexes() {
        byGroup.forEach((group, buffer) -> inLane(group, _ -> {
            if (buffer.size() == 0) {
                buffer.clear();
            }
        }));
    }

    long bytesOf(int group) {
        return byGroup.get(group) instanceof WriteBuffer buffer ? buffer.size() : 0;
    }

    Set<Integer> groups() {
        return Set.copyOf(byGroup.keySet());
    }

    /// What all groups have been given since the store was opened.
    long writtenBytes() {
        return written.sum();
    }

    long bufferedBytes() {
        return byGroup.values().stream().mapToLong(WriteBuffer::size).sum();
    }

    boolean hasIndex(int group) {
        WriteBuffer buffer = byGroup.get(group);
        return buffer != null && buffer.hasIndex();
    }

    /// As [Database#get]. The result is right if the prefix is still the live one afterwards.
    byte @Nullable [] get(KeyPrefix prefix, byte[] key, IntUnaryOperator cut) {
        Glimpse found = buffered(prefix.group(), key);
        return found == null ? database.get(prefix, key, cut) : Database.cut(found.row(), cut);
    }

    /// The last change to a key, unless RocksDB has it.
    @Nullable
    Glimpse buffered(int group, byte[] key) {
        database.requireOpen();
        return byGroup.get(group) instanceof WriteBuffer buffer ? buffer.find(key) : null;
    }

    /// As [Database#glimpse], on the same condition.
    Glimpse glimpse(KeyPrefix prefix, byte[] key, BooleanSupplier maySearch) {
        database.requireOpen();
        WriteBuffer buffer = byGroup.get(prefix.group());
        Glimpse found = buffer == null ? null : buffer.glimpse(key);
        if (found != null) {
            return found;
        }
        return maySearch.getAsBoolean() ? database.glimpse(prefix, key) : Glimpse.UNKNOWN;
    }

    /// Drops what is buffered, as a crash would. Call it once the database is closed, so that nobody reads on without
    /// those writes, and no more are being made.
    @Override
    public void close() {
        byGroup.forEach((group, buffer) -> inLane(group, _ -> buffer.clear()));
        pool.close();
    }
}
