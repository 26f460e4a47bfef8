package io.landfall.core.runtime;

import io.landfall.core.model.TrafficSample;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/// Keeps a fair sample of bounded size of the transactions that one loop's coordinators begin. Any thread may call.
public final class TrafficSampler {
    /// Of a larger transaction, only so many collections are noted.
    private static final int MOST_COLLECTIONS = 16;

    private static final int MOST_HALVINGS = 30;

    /// @param luck how many halvings of the sample it survives
    private record Kept(int luck, boolean hasNearName, List<Integer> collections) {}

    private final List<Kept> kept = new ArrayList<>();
    private int room;
    private int halvings;
    private long seen;

    public synchronized void saw(Bytes name, List<Integer> collections) {
        if (room == 0) {
            return;
        }
        int luck = Math.min(MOST_HALVINGS, Long.numberOfLeadingZeros(scrambled(++seen)));
        if (luck < halvings) {
            return;
        }
        List<Integer> noted = collections.subList(0, Math.min(collections.size(), MOST_COLLECTIONS));
        kept.add(new Kept(luck, TrafficSample.isNear(name), List.copyOf(noted)));
        while (kept.size() > room) {
            halvings++;
            kept.removeIf(each -> each.luck < halvings);
        }
    }

    /// Every so-manieth transaction would miss a tenant whose turn comes in between. This is SplitMix64's mixer.
    private static long scrambled(long count) {
        long bits = count * 0x9E3779B97F4A7C15L;
        bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
        return (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    }

    /// Returns the sample so far, and begins the next.
    ///
    /// @param nextRoom the most that the next may hold. With none, nothing is sampled, as at first
    public synchronized List<TrafficSample> take(int nextRoom) {
        List<TrafficSample> samples = kept.stream()
                .map(each -> new TrafficSample(1 << halvings, each.hasNearName, each.collections))
                .toList();
        kept.clear();
        halvings = 0;
        room = nextRoom;
        return samples;
    }
}
