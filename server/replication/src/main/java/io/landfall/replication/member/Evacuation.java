package io.landfall.replication.member;

import java.util.List;
import java.util.Optional;

/// Hands a group over because this node is sick, to the first sound voter in the group's fixed order. It needs no
/// word from the directory, and it is the only move that a node decides by itself.
final class Evacuation {
    /// A voter that has kept up for this long would have said so by now, if it had stalled too.
    private static final int BEATS_BEFORE_SUCCEEDING = 3;

    /// A handover that fails holds the group's entries back for a while, which is worse than a sick leader.
    private static final int RETRY_TICKS = 12 * TimeoutTicks.HEARTBEAT;

    private final RaftMember member;
    private final RaftWorker worker;
    private final ProgressTracker followers;
    private final LeadershipTransfer transfer;
    private boolean triedToHandOver;
    private long retryAt;
    private long cutsWorkOffAt = Long.MAX_VALUE;

    Evacuation(RaftMember member, ProgressTracker followers, LeadershipTransfer transfer) {
        this.member = member;
        this.followers = followers;
        this.transfer = transfer;
        worker = member.worker();
    }

    /// Call at each heartbeat, or more often unless the node has stalled. The leader stays if no other voter is
    /// better off.
    ///
    /// A node may be shunned only for being the busiest, as in an import, so at first that cuts no work off.
    void handOverIfSick(Configuration members) {
        triedToHandOver = triedToHandOver && worker.isStalled();
        boolean isShunned = worker.health().own() != null;
        cutsWorkOffAt =
                isShunned ? Math.min(cutsWorkOffAt, worker.now() + LeadershipTransfer.GRACE_TICKS) : Long.MAX_VALUE;
        boolean isDue = worker.isStalled() || (isShunned && worker.now() >= retryAt);
        if (isDue && !transfer.isUnderWay()) {
            successor(members).ifPresent(successor -> {
                triedToHandOver = worker.isStalled();
                retryAt = worker.now() + RETRY_TICKS;
                if (worker.isStalled() || worker.now() > cutsWorkOffAt) {
                    transfer.begin(successor);
                } else {
                    transfer.beginIfHarmless(successor);
                }
            });
        }
    }

    /// A handover needs the leader's log and a commit, so a stalled node may be unable to make one.
    boolean hasFailed(Configuration members) {
        return triedToHandOver
                && worker.isStalled()
                && !transfer.isUnderWay()
                && successor(members).isPresent();
    }

    private Optional<Integer> successor(Configuration members) {
        List<Integer> steady = members.voters().stream()
                .filter(voter ->
                        followers.goodBeats(voter) >= BEATS_BEFORE_SUCCEEDING || followers.followsFromAfar(voter))
                .filter(voter ->
                        worker.isStalled() || !worker.health().shunned().contains(voter))
                .toList();
        return followers.fittest(steady, member::inSuccession);
    }
}
