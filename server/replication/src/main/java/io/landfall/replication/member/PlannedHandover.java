package io.landfall.replication.member;

import io.landfall.replication.Groups;
import java.util.List;
import java.util.Optional;

/// Takes a group's leadership where its placement says: to its home, to the first sound node of its cell's order,
/// to the stand-in of a lost leader, or off a member that is leaving. It only waits until that node is ready, and
/// never chooses by load.
final class PlannedHandover {
    private static final int BEATS_BEFORE_GOING_HOME = 12;
    /// Each try holds new transactions back for a while, so tries that are put off come ever less often.
    private static final int MOST_DOUBLINGS_OF_THAT = 4;

    private static final int BEATS_LEVEL = 3;
    private static final int BEATS_OF_WARMING_UP = 120;
    private static final int BUSY_ENTRIES_PER_BEAT = 20;
    private static final double STRAIN_THAT_SHARES = 0.5;

    private final RaftMember member;
    private final RaftWorker worker;
    private final ProgressTracker followers;
    private final LeadershipTransfer transfer;
    private final int predecessor;
    private final long electedAt;
    private long triedAt;
    private boolean hasTried;
    private long cutsWorkOffAt = Long.MAX_VALUE;

    /// One node that leads much of a cell is slow unless it leads all, so such a cell is also spread all at once.
    private boolean wasGathered;

    /// @param predecessor the node that led before this term, as far as this member knows
    PlannedHandover(RaftMember member, ProgressTracker followers, LeadershipTransfer transfer, int predecessor) {
        this.member = member;
        this.followers = followers;
        this.transfer = transfer;
        this.predecessor = predecessor;
        worker = member.worker();
        electedAt = worker.now();
        triedAt = worker.now();
    }

    /// Call at each tick and each new placement. A gathered cell's groups move together, outside the loop's allowance.
    void followOrder(Configuration members) {
        List<Integer> order = member.order();
        wasGathered |= !order.isEmpty();
        if (order.isEmpty() || order.getFirst() == worker.self() || !isDue()) {
            return;
        }
        order.stream()
                .filter(node -> node == worker.self() || (members.voters().contains(node) && mayTakeTheCell(node)))
                .findFirst()
                .filter(node -> node != worker.self() && couldElectPromptly(members))
                .ifPresent(node -> {
                    noteTry();
                    transfer.beginIfHarmless(node);
                });
    }

    /// The longest log wins an election, so the deputy loses some, and their winners pass them on at once. They
    /// do not pass them back: the last leader may be stopping.
    private boolean mayTakeTheCell(int node) {
        int ticks = BEATS_BEFORE_GOING_HOME * TimeoutTicks.HEARTBEAT;
        return isNewlyElected()
                ? node != predecessor
                        && followers.isFit(node)
                        && !worker.health().shunned().contains(node)
                : isReadyToLead(node, BEATS_BEFORE_GOING_HOME * worker.heartbeatNanos())
                        && followers.goodBeats(node) >= BEATS_BEFORE_GOING_HOME
                        && !(isBusy() && worker.catchUpPass(node).wasAskedWithin((int) worker.unlessAtEase(ticks)));
    }

    /// Call at each heartbeat at which no member is being changed.
    void goHome(Configuration members, Groups.Placement placement) {
        boolean mustLeave = !placement.members().contains(worker.self())
                && members.voters().size() > placement.members().size();
        cutsWorkOffAt =
                mustLeave ? Math.min(cutsWorkOffAt, worker.now() + LeadershipTransfer.GRACE_TICKS) : Long.MAX_VALUE;
        if (!(mustLeave
                ? hasWaited(BEATS_BEFORE_GOING_HOME)
                : placement.order().nodes().isEmpty() && isDue())) {
            return;
        }
        int home = placement.home();
        long warmingUpNanos =
                (long) (BEATS_OF_WARMING_UP * Math.sqrt(GroupHash.place(member.group())) * worker.heartbeatNanos());
        Optional<Integer> successor = Optional.empty();
        if (members.voters().contains(home) && isReadyToLead(home, warmingUpNanos) && couldElectPromptly(members)) {
            successor = Optional.of(home);
        } else if (mustLeave) {
            List<Integer> staying = members.voters().stream()
                    .filter(placement.members()::contains)
                    .toList();
            successor = followers.fittest(staying, member::inSuccession).or(() -> anyIfMostAreSlow(staying));
        } else if (hasWonFromALostLeader() && couldElectPromptly(members)) {
            // Their callers have just waited for an election, and now have a backlog. So all of them go at once.
            standIn(members).ifPresent(node -> {
                noteTry();
                transfer.beginIfHarmless(node);
            });
        }
        if (successor.isPresent() && (wasGathered || worker.takeHandover(isBusy()))) {
            noteTry();
            if (mustLeave) {
                transfer.beginPatiently(successor.get(), worker.now() > cutsWorkOffAt);
            } else {
                transfer.beginIfHarmless(successor.get());
            }
        }
    }

