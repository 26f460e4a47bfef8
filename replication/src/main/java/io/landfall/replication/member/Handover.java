package io.landfall.replication.member;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Passes the leadership to another voter: holds back new entries, waits until it has them all, and tells it to
/// stand at once. MicroRaft's own transfer would wait a whole heartbeat for an entry in flight.
final class Handover {
    private static final int TIMEOUT_TICKS = 4 * Ticks.HEARTBEAT;

    private final Host host;
    private final RaftNodeImpl node;
    private final Followers followers;
    private final List<Runnable> waiters = new ArrayList<>();
    private @Nullable Peer successor;
    private long giveUpAt;
    private long toldAtIndex;

    Handover(Host host, RaftNodeImpl node, Followers followers) {
        this.host = host;
        this.node = node;
        this.followers = followers;
    }

    boolean isUnderWay() {
        return successor != null;
    }

    void begin(int to) {
        if (successor == null) {
            host.count(Event.HANDOVERS);
            successor = new Peer(to);
            giveUpAt = host.now() + TIMEOUT_TICKS;
            toldAtIndex = 0;
        }
    }

    void whenOver(Runnable task) {
        if (isUnderWay()) {
            waiters.add(task);
        } else {
            task.run();
        }
    }

    void proceed() {
        if (successor == null) {
            return;
        }
        RaftState state = node.state();
        BaseLogEntry last = state.log().lastLogOrSnapshotEntry();
        long index = last.getIndex();
        if (toldAtIndex != index && state.commitIndex() == index && followers.holds(successor, index)) {
            toldAtIndex = index;
            node.send(
                    successor,
                    Codec.MODELS
                            .createTriggerLeaderElectionRequestBuilder()
                            .setGroupId(node.getGroupId())
                            .setSender(state.localEndpoint())
                            .setTerm(state.term())
                            .setLastLogTerm(last.getTerm())
                            .setLastLogIndex(index)
                            .build());
        }
    }

    void tick() {
        if (isUnderWay() && host.now() >= giveUpAt) {
            finish();
        }
    }

    void finish() {
        successor = null;
        waiters.forEach(host.loop()::execute);
        waiters.clear();
    }
}
