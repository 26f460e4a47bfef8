package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/// Whether this node's catalog has lately been checked well enough to tell an empty node who it is. A node that was
/// down while an address changed hands would give it the ID of the address's former owner. Any thread may call.
///
/// Two peers will do in place of the directory. With fewer, a group can neither start nor say why until its empty
/// members know who they are. So the check is waived once four nodes run, or the operator has said to go on.
final class SecondOpinions {
    private static final long LATELY_NANOS = SECONDS.toNanos(10);
    private static final int DIRECTORY = -1;
    private static final int ENOUGH_PEERS = 2;
    private static final int ENOUGH_WITH_THE_EMPTY = 3;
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

    private boolean isWaived;

    SecondOpinions(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    synchronized void directoryAgreed() {
        isWaived = false;
        peerAgreed(DIRECTORY);
    }

    /// Until the directory answers.
    synchronized void waive() {
        isWaived = true;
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
        long empties = emptyNodes.values().stream().filter(Emptiness::hasLasted).count();
        return isWaived
                || agreedNanos.containsKey(DIRECTORY)
                || agreedNanos.size() >= ENOUGH_PEERS
                || agreedNanos.size() + empties >= ENOUGH_WITH_THE_EMPTY;
    }
}
