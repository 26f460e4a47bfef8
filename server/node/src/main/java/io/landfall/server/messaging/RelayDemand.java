package io.landfall.server.messaging;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.api.PacketBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/// Whether this node has more links in use than its packet budget can serve, and which of its peers have said that they
/// have. A packet costs its receiver as much as its sender, so those are answered through the [Relay] too.
///
/// Any thread may call. A race at worst miscounts one write.
final class RelayDemand {
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(200);

    /// A need lasts this long after it was last seen, so that a load near the limit does not open links in turns.
    private static final long LASTS_NANOS = SECONDS.toNanos(2);

    private static final class Peer {
        volatile long sentInGap = Long.MIN_VALUE;
        volatile long needsUntilNanos;

        Peer(long nowNanos) {
            needsUntilNanos = nowNanos;
        }
    }

    private final int aboveWrites;
    private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
    private final AtomicInteger writes = new AtomicInteger();
    private final AtomicLong period = new AtomicLong();
    private volatile long neededInPeriod = Long.MIN_VALUE;

    RelayDemand(int aboveWrites) {
        this.aboveWrites = aboveWrites;
    }

    /// Counts a message, whichever way it then takes, and says whether this node needs the relay.
    boolean countAndJudge(int toNode, long nowNanos) {
        long present = Math.floorDiv(nowNanos, PERIOD_NANOS);
        if (period.get() != present && period.getAndSet(present) != present) {
            writes.set(0);
        }
        Peer peer = peer(toNode, nowNanos);
        long gap = Math.floorDiv(nowNanos, PacketBudget.LONGEST_GAP_NANOS);
        if (peer.sentInGap != gap) {
            peer.sentInGap = gap;
            if (writes.incrementAndGet() * (SECONDS.toNanos(1) / PERIOD_NANOS) > aboveWrites) {
                neededInPeriod = present;
            }
        }
        return neededInPeriod >= present - LASTS_NANOS / PERIOD_NANOS;
    }

    void heardNeedOf(int node, long nowNanos) {
        peer(node, nowNanos).needsUntilNanos = nowNanos + LASTS_NANOS;
    }

    boolean isNeededBy(int node, long nowNanos) {
        return peer(node, nowNanos).needsUntilNanos - nowNanos > 0;
    }

    private Peer peer(int node, long nowNanos) {
        Peer known = peers.get(node);
        return known != null ? known : peers.computeIfAbsent(node, _ -> new Peer(nowNanos));
    }
}
