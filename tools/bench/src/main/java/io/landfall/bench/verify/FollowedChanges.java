package io.landfall.bench.verify;

import io.landfall.api.Change;
import io.landfall.client.Landfall;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/// Reads a run's changes while it goes on, before a retention prunes them. The leaders' are kept for the [Audit], which
/// can judge them only once it has every answer. Of each replica's, a [Digest] is enough.
///
/// Where nothing was followed, or not all of it, the check reads from the start of the run as it otherwise would.
public final class FollowedChanges implements AutoCloseable {
    /// @param voters the addresses of the nodes that vote in each collection
    /// @param clientOf gives a client that calls only that address
    public record Sources(Landfall leaders, Map<String, List<String>> voters, Function<String, Landfall> clientOf) {}

    private record Replica(String node, String collection) {}

    private record Followed<T>(Follower follower, T changes) {}

    private static final int PAUSES_PER_RETENTION = 5;
    private static final long SHORTEST_PAUSE_MILLIS = 20;
    private static final long LONGEST_PAUSE_MILLIS = 5_000;

    private final Map<String, Followed<ChangeFile>> leaders = new ConcurrentHashMap<>();
    private final Map<Replica, Followed<Digest>> replicas = new ConcurrentHashMap<>();
    private final Consumer<String> say;

    public FollowedChanges(Consumer<String> say) {
        this.say = say;
    }

    void follow(String collection, long start, Sources sources, Duration retention) throws IOException {
        Duration pause = Duration.ofMillis(
                Math.clamp(retention.toMillis() / PAUSES_PER_RETENTION, SHORTEST_PAUSE_MILLIS, LONGEST_PAUSE_MILLIS));
        ofLeader(new Pages(sources.leaders), collection, start).start(pause);
        for (String node : sources.voters.getOrDefault(collection, List.of())) {
            ofReplica(node, Pages.ofOwnReplicas(sources.clientOf.apply(node)), collection, start)
                    .start(pause);
        }
    }

    Follower ofLeader(CollectionSource source, String collection, long start) throws IOException {
        ChangeFile file = new ChangeFile();
        Follower follower = new Follower(source, collection, start, file::add);
        leaders.put(collection, new Followed<>(follower, file));
        return follower;
    }

    Follower ofReplica(String node, CollectionSource source, String collection, long start) {
        Digest digest = new Digest(start);
        Follower follower = new Follower(source, collection, start, digest::add);
        replicas.put(new Replica(node, collection), new Followed<>(follower, digest));
        return follower;
    }

    /// Visits the leader's changes since the run's start, as far as they were kept. Returns the revision to go on from.
    long replay(String collection, long start, Consumer<Change> visitor) {
        Followed<ChangeFile> kept = leaders.get(collection);
        if (kept == null || !isWhole(kept.follower, "its leader")) {
            return start;
        }
        kept.changes.forEach(visitor);
        return kept.follower.revision();
    }

    /// The digest of as many of the replica's changes as were followed.
    Digest digest(String node, String collection, long start) {
        Followed<Digest> kept = replicas.get(new Replica(node, collection));
        return kept != null && isWhole(kept.follower, node) ? kept.changes : new Digest(start);
    }

    private boolean isWhole(Follower follower, String source) {
        String failure = follower.finish();
        if (failure != null) {
            say.accept(failure + " They came from " + source + ".");
        }
        return failure == null;
    }

    @Override
    public void close() throws IOException {
        replicas.values().forEach(kept -> kept.follower.stop());
        for (Followed<ChangeFile> kept : leaders.values()) {
            kept.follower.stop();
            kept.changes.close();
        }
    }
}
