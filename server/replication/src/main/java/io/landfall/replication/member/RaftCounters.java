package io.landfall.replication.member;

import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;

/// How often each [RaftEvent] has happened on this node. Any thread may call.
public final class RaftCounters {
    private final AtomicLongArray counts = new AtomicLongArray(RaftEvent.values().length);

    void count(RaftEvent event) {
        counts.incrementAndGet(event.ordinal());
    }

    public void countShunning() {
        count(RaftEvent.SHUNNINGS);
    }

    public void countMalformedMessage() {
        count(RaftEvent.MALFORMED_MESSAGES);
    }

    public Map<String, Long> byName() {
        Map<String, Long> named = new TreeMap<>();
        for (RaftEvent event : RaftEvent.values()) {
            named.put(event.name().toLowerCase(Locale.ROOT), counts.get(event.ordinal()));
        }
        return named;
    }
}
