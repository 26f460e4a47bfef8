package io.landfall.bench.audit;

import java.util.ArrayList;
import java.util.List;

/// Counts problems, and keeps the first few. Any thread may add one.
public final class Problems {
    private static final int KEPT = 20;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(String problem) {
        if (count++ < KEPT) {
            examples.add(problem);
        }
    }

    public synchronized long count() {
        return count;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
