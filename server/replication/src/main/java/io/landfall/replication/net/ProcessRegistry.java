package io.landfall.replication.net;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// Remembers which process speaks for each peer, so that two live processes with one node ID do not take turns.
/// The higher run keeps the ID for as long as it is heard from. Any thread may call.
///
/// This only keeps the loser from disturbing the winner. Safety rests on the fences that each member keeps on its
/// disk.
public final class ProcessRegistry {
    private static final long ALIVE_NANOS = 3_000_000_000L;

    private static final class Holder {
        final long run;
        final String address;
        volatile long heardNanos;

        Holder(long run, String address, long heardNanos) {
            this.run = run;
            this.address = address;
            this.heardNanos = heardNanos;
        }

        boolean isAlive(long nowNanos) {
            return nowNanos - heardNanos < ALIVE_NANOS;
        }
    }

    private final Map<Integer, Holder> holders = new ConcurrentHashMap<>();

    /// Call for each hello and each frame.
    public boolean admits(int node, long run, String address, long nowNanos) {
        Holder holder = holders.get(node);
        if (holder != null && holder.run == run && holder.address.equals(address)) {
            holder.heardNanos = nowNanos;
        } else if (holder == null || run >= holder.run || !holder.isAlive(nowNanos)) {
            holders.put(node, new Holder(run, address, nowNanos));
        } else {
            return false;
        }
        return true;
    }

    /// A connection from that run has closed, so its process may have died. If it has not, its next frame says
    /// so.
    public void disconnected(int node, long run, long nowNanos) {
        Holder holder = holders.get(node);
        if (holder != null && holder.run == run) {
            holder.heardNanos = nowNanos - ALIVE_NANOS;
        }
    }

    /// The run that last called as the node, or 0.
    public long runOf(int node) {
        Holder holder = holders.get(node);
        return holder == null ? 0 : holder.run;
    }

    /// Where the node last called from, if it ever has.
    public @Nullable String addressOf(int node) {
        Holder holder = holders.get(node);
        return holder == null ? null : holder.address;
    }

    public boolean isAlive(int node, long nowNanos) {
        Holder holder = holders.get(node);
        return holder != null && holder.isAlive(nowNanos);
    }

    /// The nodes that have called in the last few seconds, in order.
    public List<Integer> callers(long nowNanos) {
        return holders.keySet().stream()
                .filter(node -> isAlive(node, nowNanos))
                .sorted()
                .toList();
    }
}
