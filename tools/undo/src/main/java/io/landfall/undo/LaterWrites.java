package io.landfall.undo;

import static java.util.Objects.requireNonNull;

import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Entry;
import io.landfall.api.ReadResponse;
import io.landfall.api.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Follows the keys that some landings wrote through their collections' changes, each of which it reads once.
final class LaterWrites {
    private static final int PAGE = 10_000;

    private final ClusterCalls cluster;
    private final String clusterId;
    private final Map<Key, KeyWriters> writers = new HashMap<>();

    /// The latest revision at which an erasure covers each key.
    private final Map<Key, Long> erasedThrough = new HashMap<>();

    /// By collection.
    private final Map<String, SweptKeys> swept = new HashMap<>();

    /// By collection, the revision that has been read.
    private final Map<String, Long> reached = new HashMap<>();

    LaterWrites(ClusterCalls cluster, String clusterId, List<Landing> landings) {
        this.cluster = cluster;
        this.clusterId = clusterId;
        landings.forEach(landing -> landing.writes().forEach((key, written) -> {
            KeyWriters ofKey = writers.computeIfAbsent(key, _ -> new KeyWriters());
            if (!written.write().hasDelta()) {
                ofKey.keepAdds();
            }
            if (written.write().getDeleted()) {
                swept.computeIfAbsent(key.collection(), SweptKeys::new).watch(key);
            }
            reached.merge(key.collection(), written.revision() - 1, Math::min);
        }));
    }

    KeyWriters of(Key key) {
        return requireNonNull(writers.get(key));
    }

    /// The absent keys that this landing's undo will count as a writer of.
    List<Key> sweptBy(Landing landing) {
        return Landing.collectionsOf(landing.outcomes()).stream()
                .filter(swept::containsKey)
                .flatMap(collection -> requireNonNull(swept.get(collection)).by(landing.name()).stream())
                .toList();
    }

    /// Whether an erasure takes what the key held before that revision. It may not have reached the changes yet.
    boolean isErased(Key key, long revision) {
        return erasedThrough.getOrDefault(key, 0L) >= revision;
    }

    /// Learns of every write that led to these entries. An absent key does not say when it was deleted.
    void catchUp(String collection, ReadResponse read) {
        long needed = 0;
        for (Entry entry : read.getEntriesList()) {
            needed = Math.max(needed, entry.getRevision() == 0 ? read.getRevision() : entry.getRevision());
        }
        for (long after = requireNonNull(reached.get(collection)); after < needed; ) {
            List<Change> page = cluster.changes(ChangesRequest.newBuilder()
                            .setCollection(collection)
                            .setCluster(clusterId)
                            .setAfter(after)
                            .setLimit(Math.clamp(needed - after, 1, PAGE))
                            .setDetail(true)
                            .setFollowing(true)
                            .build())
                    .getChangesList();
            if (page.isEmpty() || page.getFirst().getRevision() != after + 1) {
                throw new Refusal("the changes of " + collection + " after revision " + after + " are missing");
            }
            page.forEach(change -> note(collection, change));
            after = page.getLast().getRevision();
            reached.put(collection, after);
        }
    }

    private void note(String collection, Change change) {
        if (!change.getErasedPrefix().isEmpty()) {
            writers.keySet().stream()
                    .filter(key ->
                            key.collection().equals(collection) && key.key().startsWith(change.getErasedPrefix()))
                    .forEach(key -> erasedThrough.put(key, change.getRevision()));
        }
        if (swept.get(collection) instanceof SweptKeys ranges) {
            ranges.note(change).forEach(key -> of(key).add(change.getRevision(), change.getTransaction(), false));
        }
        for (Write write : change.getWritesList()) {
            if (writers.get(new Key(collection, write.getKey())) instanceof KeyWriters ofKey) {
                ofKey.add(change.getRevision(), change.getTransaction(), write.hasDelta());
            }
        }
    }
}
