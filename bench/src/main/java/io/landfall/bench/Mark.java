package io.landfall.bench;

import java.time.Duration;
import java.util.Map;

/// The meters at one moment. Rates and CPU are the difference between the end of the warm-up and the last offer, so a
/// backlog that drains afterwards does not raise the rate.
record Mark(long nanos, long committed, long ended, long ownCpuMillis, Map<String, Long> nodeCpuMillis) {
    static Mark now(Tally tally, Nodes nodes) {
        return new Mark(tally.now(), tally.count(Fate.COMMITTED), tally.ended(), ownCpu(), nodes.cpuMillis());
    }

    /// For just before the clock starts.
    static Mark start(Nodes nodes) {
        return new Mark(0, 0, 0, ownCpu(), nodes.cpuMillis());
    }

    private static long ownCpu() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElse(Duration.ZERO)
                .toMillis();
    }

    /// For each node that answered both times and did not visibly restart.
    long[] nodeCpuMillisSince(Mark earlier) {
        return nodeCpuMillis.entrySet().stream()
                .mapToLong(node -> node.getValue() - earlier.nodeCpuMillis.getOrDefault(node.getKey(), Long.MAX_VALUE))
                .filter(used -> used >= 0)
                .toArray();
    }
}
