package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/// Whether this node's catalog has lately been checked well enough to tell an empty node who it is. A node that was
/// down while an address changed hands would give it the ID of the address's former owner. Any thread may call.
///
/// Two peers will do in place of the directory, since a group that can start at all has three members with data.
final class SecondOpinions {
    private static final long LATELY_NANOS = SECONDS.toNanos(10);
    private static final int DIRECTORY = -1;
    private static final int ENOUGH_PEERS = 2;
    /// So many may be most of a group, which can only say that it refuses work once they know who they are.
    private static final int TOO_MANY_EMPTY = 3;
    /// A node that is starting says that it is empty too, until it has read its folder.
    private static final long EMPTY_FOR_NANOS = SECONDS.toNanos(4);

    private record Emptiness(long firstNanos, long lastNanos) {
        boolean hasLasted() {
            return lastNanos - firstNanos >= EMPTY_FOR_NANOS;
        }
    }

    private final LongSupplier nanoTime;
    private final Map<Integer, Long> agreedNanos = new HashMap<>();
    private final Map<Integer, Emptiness> emptyNodes = new HashMap<>();

    SecondOpinions(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    void directoryAgreed() {
        peerAgreed(DIRECTORY);
    }

    /// This catalog now has all that the peer's has.
    synchronized void peerAgreed(int peer) {
        agreedNanos.put(peer, nanoTime.getAsLong());
    }

    /// Call each time that the node at that one's address says that it is empty.
    synchronized boolean allowInviting(int empty) {
        long now = nanoTime.getAsLong();
        emptyNodes.values().removeIf(seen -> now - seen.lastNanos > LATELY_NANOS);
        emptyNodes.merge(empty, new Emptiness(now, now), (seen, _) -> new Emptiness(seen.firstNanos, now));
        agreedNanos.values().removeIf(nanos -> now - nanos > LATELY_NANOS);
        return agreedNanos.containsKey(DIRECTORY)
                || agreedNanos.size() >= ENOUGH_PEERS
                || emptyNodes.values().stream().filter(Emptiness::hasLasted).count() >= TOO_MANY_EMPTY;
    }
}
