package io.landfall.replication.member;

import io.microraft.RaftEndpoint;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// How a leader's followers are doing.
final class ProgressTracker {
    /// A member in a far region is always a round trip or two behind, which can be several heartbeats.
    private static final int BEATS_A_FAR_ONE_MAY_LAG = 4;

    /// Beyond this, a wait for an answer is not put down to distance.
    private static final int BEATS_A_ROUND_MAY_TAKE = TimeoutTicks.DISK_TIMEOUT / TimeoutTicks.HEARTBEAT;

    /// The same, for a follower whose log is slow. Its round takes a few syncs, and each may take nearly
    /// `DISK_TIMEOUT`.
    private static final int BEATS_A_SLOW_ROUND_MAY_TAKE = 4 * BEATS_A_ROUND_MAY_TAKE;

    private static final int ROUNDS_TO_BE_LEVEL = 3;

    /// A round begins when a follower has been sent all that is committed, and ends when it holds that.
    private static final class CatchUp {
        /// The index that ends the open round, or 0.
        long awaited;

        int beatsSinceRoundEnded;
        int roundsInARow;
    }

    private final LeaderState state;
    private final RaftClock clock;
    private final IntPredicate isShunned;
    /// For how many heartbeats in a row each has answered and kept up.
    private final Map<Integer, Integer> goodBeats = new TreeMap<>();

    /// For how many in a row each has answered, however far behind it was.
    private final Map<Integer, Integer> answeredBeats = new TreeMap<>();

    /// For how many in a row each has answered and been no further behind than a far one may be.
    private final Map<Integer, Integer> steadyBeats = new TreeMap<>();

    /// The commit index at each of the last few heartbeats, oldest first.
    private final Deque<Long> committedLately = new ArrayDeque<>();

    /// For how many more heartbeats each counts as stalled, unless it says so again.
    private final Map<Integer, Integer> stalledBeats = new TreeMap<>();

    /// Those of them that last said that their logs are slow, and still move.
    private final Set<Integer> onlySlow = new TreeSet<>();

    private final Map<Integer, CatchUp> catchUps = new TreeMap<>();

    private long committedAtLastBeat;
    private long committedInLastBeat;

    ProgressTracker(LeaderState state, RaftClock clock, long firstIndexOfTerm, IntPredicate isShunned) {
        this.isShunned = isShunned;
        this.state = state;
        this.clock = clock;
        committedAtLastBeat = firstIndexOfTerm;
    }

    /// Null for the leader itself, and for a node that is not a member.
    @Nullable
    FollowerState get(Peer peer) {
        return state.getFollowerStateOrNull(peer);
    }

    boolean answeredWithin(Peer peer, int ticks) {
        FollowerState follower = get(peer);
        return follower != null && clock.ticksSince(follower.responseTimestamp()) < ticks;
    }

    boolean holds(Peer peer, long index) {
        FollowerState follower = get(peer);
        return follower != null && follower.matchIndex() >= index;
    }

    /// Whether the leader, which is always a voter, and the voters that answered lately and have not stalled
    /// make a majority. One that is only slow counts: it does commit, and there may be none that is faster.
    boolean haveSoundMajority(Configuration members, int withinTicks) {
        int answering = 1;
        for (int voter : members.voters()) {
            boolean prompt = answeredWithin(new Peer(voter), withinTicks) && !isStalled(voter);
            answering += prompt || isOnlySlow(voter) ? 1 : 0;
        }
        return answering > members.voters().size() / 2;
    }

    /// How many of the other voters answer, and say neither that they have stalled nor that their logs are slow.
    long promptVoters(Configuration members) {
        return members.voters().stream()
                .filter(voter -> answeredWithin(new Peer(voter), TimeoutTicks.QUORUM_TIMEOUT) && !isStalled(voter))
                .count();
    }

    /// The index through which the node is known to hold the log.
    long heldBy(int node) {
        FollowerState follower = get(new Peer(node));
        return follower == null ? 0 : follower.matchIndex();
    }

    /// Whether the leader should go on: it makes a majority with the voters that answer, or that are only slow to.
    boolean haveLiveMajority(Configuration members) {
        int live = 1;
        for (int voter : members.voters()) {
            int patience = isStalled(voter) ? TimeoutTicks.SLOW_QUORUM_TIMEOUT : TimeoutTicks.QUORUM_TIMEOUT;
            live += answeredWithin(new Peer(voter), patience) ? 1 : 0;
        }
        return live > members.voters().size() / 2;
    }

    /// Whether the leader and the voters that answer and hold that entry make a majority.
    boolean haveMajorityThrough(Configuration members, long index) {
        long holders = 1
                + members.voters().stream()
                        .map(Peer::new)
                        .filter(voter -> answeredWithin(voter, TimeoutTicks.QUORUM_TIMEOUT) && holds(voter, index))
                        .count();
        return holders > members.voters().size() / 2;
    }

    /// Whether the leader and the voters that keep up are more than a majority.
    boolean haveSpareVoter(Configuration members) {
        long keepingUp = 1
                + members.voters().stream()
                        .filter(voter -> goodBeats(voter) > 0)
                        .count();
        return keepingUp > members.voters().size() / 2 + 1;
    }

    /// The other voters that answer, have not stalled, and are no further behind than a far one may be.
    List<Integer> keepingUp(Configuration members) {
        long committed = committedLately.isEmpty() ? committedAtLastBeat : committedLately.getFirst();
        List<Integer> sound = new ArrayList<>();
        for (int voter : members.voters()) {
            Peer peer = new Peer(voter);
            if (answeredWithin(peer, TimeoutTicks.SILENCE) && holds(peer, committed) && !isStalled(voter)) {
                sound.add(voter);
            }
        }
        return sound;
    }

