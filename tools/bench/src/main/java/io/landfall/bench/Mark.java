package io.landfall.bench;

import io.landfall.api.NodeStatus;
import io.landfall.api.ProcessMeters;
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
}
