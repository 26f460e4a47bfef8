package io.landfall.replication.net;

import java.time.Duration;
import java.util.Map;

/// Faults that tests inject into what this node sends. There are none unless they are set. Any thread may call.
public final class LinkFaults {
    public record Fault(boolean cut, Duration delay) {}

    private volatile Map<Integer, Fault> byNode = Map.of();

    /// Replaces all the faults. The key is the receiving node.
    public void set(Map<Integer, Fault> faults) {
        byNode = Map.copyOf(faults);
    }

    boolean isCut(int node) {
        Fault fault = byNode.get(node);
        return fault != null && fault.cut;
    }

    long delayNanos(int node) {
        Fault fault = byNode.get(node);
        return fault == null ? 0 : fault.delay.toNanos();
    }
}
