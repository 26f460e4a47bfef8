package io.landfall.replication.member;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;

/// How often each [Event] has happened on this node. Any thread may call.
public final class Counters {
    private final AtomicLongArray counts = new AtomicLongArray(Event.values().length);

    void count(Event event) {
        counts.incrementAndGet(event.ordinal());
    }

    public Map<String, Long> byName() {
        Map<String, Long> named = new TreeMap<>();
        for (Event event : Event.values()) {
            named.put(event.name().toLowerCase(Locale.ROOT), counts.get(event.ordinal()));
        }
        return named;
    }
}
