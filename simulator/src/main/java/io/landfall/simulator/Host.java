package io.landfall.simulator;

import io.landfall.api.GroupStatus;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.replication.member.NodeRun;
import io.landfall.server.Front;
import io.landfall.server.Identity;
import io.landfall.server.Node;
import io.landfall.server.NodeSettings;
import io.landfall.server.Platform;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.SimulatedProcess;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A simulated machine that runs a production [Node], and what was last seen of it.
final class Host {
    private static final long POLL_NANOS = 250_000_000;

    /// How much the disk can be trusted, from worst to best.
    enum Trust {
        /// Old, empty or damaged, until the node has caught up.
        BAD,
        /// Whole, but the node cannot know it.
        UNCONFIRMED,
        GOOD
    }

    final Machine machine;
    private final Identity identity;
    private final NodeSettings settings;
    private final Map<String, Long> earlierCounts = new TreeMap<>();

    private @Nullable Front front;
    private NodeStatus status = NodeStatus.getDefaultInstance();
    private long nextRun;
    private boolean everBad;
    private boolean rotten;
    private Trust trust = Trust.UNCONFIRMED;

    /// @param firstRun the run that its first process will begin
    Host(Machine machine, Identity identity, long firstRun, NodeSettings settings) {
        this.nextRun = firstRun;
        this.machine = machine;
        this.identity = identity;
        this.settings = settings;
    }

    static NodeInfo info(int id) {
        return NodeInfo.newBuilder()
                .setId(id)
                .setZone("z" + id % 3)
                .setApi("node" + id + ":1")
                .setPeer("node" + id + ":2")
                .build();
    }

    int id() {
        return machine.node();
    }

    boolean isUp() {
        return machine.isUp();
    }

    Front front() {
        return Objects.requireNonNull(front);
    }

    /// Does nothing if it is up.
    void start() {
        if (isUp()) {
            return;
        }
        status.getCountersMap().forEach((name, count) -> earlierCounts.merge(name, count, Long::sum));
        status = NodeStatus.getDefaultInstance();
        front = machine.boot(process -> Node.start(
                identity,
                new Platform(
                        process.loops(),
                        process.network(),
                        process.log(),
                        process.store(),
                        process::wallMicros,
                        process.random(),
                        nextRun),
                settings));
        nextRun = NodeRun.draw(machine.process().random());
        rotten = false;
        poll(machine.process());
    }

    void distrust(Trust now) {
        everBad |= now == Trust.BAD;
        trust = now.compareTo(trust) < 0 ? now : trust;
    }

    /// The running node does not know, so the disk stays bad at least until its next start.
    void rot() {
        distrust(Trust.BAD);
        rotten = true;
    }

    /// Only a bad disk may cost a member its log. Otherwise a crash would use up the failures that a group survives.
    boolean discardedAGoodLog() {
        Map<String, Long> counts = new TreeMap<>();
        addCountsTo(counts);
        return !everBad && counts.getOrDefault("logs_discarded", 0L) > 0;
    }

    Trust trust() {
        return trust;
    }

    /// The latest status of the running process, or an empty one.
    NodeStatus status() {
        return isUp() ? status : NodeStatus.getDefaultInstance();
    }

    /// Over all its runs. What happened just before a crash is missed.
    void addCountsTo(Map<String, Long> counts) {
        earlierCounts.forEach((name, count) -> counts.merge(name, count, Long::sum));
        status.getCountersMap().forEach((name, count) -> counts.merge(name, count, Long::sum));
    }

    private void poll(SimulatedProcess process) {
        var _ = front().status(true).thenAccept(seen -> {
            status = seen;
            for (GroupStatus group : seen.getGroupsList()) {
                if (group.hasLeader() && group.getVotersCount() < 5) {
                    throw new AssertionError("node " + id() + " sees fewer than five voters in " + group);
                }
            }
            boolean confirmed =
                    seen.getState() == NodeStatus.State.SERVING || seen.getState() == NodeStatus.State.WAITING;
            if (confirmed && !rotten && seen.getGroupsCatchingUp() == 0) {
                trust = Trust.GOOD;
            }
            process.after(POLL_NANOS, () -> poll(process));
        });
    }
}
