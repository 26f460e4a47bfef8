package io.landfall.bench;

import java.time.Duration;
import java.util.Map;

/// The meters at one moment. Rates and CPU are the difference between the end of the warm-up and the last offer, so a
/// backlog that drains afterwards does not raise the rate.
record Mark(long nanos, long committed, long ended, long ownCpuMillis, Map<String, NodeMeters.Meters> nodes) {
    static Mark now(Tally tally, NodeMeters nodes) {
        return new Mark(tally.now(), tally.count(Fate.COMMITTED), tally.ended(), ownCpu(), nodes.meters());
    }

    /// For just before the clock starts.
    static Mark start(NodeMeters nodes) {
        return new Mark(0, 0, 0, ownCpu(), nodes.meters());
    }

    private static long ownCpu() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toMillis();
    }
}
