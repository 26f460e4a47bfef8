package io.landfall.raft.harness;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A write-ahead log whose records become durable in order, and only when told to.
public final class ModelDisk implements RaftStore {
    private static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private final Queue<Runnable> unsynced = new ArrayDeque<>();
    private final TreeMap<Long, LogEntry> entries = new TreeMap<>();
    private final Map<Long, TreeMap<Integer, SnapshotChunk>> partialSnapshots = new HashMap<>();
    private RaftTermPersistentState term =
            MODELS.createRaftTermPersistentStateBuilder().setTerm(0).build();
    private @Nullable RaftEndpointPersistentState endpoint;
    private @Nullable RaftGroupMembersView initialMembers;
    private @Nullable SnapshotEntry snapshot;
    private long syncedRecords;

    public long writtenRecords() {
        return syncedRecords + unsynced.size();
    }

    public boolean isDurable() {
        return unsynced.isEmpty();
    }

    public void syncUntil(long records) {
        for (; syncedRecords < records; syncedRecords++) {
            unsynced.remove().run();
        }
    }

    /// Loses all the unsynced records, or tears them at any record.
    public void losePower(Random random) {
        syncUntil(syncedRecords + (random.nextBoolean() ? 0 : random.nextInt(unsynced.size() + 1)));
        unsynced.clear();
        partialSnapshots.clear();
    }

    /// Exactly what is durable, or nothing if the replica never got as far as starting.
    public Optional<RestoredRaftState> recover() {
        if (endpoint == null || initialMembers == null) {
            return Optional.empty();
        }
        long snapshotIndex = snapshot == null ? 0 : snapshot.getIndex();
        List<LogEntry> tail = List.copyOf(entries.tailMap(snapshotIndex, false).values());
        return Optional.of(new RestoredRaftState(endpoint, initialMembers, term, snapshot, tail));
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
        unsynced.add(() -> endpoint = state);
    }

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
        unsynced.add(() -> initialMembers = members);
    }

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {
        unsynced.add(() -> term = state);
    }

    @Override
    public void persistLogEntries(List<LogEntry> batch) {
        batch.forEach(entry -> unsynced.add(() -> entries.put(entry.getIndex(), entry)));
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
        unsynced.add(() -> {
            var chunks = partialSnapshots.computeIfAbsent(chunk.getIndex(), _ -> new TreeMap<>());
            chunks.put(chunk.getSnapshotChunkIndex(), chunk);
            if (chunks.size() == chunk.getSnapshotChunkCount()) {
                partialSnapshots.remove(chunk.getIndex());
                snapshot = MODELS.createSnapshotEntryBuilder()
                        .setIndex(chunk.getIndex())
                        .setTerm(chunk.getTerm())
                        .setGroupMembersView(chunk.getGroupMembersView())
                        .setSnapshotChunks(List.copyOf(chunks.values()))
                        .build();
            }
        });
    }

    @Override
    public void truncateLogEntriesFrom(long index) {
        unsynced.add(() -> entries.tailMap(index, true).clear());
    }

    @Override
    public void truncateLogEntriesUntil(long index) {
        unsynced.add(() -> entries.headMap(index, true).clear());
    }

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {
        unsynced.add(() -> partialSnapshots.remove(index));
    }

    /// Does nothing, because the host syncs on its own schedule.
    @Override
    public void flush() {}
}