    /// It may answer and keep up, but it could not lead.
    void markStalled(int node, boolean isOnlySlow) {
        if (isOnlySlow) {
            onlySlow.add(node);
        } else {
            onlySlow.remove(node);
        }
        stalledBeats.put(node, TimeoutTicks.QUORUM_TIMEOUT / TimeoutTicks.HEARTBEAT);
    }

    boolean isStalled(int node) {
        return stalledBeats.containsKey(node);
    }

    /// Whether it says that its log is slow but has not stalled, and its answers bear that out.
    boolean isOnlySlow(int node) {
        return onlySlow.contains(node) && answeredWithin(new Peer(node), TimeoutTicks.DISK_TIMEOUT);
    }

    /// Call at each heartbeat.
    void review(long committed) {
        stalledBeats.replaceAll((_, beats) -> beats - 1);
        stalledBeats.values().removeIf(beats -> beats == 0);
        onlySlow.retainAll(stalledBeats.keySet());
        goodBeats.keySet().removeIf(node -> get(new Peer(node)) == null);
        answeredBeats.keySet().removeIf(node -> get(new Peer(node)) == null);
        steadyBeats.keySet().removeIf(node -> get(new Peer(node)) == null);
        catchUps.keySet().removeIf(node -> get(new Peer(node)) == null);
        catchUps.forEach(this::reviewRound);
        committedLately.addLast(committedAtLastBeat);
        if (committedLately.size() > BEATS_A_FAR_ONE_MAY_LAG) {
            committedLately.removeFirst();
        }
        for (RaftEndpoint endpoint : state.getFollowerStates().keySet()) {
            Peer peer = (Peer) endpoint;
            boolean good = answeredWithin(peer, 2 * TimeoutTicks.HEARTBEAT) && holds(peer, committedAtLastBeat);
            goodBeats.put(peer.node(), good ? goodBeats(peer.node()) + 1 : 0);
            boolean answers = answeredWithin(peer, TimeoutTicks.SILENCE);
            answeredBeats.put(peer.node(), answers ? answeredBeats(peer.node()) + 1 : 0);
            boolean steady = answers && holds(peer, committedLately.getFirst());
            steadyBeats.put(peer.node(), steady ? steadyBeats.getOrDefault(peer.node(), 0) + 1 : 0);
        }
        committedInLastBeat = Math.max(0, committed - committedAtLastBeat);
        committedAtLastBeat += committedInLastBeat;
    }

    private void reviewRound(int node, CatchUp catchUp) {
        if (catchUp.awaited > 0 && holds(new Peer(node), catchUp.awaited)) {
            catchUp.awaited = 0;
            catchUp.beatsSinceRoundEnded = 0;
            catchUp.roundsInARow++;
        } else if (++catchUp.beatsSinceRoundEnded
                > (onlySlow.contains(node) ? BEATS_A_SLOW_ROUND_MAY_TAKE : BEATS_A_ROUND_MAY_TAKE)) {
            catchUp.roundsInARow = 0;
        }
    }

    /// Call when every entry up to the commit index, which this is, has been sent to the node.
    void sentAllCommitted(int node, long committed) {
        CatchUp catchUp = catchUps.computeIfAbsent(node, _ -> new CatchUp());
        if (catchUp.awaited == 0) {
            catchUp.awaited = committed;
        }
    }

    /// Whether it has just shown, several times in a row, that it lacks only what is on its way. Unlike a lag, that
    /// does not depend on how far away it is.
    boolean isLevel(int node) {
        CatchUp catchUp = catchUps.get(node);
        return catchUp != null
                && catchUp.roundsInARow >= ROUNDS_TO_BE_LEVEL
                && catchUp.beatsSinceRoundEnded == 0
                && answeredWithin(new Peer(node), TimeoutTicks.SILENCE);
    }

    long committedInLastBeat() {
        return committedInLastBeat;
    }

    void forEachLag(long committed, BiConsumer<Integer, Long> viewer) {
        state.getFollowerStates()
                .forEach((peer, follower) ->
                        viewer.accept(((Peer) peer).node(), Math.max(0, committed - follower.matchIndex())));
    }

    int goodBeats(int node) {
        return goodBeats.getOrDefault(node, 0);
    }

    int answeredBeats(int node) {
        return answeredBeats.getOrDefault(node, 0);
    }

    /// Whether it has stayed a little behind for so long that it is only far away, and is not losing ground.
    boolean followsFromAfar(int node) {
        return steadyBeats.getOrDefault(node, 0) >= 3 * BEATS_A_FAR_ONE_MAY_LAG;
    }

    /// Whether it is answering and keeping up, and has not stalled.
    boolean isFit(int node) {
        return answeredWithin(new Peer(node), 2 * TimeoutTicks.HEARTBEAT)
                && !isStalled(node)
                && (goodBeats(node) > 0 || holds(new Peer(node), committedAtLastBeat));
    }

    /// The first fit one of the nodes in the group's order. It is shunned only if all of those are.
    Optional<Integer> fittest(List<Integer> nodes, UnaryOperator<List<Integer>> inSuccession) {
        List<Integer> fit = nodes.stream().filter(this::isFit).toList();
        List<Integer> best = fit.stream().allMatch(isShunned::test)
                ? fit
                : fit.stream().filter(node -> !isShunned.test(node)).toList();
        return inSuccession.apply(best).stream().findFirst();
    }
}
