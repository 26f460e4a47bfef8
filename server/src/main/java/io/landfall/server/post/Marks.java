package io.landfall.server.post;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Mark;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;

/// How often each [Mark] has been reached on this node.
public final class Marks {
    private final Map<Mark, LongAdder> counts = new EnumMap<>(Mark.class);

    public Marks() {
        for (Mark mark : Mark.values()) {
            counts.put(mark, new LongAdder());
        }
    }

    public void count(Mark mark, long amount) {
        requireNonNull(counts.get(mark)).add(amount);
    }

    public Map<String, Long> counts() {
        Map<String, Long> named = new TreeMap<>();
        counts.forEach((mark, count) -> named.put(mark.name().toLowerCase(Locale.ROOT), count.sum()));
        return named;
    }
}
