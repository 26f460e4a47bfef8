package io.landfall.server.calls;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.replication.loop.Loop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// The keys that have a line in the waiting room, as far as the answers to this node's own visits show. Only its
/// loop changes it, and any thread may ask.
final class KnownLines {
    private static final long KEPT_NANOS = MILLISECONDS.toNanos(400);

    /// Nobody is charged for them. One that is left out costs a newcomer an attempt.
    private static final int MOST_KEYS = 2_048;

    private final Loop loop;

    /// When each was last heard of, by collection and key.
    private final Map<String, Map<String, Long>> heardNanos = new ConcurrentHashMap<>();

    private int size;
    private boolean isSweeping;

    KnownLines(Loop loop) {
        this.loop = loop;
    }

    boolean anyIn(String collection) {
        return heardNanos.containsKey(collection);
    }

    boolean isEmpty() {
        return heardNanos.isEmpty();
    }

    boolean contains(String collection, String key) {
        return heardNanos.getOrDefault(collection, Map.of()).containsKey(key);
    }

    void add(String collection, String key) {
        if (size < MOST_KEYS || contains(collection, key)) {
            Map<String, Long> keys = heardNanos.computeIfAbsent(collection, _ -> new ConcurrentHashMap<>());
            size += keys.put(key, loop.nanoTime()) == null ? 1 : 0;
            keepSweeping();
        }
    }

    void remove(String collection, String key) {
        if (heardNanos.get(collection) instanceof Map<String, Long> keys && keys.remove(key) != null) {
            size--;
        }
    }

    private void keepSweeping() {
        if (!isSweeping && !heardNanos.isEmpty()) {
            isSweeping = true;
            loop.schedule(KEPT_NANOS / 4, this::sweep);
        }
    }

    private void sweep() {
        long now = loop.nanoTime();
        heardNanos.values().forEach(keys -> keys.values().removeIf(nanos -> now - nanos >= KEPT_NANOS));
        heardNanos.values().removeIf(Map::isEmpty);
        size = heardNanos.values().stream().mapToInt(Map::size).sum();
        isSweeping = false;
        keepSweeping();
    }
}
