package io.landfall.simulator;

import io.landfall.simulator.world.World;
import java.util.Map;

/// The time that a seed's limit on copies makes unavoidable. Some seeds allow a node 32 KiB a second, so that faults
/// meet its copies, and a few large groups then need minutes however well the nodes work.
///
/// Invariant: only bytes that were sent to members that are behind earn time, at that limit's rate. So a node that is
/// stuck or idle earns none.
final class CopyingTime {
    /// Copies that are repeated for ever must fail too.
    private static final long MOST_NANOS = 3 * Simulation.PATIENCE.toNanos();

    private final World world;
    private final double nanosPerByte;
    private Map<Integer, Long> sentAtLastLook;
    private long lookedNanos;
    private long earnedNanos;

    CopyingTime(World world, long bytesPerSecond) {
        this.world = world;
        nanosPerByte = 1e9 / bytesPerSecond;
        sentAtLastLook = world.catchUpBytesBySender();
        lookedNanos = world.nowNanos();
    }

    /// Call now and then. Nodes send side by side, so only the busiest since the last call counts.
    long nanosSoFar() {
        Map<Integer, Long> sent = world.catchUpBytesBySender();
        long mostBytes = sent.entrySet().stream()
                .mapToLong(node -> node.getValue() - sentAtLastLook.getOrDefault(node.getKey(), 0L))
                .max()
                .orElse(0);
        earnedNanos += Math.min((long) (mostBytes * nanosPerByte), world.nowNanos() - lookedNanos);
        sentAtLastLook = sent;
        lookedNanos = world.nowNanos();
        return Math.min(earnedNanos, MOST_NANOS);
    }
}
