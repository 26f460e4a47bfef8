package io.landfall.replication.member;

import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.RaftState;
import io.microraft.model.log.BaseLogEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Passes the leadership to another voter: lets the state machine finish its fragile work, holds back new entries,
/// waits until the successor has them all, and tells it to stand at once. MicroRaft's own transfer would wait a whole
/// heartbeat for an entry in flight.
final class Handover {
    private static final int TIMEOUT_TICKS = 4 * Ticks.HEARTBEAT;

    private final Host host;
    private final RaftNodeImpl node;
    private final Followers followers;
    private final Machine machine;
    private final List<Runnable> waiters = new ArrayList<>();
    private @Nullable Peer successor;
    private boolean windingDown;
    private long giveUpAt;
    private long toldAtIndex;

    Handover(Host host, RaftNodeImpl node, Followers followers, Machine machine) {
        this.machine = machine;
        this.host = host;
        this.node = node;
        this.followers = followers;
    }

    boolean isUnderWay() {
        return successor != null;
    }

    boolean holdsEntries() {
        return isUnderWay() && !windingDown;
    }

    void begin(int to) {
        if (successor == null) {
            host.count(Event.HANDOVERS);
            successor = new Peer(to);
            giveUpAt = host.now() + TIMEOUT_TICKS;
            toldAtIndex = 0;
            windingDown = machine.hasFragileWork();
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
        if (successor == null || (windingDown && machine.hasFragileWork())) {
            return;
        }
        endWindingDown();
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
            if (windingDown) {
                endWindingDown();
            } else {
                finish();
            }
        }
    }

    void endWindingDown() {
        if (windingDown) {
            windingDown = false;
            giveUpAt = host.now() + TIMEOUT_TICKS;
        }
    }

    void finish() {
        successor = null;
        waiters.forEach(host.loop()::execute);
        waiters.clear();
    }
}
