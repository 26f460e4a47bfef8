package io.landfall.replication.net;

import java.time.Duration;
import java.util.Map;

/// Faults that tests inject into what this node sends. There are none unless they are set. Any thread may call.
public final class LinkFaults {
    /// @param loss the share of frames that are held up as if TCP had had to send them again
    public record Fault(boolean cut, Duration delay, double loss) {
        public Fault(boolean cut, Duration delay) {
            this(cut, delay, 0);
        }
    }

    private volatile Map<Integer, Fault> byNode = Map.of();

    /// Replaces all the faults. The key is the receiving node.
    public void set(Map<Integer, Fault> faults) {
        byNode = Map.copyOf(faults);
    }

    boolean isCut(int node) {
        Fault fault = byNode.get(node);
        return fault != null && fault.cut;
    }

    double loss(int node) {
        Fault fault = byNode.get(node);
        return fault == null ? 0 : fault.loss;
    }

    long delayNanos(int node) {
        Fault fault = byNode.get(node);
        return fault == null ? 0 : fault.delay.toNanos();
    }
}
