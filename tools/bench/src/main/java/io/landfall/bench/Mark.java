package io.landfall.bench;

import io.landfall.api.NodeStatus;
import io.landfall.api.ProcessMeters;
import io.landfall.bench.verify.Problems;
import java.util.Map;

/// The meters at one moment. Rates and CPU are the difference between the end of the warm-up and the last offer, so a
/// backlog that drains afterwards does not raise the rate.
///
/// @param own the benchmark's own process and machine
record Mark(long nanos, long committed, long ended, NodeStatus own, Map<String, NodeStatus> nodes) {
    static Mark now(Tally tally, NodeMeters nodes) {
        return new Mark(
                tally.now(), tally.count(BookingFate.COMMITTED), tally.ended(), ProcessMeters.read(), nodes.meters());
    }

    /// For just before the clock starts.
    static Mark start(NodeMeters nodes) {
        return new Mark(0, 0, 0, ProcessMeters.read(), nodes.meters());
    }

    /// Names the nodes that have found damage or restarted themselves since. They heal, so no answer shows it.
    Problems mishapsUntil(Map<String, NodeStatus> later) {
        Problems found = new Problems();
        later.forEach((address, status) -> {
            if (mishapsOf(status) > mishapsOf(nodes.getOrDefault(address, status))) {
                found.add("the node at " + address + " found damage or restarted itself: see its log");
            }
        });
        return found;
    }

    private static long mishapsOf(NodeStatus status) {
        return status.getCountersOrDefault("mishaps", 0);
    }
}
