package io.landfall.server.catalog;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/// Whether this node's catalog has lately been checked well enough to tell an empty node who it is. A node that was
/// down while an address changed hands would give it the ID of the address's former owner. Any thread may call.
///
/// The directory's members will do in place of the directory, which may be waiting for that very node. Three of them
/// hold each change, and at most two are bad. So each must have shown its catalog, unless it is known to be bad: it is
/// empty, or the operator has named it.
final class CatalogFreshness {
    private static final long LATELY_NANOS = SECONDS.toNanos(10);
    private static final int DIRECTORY = -1;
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
    /// Until the directory answers.
    private final Set<Integer> named = new HashSet<>();
    /// Named in earlier orders, which the directory's log has recorded.
    private Set<Integer> closed = Set.of();

    CatalogFreshness(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
    }

    synchronized void directoryAgreed() {
        named.clear();
        closed = Set.of();
        peerAgreed(DIRECTORY);
    }

    synchronized void goOnWithout(Set<Integer> nodes) {
        named.addAll(nodes);
    }

    synchronized Set<Integer> named() {
        return Set.copyOf(named);
    }

    synchronized void recordedWithout(Set<Integer> nodes) {
        closed = nodes;
    }

    /// This catalog now has all that the peer's has.
    synchronized void peerAgreed(int peer) {
        agreedNanos.put(peer, nanoTime.getAsLong());
    }

    /// Call each time that the node at that one's address says that it is empty.
    synchronized void foundEmpty(int node) {
        long now = forgetTheOld();
        emptyNodes.merge(node, new Emptiness(now, now), (seen, _) -> new Emptiness(seen.firstNanos, now));
    }

    synchronized boolean hasFoundAnyEmpty() {
        var _ = forgetTheOld();
        return !emptyNodes.isEmpty();
    }

    synchronized boolean isEmpty(int node) {
        var _ = forgetTheOld();
        return emptyNodes.get(node) instanceof Emptiness seen && seen.hasLasted();
    }

    /// Those whose opinion is still needed.
    ///
    /// @param others all that may vote in the directory, apart from this node
    synchronized List<Integer> lacking(List<Integer> others) {
        var _ = forgetTheOld();
        return agreedNanos.containsKey(DIRECTORY)
                ? List.of()
                : others.stream()
                        .filter(node -> !agreedNanos.containsKey(node) && !isEmpty(node))
                        .filter(node -> !named.contains(node) && !closed.contains(node))
                        .toList();
    }

    private long forgetTheOld() {
        long now = nanoTime.getAsLong();
        emptyNodes.values().removeIf(seen -> now - seen.lastNanos > LATELY_NANOS);
        agreedNanos.values().removeIf(nanos -> now - nanos > LATELY_NANOS);
        return now;
    }
}
