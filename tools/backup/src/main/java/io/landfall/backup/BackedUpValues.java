package io.landfall.backup;

import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import io.landfall.api.Before;
import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.model.Change;
import io.landfall.core.model.Timer;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.undo.OldValues;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/// Finds what a write replaced in a backup that has both that write and all of its collection from before it.
public final class BackedUpValues implements OldValues {
    private final BackupFolder folder;
    private final String cluster;

    /// @param cluster the ID of the one whose transactions are to be undone
    public BackedUpValues(BackupFolder folder, String cluster) {
        this.folder = folder;
        this.cluster = cluster;
    }

    @Override
    public Map<Replacement, Before> find(Set<Replacement> wanted) {
        folder.requireOnlyOf(cluster);
        Map<Replacement, Before> found = new HashMap<>();
        for (Supplier<Chain> each : folder.chains().reversed()) {
            if (found.size() == wanted.size()) {
                break;
            }
            Chain chain = each.get();
            try {
                search(chain, wanted, found);
            } finally {
                chain.release();
            }
        }
        return found;
    }

    private static void search(Chain chain, Set<Replacement> wanted, Map<Replacement, Before> found) {
        Map<String, List<Replacement>> byCollection =
                wanted.stream().collect(groupingBy(each -> each.key().collection()));
        Map<Integer, Search> searches = new HashMap<>();
        chain.manifest.collections().forEach(group -> {
            if (byCollection.get(chain.manifest.collection(group).getName()) instanceof List<Replacement> some) {
                searches.put(group, new Search(some, found));
            }
        });
        chain.read(chain.bytes(), frame -> searches.containsKey(frame.group()), (frame, records) -> {
            if (searches.get(frame.group()) instanceof Search search) {
                search.read(frame, new Decoder(records));
            }
        });
    }

    /// Of one collection, whose rows come before its changes.
    private static final class Search {
        private record Version(long revision, Value value) {}

        private final Map<Bytes, List<Replacement>> wanted;
        private final Map<Replacement, Before> found;
        private final Map<Bytes, Version> versions = new HashMap<>();

        /// The latest revision that gave each key an expiry. That holds only while the key has the same one.
        private final Map<Bytes, Long> timers = new HashMap<>();

        private long rowsReadAt;

        Search(List<Replacement> wanted, Map<Replacement, Before> found) {
            this.wanted = wanted.stream()
                    .collect(groupingBy(each -> Bytes.of(each.key().key())));
            this.found = found;
        }

        void read(Frame frame, Decoder records) {
            if (!frame.isLog()) {
                rowsReadAt = frame.after();
                CollectionRecords.forEachKey(records, (key, state) -> note(key, state.revision(), state.value()));
                return;
            }
            while (records.hasMore()) {
                Change change = CollectionRecords.readChange(records);
                if (change.revision() > rowsReadAt) {
                    change.writes().forEach(write -> answer(change, write.key()));
                }
                change.writes().forEach(write -> note(write.key(), change.revision(), write.value()));
            }
        }

        private void note(Bytes key, long revision, Value value) {
            if (wanted.containsKey(key)) {
                versions.put(key, new Version(revision, value));
            } else if (Timer.isRow(key) && value instanceof Value.Binary && wanted.containsKey(Timer.keyOf(key))) {
                timers.merge(Timer.keyOf(key), revision, Math::max);
            }
        }

        private void answer(Change change, Bytes key) {
            Version last = versions.get(key);
            if (last == null || last.revision == timers.getOrDefault(key, -1L)) {
                return;
            }
            for (Replacement each : wanted.getOrDefault(key, List.of())) {
                if (each.revision() == change.revision()
                        && Bytes.of(each.transaction()).equals(change.transaction())) {
                    Before.Builder before = Before.newBuilder();
                    switch (last.value) {
                        case Value.Int(long number) ->
                            found.put(each, before.setInt(number).build());
                        case Value.Text(Bytes text) ->
                            found.put(each, before.setText(text.toString()).build());
                        case Value.Binary(Bytes bytes) ->
                            found.put(
                                    each,
                                    before.setBytes(ByteString.copyFrom(bytes.array()))
                                            .build());
                        // The cluster would have known that by itself, so this delete stands for an erased value.
                        case Value.Absent _ -> {}
                    }
                }
            }
        }
    }
}
