package io.landfall.server;

import io.landfall.core.directory.BalancingSettings;
import io.landfall.core.directory.Catalog;
import io.landfall.replication.loop.Halt;

/// Keeps a node from starting more members than its heap holds.
///
/// The directory gives a node no more than it has said that it holds. So this stops only a node that has just started
/// with another heap: when it reads its own catalog, or when it first hears of a newer one.
final class HeapCheck {
    private final int self;
    /// A sixteenth more than the node reports. The JVM's figure for one `-Xmx` varies a little with the collector, and
    /// a few groups may be sent here between a start and the first report.
    private final long toleratedGroups;

    HeapCheck(int self, int mostGroups) {
        this.self = self;
        toleratedGroups = mostGroups + mostGroups / 16L;
    }

    void requireRoom(Catalog catalog) {
        if (catalog.groups().size() > toleratedGroups && catalog.groupsOn(self) > toleratedGroups) {
            int groups = catalog.groupsOn(self);
            throw Halt.because(
                    "its heap is too small for its %d groups. Start it with a heap of %d MiB or more"
                            .formatted(groups, BalancingSettings.heapMiBFor(groups)),
                    null);
        }
    }

    /// Whether the node last ran with a larger heap, and so may have written more log than it can now replay.
    boolean hasShrunk(Catalog saved) {
        return saved.heaps().getOrDefault(self, 0) > toleratedGroups;
    }
}
