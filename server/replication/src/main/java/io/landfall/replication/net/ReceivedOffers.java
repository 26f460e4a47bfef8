package io.landfall.replication.net;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/// Gathers the [CopyOffer]s that a starting node gets, until each of its groups is known to serve without it.
///
/// A node cannot tell a bad sector from storage that falters under most of a group. But in the second case that group
/// has no leader. Any thread may call.
public final class ReceivedOffers {
    private record Received(CopyOffer offer, long nanos) {}

    private final Predicate<Hello> isForThisNode;
    private final LongSupplier nanoTime;
    private final long silentSinceNanos;
    private final Map<Integer, Received> byPeer = new HashMap<>();
    private boolean coverEveryGroup;

    /// @param silentSinceNanos since when this node is known to have taken no part in any group
    public ReceivedOffers(Predicate<Hello> isForThisNode, LongSupplier nanoTime, long silentSinceNanos) {
        this.isForThisNode = isForThisNode;
        this.nanoTime = nanoTime;
        this.silentSinceNanos = silentSinceNanos;
    }

    synchronized void add(Hello hello) {
        long now = nanoTime.getAsLong();
        // The majority behind an earlier offer may have included this node's last process.
        if (now - silentSinceNanos < CopyOffer.FRESH_NANOS || !isForThisNode.test(hello)) {
            return;
        }
        byPeer.put(hello.from(), new Received(hello.offer(), now));
        byPeer.values().removeIf(received -> now - received.nanos > CopyOffer.FRESH_NANOS);
        Set<Integer> lacking = new HashSet<>();
        byPeer.values().forEach(received -> lacking.addAll(received.offer.groups()));
        byPeer.values().forEach(received -> received.offer.led().forEach(lacking::remove));
        coverEveryGroup |=
                lacking.isEmpty() && byPeer.values().stream().anyMatch(received -> received.offer.isCurrent());
    }

    /// Stays true, so that a file with many bad sectors waits only once.
    public synchronized boolean coverEveryGroup() {
        return coverEveryGroup;
    }
}
