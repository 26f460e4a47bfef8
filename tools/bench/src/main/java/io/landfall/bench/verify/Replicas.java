package io.landfall.bench.verify;

import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/// Compares each voter's own copy of a collection with what the leader gave, which has been checked against the
/// answers. Any thread may call.
///
/// A node may be down or behind without any answer being wrong. So its replicas are only left out of the count.
public final class Replicas {
    private static final Duration POLL = Duration.ofMillis(20);

    private final Map<String, List<String>> voters;
    private final Function<String, CollectionSource> sourceAt;
    private final FollowedChanges followed;
    private final Duration patience;
    private final Set<String> givenUp = ConcurrentHashMap.newKeySet();
    private final AtomicLong compared = new AtomicLong();

    /// @param voters the addresses of the nodes that say that they vote in each collection
    /// @param clientOf gives a client that calls only that address
    public Replicas(Map<String, List<String>> voters, Function<String, Landfall> clientOf, FollowedChanges followed) {
        this(voters, address -> Pages.ofOwnReplicas(clientOf.apply(address)), followed, Pages.LOCAL_PATIENCE);
    }

    Replicas(
            Map<String, List<String>> voters,
            Function<String, CollectionSource> sourceAt,
            FollowedChanges followed,
            Duration patience) {
        this.followed = followed;
        this.voters = voters;
        this.sourceAt = sourceAt;
        this.patience = patience;
    }

    public long compared() {
        return compared.get();
    }

    /// @param start the revision after which the leader's digest has the changes
    void compare(String collection, long start, Digest leaders, Problems problems) {
        for (String node : voters.getOrDefault(collection, List.of())) {
            try {
                if (givenUp.contains(node) || !catchesUp(sourceAt.apply(node), collection, leaders.revision)) {
                    givenUp.add(node);
                    continue;
                }
                Digest own = followed.digest(node, collection, start);
                readOn(own, sourceAt.apply(node), collection, leaders.pruned);
                boolean sameChanges = leaders.pruned || own.pruned || own.changes == leaders.changes;
                if (!sameChanges || own.keys != leaders.keys) {
                    problems.add(collection + ": the replica at " + node + " has other "
                            + (sameChanges ? "keys" : "changes") + " than the leader at revision " + leaders.revision);
                }
                compared.incrementAndGet();
            } catch (LandfallException _) {
                givenUp.add(node);
            }
        }
    }

    private boolean catchesUp(CollectionSource replica, String collection, long revision) {
        long deadline = System.nanoTime() + patience.toNanos();
        while (replica.revision(collection) < revision) {
            if (System.nanoTime() - deadline >= 0) {
                return false;
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return true;
    }

    private static void readOn(Digest digest, CollectionSource replica, String collection, boolean keysAlone) {
        try {
            if (!keysAlone) {
                replica.forEachChange(collection, digest.revision, digest::add);
            }
        } catch (LandfallException e) {
            if (e.prunedThrough().isEmpty()) {
                throw e;
            }
            digest.pruned = true;
        }
        replica.forEachKey(collection, "", digest::add);
    }
}
