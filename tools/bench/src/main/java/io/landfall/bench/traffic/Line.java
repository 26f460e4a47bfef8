package io.landfall.bench.traffic;

import java.util.List;
import java.util.Map;

/// Something to do, `at` so many seconds from the start.
public sealed interface Line {
    double at();

    /// `hot` says that it touches one of the hottest collections, or in a [Drawn] workload a saturated key.
    record Booking(double at, String id, List<Part> parts, boolean hot) implements Line {}

    /// A plain read of some keys in each of some collections.
    record Get(double at, Map<String, List<String>> keys) implements Line {}

    record Part(String collection, List<Op> ops) {
        /// How many of its operations write.
        public int actions() {
            int actions = 0;
            for (Op op : ops) {
                actions += op.writes() ? 1 : 0;
            }
            return actions;
        }
    }
}