    /// A loop that has won too much takes long turns, and so its busy groups may have few entries.
    private boolean hasWonFromALostLeader() {
        return isNewlyElected()
                && (isBusy() || worker.loop().strain() >= STRAIN_THAT_SHARES)
                && !hasTried
                && !member.isHome()
                && predecessor != Peer.NOBODY
                && !worker.isInTouchWith(predecessor);
    }

    /// The voter that was to stand first, unless that is this one. The longest log wins an election, and one node may
    /// have had the last packets of all the lost leader's groups.
    private Optional<Integer> standIn(Configuration members) {
        List<Integer> sound = members.voters().stream()
                .filter(voter -> worker.isInTouchWith(voter)
                        && !worker.health().shunned().contains(voter))
                .toList();
        return member.inSuccession(sound).stream()
                .findFirst()
                .filter(node -> node != worker.self() && followers.isFit(node));
    }

    private boolean isNewlyElected() {
        return worker.now() - electedAt < BEATS_BEFORE_GOING_HOME * TimeoutTicks.HEARTBEAT;
    }

    /// A node that comes and goes would cost an election each time, so it must have answered for a while.
    private boolean isReadyToLead(int node, long warmingUpNanos) {
        return followers.answeredBeats(node) >= BEATS_BEFORE_GOING_HOME
                && followers.goodBeats(node) >= BEATS_LEVEL
                && !followers.isStalled(node)
                && !isWarmingUp(node, worker.unlessAtEase(warmingUpNanos));
    }

    /// A node that was shunned may be sound only while it has little to do, and one that has started into a busy cell
    /// has yet to compile a leader's code. They get their groups over half a minute, a few at first.
    private boolean isWarmingUp(int node, long nanos) {
        long now = worker.loop().nanoTime();
        return worker.health().wasShunnedWithin(node, nanos, now)
                || (isBusy()
                        && worker.health().isNewerThan(node, nanos, now)
                        && worker.catchUpPass(node).wasAskedWithin(BEATS_OF_WARMING_UP * TimeoutTicks.HEARTBEAT));
    }

    /// An election that needs a vote from a slow log stops the group for several of its syncs.
    private boolean couldElectPromptly(Configuration members) {
        return followers.promptVoters(members) + (worker.writer().isSlow() ? 0 : 1)
                > members.voters().size() / 2;
    }

    private boolean isBusy() {
        return followers.committedInLastBeat() >= BUSY_ENTRIES_PER_BEAT;
    }

    /// A leader that must leave cannot wait for a fast successor where there may be none.
    private Optional<Integer> anyIfMostAreSlow(List<Integer> staying) {
        List<Integer> slow = staying.stream().filter(followers::isOnlySlow).toList();
        return slow.size() > staying.size() / 2
                ? Optional.of(member.inSuccession(slow).getFirst())
                : Optional.empty();
    }

    private void noteTry() {
        hasTried = true;
        triedAt = worker.now();
    }

    private boolean isDue() {
        return hasWaited(BEATS_BEFORE_GOING_HOME << Math.min(transfer.timesPutOff(), MOST_DOUBLINGS_OF_THAT));
    }

    private boolean hasWaited(int beats) {
        return !hasTried || worker.now() - triedAt >= (long) beats * TimeoutTicks.HEARTBEAT;
    }
}
