package io.landfall.simulator;

import io.landfall.server.common.NodeSettings;
import java.time.Duration;
import java.util.List;

final class Plans {
    private Plans() {}

    /// Five nodes with the default settings, and no clients or faults but those that a test adds.
    static Plan idle(int ledgerShards, List<String> collections) {
        return idle(5, ledgerShards, collections);
    }

    static Plan idle(int nodes, int ledgerShards, List<String> collections) {
        return new Plan(
                nodes,
                ledgerShards,
                collections,
                0,
                0,
                0,
                List.of(),
                Duration.ZERO,
                Duration.ZERO,
                1 << 20,
                NodeSettings.defaults(),
                false);
    }
}
