package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.replication.loop.Loop;
import io.landfall.server.budget.ClientIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The [Door] as one loop's calls leave by it. It tells the door of a turn's calls together, when the turn ends,
/// because each visit takes the lock and a dozen cache lines from the other threads. What an answer says of delay and
/// shares is therefore as of the last visit.
public final class DoorExit {
    private static final long SHARE_KEPT_NANOS = MILLISECONDS.toNanos(10);

    private record Sample(Door.Entrant entrant, Door.Path path, int[] leaders, long answeredNanos) {}

    private final Door door;
    private final Loop loop;
    private final Runnable tell = this::tell;
    private final Runnable visit;
    private final List<Sample> samples = new ArrayList<>();
    private final List<Door.Entrant> left = new ArrayList<>();
    private final LatencyBaselines[] baselines = new LatencyBaselines[Door.Path.values().length];
    private int sharedTenant = -1;
    private int share;
    private long sharedNanos;

    DoorExit(Door door, Loop loop) {
        this.door = door;
        this.loop = loop;
        visit = () -> door.together(tell);
        Arrays.setAll(baselines, _ -> new LatencyBaselines());
    }

    /// See [Door#observe]. The call must [#leave] in the same turn.
    public long observe(Door.Entrant entrant, Door.Path path, int[] leaders, long nowNanos) {
        samples.add(new Sample(entrant, path, leaders, nowNanos));
        long took = entrant.tookNanos(nowNanos);
        long baseline = 0;
        for (int node : leaders) {
            baseline = Math.max(baseline, baselines[path.ordinal()].of(Math.max(0, node), took, nowNanos));
        }
        return Math.max(0, took - baseline);
    }

    /// See [Door#leave].
    public void leave(Door.Entrant entrant) {
        if (left.isEmpty()) {
            loop.beforeSending(visit);
        }
        left.add(entrant);
    }

    /// See [Door#shareOf], which is the same for all of a tenant's connections.
    public int shareOf(int client, long nowNanos) {
        if (ClientIds.tenant(client) != sharedTenant || nowNanos - sharedNanos >= SHARE_KEPT_NANOS) {
            sharedTenant = ClientIds.tenant(client);
            sharedNanos = nowNanos;
            share = door.shareOf(client, nowNanos);
        }
        return share;
    }

    private void tell() {
        for (Sample sample : samples) {
            var _ = door.observe(sample.entrant, sample.path, sample.leaders, sample.answeredNanos);
            for (int node : sample.leaders) {
                baselines[sample.path.ordinal()].copy(Math.max(0, node), door.baselines(sample.path));
            }
        }
        samples.clear();
        long now = loop.nanoTime();
        for (Door.Entrant entrant : left) {
            door.leave(entrant, now);
        }
        left.clear();
    }
}
