package io.landfall.bench.traffic;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/// The documents that bookings of the last ten seconds were to write, to draw from. The newest may still be on their
/// way, and then read as absent.
final class Recent {
    record Document(double at, String collection, String key) {}

    private static final double SECONDS = 10;

    private Document[] ring = new Document[16];
    private long first;
    private long end;

    void add(Document document) {
        while (first < end && ring[place(first)].at() < document.at() - SECONDS) {
            first++;
        }
        if (end - first == ring.length) {
            Document[] larger = new Document[2 * ring.length];
            for (long nth = first; nth < end; nth++) {
                larger[(int) (nth % larger.length)] = ring[place(nth)];
            }
            ring = larger;
        }
        ring[place(end++)] = document;
    }

    /// Null until one has been added.
    @Nullable
    Document draw(RandomGenerator random) {
        return first == end ? null : ring[place(random.nextLong(first, end))];
    }

    private int place(long nth) {
        return (int) (nth % ring.length);
    }
}
