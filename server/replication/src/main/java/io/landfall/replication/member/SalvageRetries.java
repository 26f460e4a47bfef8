package io.landfall.replication.member;

import io.landfall.replication.StateStore;
import java.util.Optional;

/// Tries again and again to read a member's state from the store that its node has set aside.
///
/// Disks can fail reads under most of a group at once, and then recover. So the member keeps the log that follows that
/// state, and counts as lost, until it is confirmed: that shows that the others can give it a copy.
final class SalvageRetries {
    private static final int LONGEST_PAUSE_TICKS = 64 * TimeoutTicks.HEARTBEAT;

    private final RaftMember member;
    private final RaftWorker worker;
    private int pauseTicks = TimeoutTicks.HEARTBEAT;
    private long dueAt;

    SalvageRetries(RaftMember member) {
        this.member = member;
        worker = member.worker();
    }

    /// Call at each tick at which the member awaits its state.
    void tick() {
        if (worker.now() >= dueAt) {
            dueAt = Long.MAX_VALUE;
            worker.await(
                    worker.store().salvage(member.group(), member.log().base().index()), this::tried);
        }
    }

    private void tried(Optional<StateStore.Import> rows) {
        dueAt = worker.now() + pauseTicks;
        pauseTicks = Math.min(2 * pauseTicks, LONGEST_PAUSE_TICKS);
        boolean isWanted = member.awaitsItsState() && !member.isReplacingState();
        rows.ifPresent(isWanted ? member::resumeFrom : StateStore.Import::abandon);
    }
}
