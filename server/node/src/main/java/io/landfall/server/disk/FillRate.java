package io.landfall.server.disk;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.OptionalLong;

/// Tells from the last hour when a disk's room will be gone. Flushes, merges and trims make the room jump, so it
/// takes the means of some stretches of that time. Of the rates between those it takes the median, so that one step,
/// such
/// as another program's large file, is no trend.
final class FillRate {
    private static final long GAP_NANOS = SECONDS.toNanos(10);
    private static final int MOST_SAMPLES = 360;

    /// Five minutes. A shorter burst says little of what is to come.
    private static final int LEAST_SAMPLES = 30;

    private static final int STRETCHES = 6;

    private record Sample(long nanos, long roomBytes) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    void add(long nanos, long roomBytes) {
        if (samples.isEmpty() || nanos - samples.getLast().nanos >= GAP_NANOS) {
            samples.add(new Sample(nanos, roomBytes));
            if (samples.size() > MOST_SAMPLES) {
                samples.removeFirst();
            }
        }
    }

    /// Empty if the room is not shrinking, or has not been watched for long enough.
    OptionalLong secondsUntilGone(long roomBytes) {
        if (samples.size() < LEAST_SAMPLES) {
            return OptionalLong.empty();
        }
        double[] rates = new double[STRETCHES - 1];
        for (int i = 0; i < rates.length; i++) {
            Sample earlier = meanOf(i);
            Sample later = meanOf(i + 1);
            rates[i] = 1e9 * (earlier.roomBytes - later.roomBytes) / (later.nanos - earlier.nanos);
        }
        Arrays.sort(rates);
        double bytesPerSecond = rates[rates.length / 2];
        return bytesPerSecond > 0 ? OptionalLong.of((long) (roomBytes / bytesPerSecond)) : OptionalLong.empty();
    }

    private Sample meanOf(int stretch) {
        var some = samples.stream()
                .limit(samples.size() * (stretch + 1L) / STRETCHES)
                .skip((long) samples.size() * stretch / STRETCHES)
                .toList();
        long origin = samples.getFirst().nanos;
        return new Sample(
                (long) some.stream()
                        .mapToLong(each -> each.nanos - origin)
                        .average()
                        .orElseThrow(),
                (long) some.stream().mapToLong(Sample::roomBytes).average().orElseThrow());
    }
}
