package io.landfall.replication.health;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides whether this node is sick, and so shunned. It alone decides that, from what its peers say, so they
/// never disagree.
///
/// Invariant: neither load nor steal makes a node sick. Moving leaders for those would only pass them on, so they
/// are the directory's business. See `journal/leader-plan.md`.
///
/// A node that leads nothing may look sound for that very reason. So it rests after its symptom has gone, and for
/// twice as long each time that the symptom soon returns.
final class NodeHealth {
    private static final Logger LOG = LoggerFactory.getLogger(NodeHealth.class);

    /// Every group of five keeps three voters that may lead.
    private static final int MOST_SHUNNED = 2;

    private static final int REST_TICKS = 200;

    /// Only a leader reads from its store, so a follower's says little.
    private static final int STORE_REST_TICKS = 6 * REST_TICKS;

    private static final int MOST_DOUBLINGS = 5;

    /// A symptom that returns within this many rests after one has ended is a relapse.
    private static final int RELAPSE_RESTS = 12;

    /// How long a node is sick for before it takes the place of one that rests. After a relapse it is a rest's
    /// length.
    private static final int TICKS_BEFORE_DISPLACING = 30;

    /// Of a node's loops: when its own work explains its delays, and when a peer has no room for more.
    private static final double NEARLY_FULL = 0.6;

    private static final double WITHOUT_ROOM = 0.45;

    /// A gathered cell's leader that is this busy is late for its own work, which is the directory's business.
    private static final double FULL = 0.9;

    private final int self;
    private final Runnable begun;
    private @Nullable Symptom shunned;
    private boolean isResting;
    private int doublings;
    private long sickTicks;
    private long restsUntil;
    private long relapsesUntil;

    NodeHealth(int self, Runnable begun) {
        this.self = self;
        this.begun = begun;
    }

    /// Call at each tick.
    ///
    /// @param strain the share of their time for which this node's loops are busy
    /// @param isGathered whether one node is meant to lead all of the cell
    void review(long now, boolean isStalled, double strain, boolean isGathered, Map<Integer, PeerHealth> peers) {
        Symptom symptom = isStalled ? Symptom.STALLED : accusation(peers);
        if (shunned == null
                && (symptom == Symptom.LATE || symptom == Symptom.SLOW_LOG)
                && (isGathered ? strain >= FULL : strain >= NEARLY_FULL && othersLackRoom(peers))) {
            // Its leaders would overload the next node, with cold caches, and so on round the cell.
            symptom = null;
        }
        isResting = symptom == null;
        sickTicks = isResting ? 0 : sickTicks + 1;
        if (shunned == null && !isStalled && (symptom == null || holders(now, peers) >= MOST_SHUNNED)) {
            return;
        }
        if (ahead(peers) >= MOST_SHUNNED || (symptom == null && now >= restsUntil)) {
            end(now);
        } else if (symptom != null) {
            if (shunned == null) {
                begin(now, symptom);
            }
            shunned = symptom;
            // A node counts as stalled for a rest's length after its disk has answered.
            restsUntil = Math.max(restsUntil, isStalled ? now : now + REST_TICKS);
        }
    }

    /// The first symptom that any of them names, if most of the node and its peers accuse it of something.
    private static @Nullable Symptom accusation(Map<Integer, PeerHealth> peers) {
        int accusers = 0;
        Symptom named = null;
        for (PeerHealth peer : peers.values()) {
            if (peer.accusation() != null) {
                accusers++;
                named = Objects.requireNonNullElse(named, peer.accusation());
            }
        }
        return accusers > (peers.size() + 1) / 2 ? named : null;
    }

    /// A node that is starved of CPU looks busy too. It is told from one that is overloaded by its peers, which
    /// lead as much and have room. See `journal/one-node-behind.md`.
    private static boolean othersLackRoom(Map<Integer, PeerHealth> peers) {
        return peers.values().stream()
                        .filter(peer -> peer.report().shunned() == null)
                        .mapToInt(peer -> peer.load().strain() >= WITHOUT_ROOM ? 1 : -1)
                        .sum()
                > 0;
    }

    /// The shunned peers whose place this node may not take. An overload makes several nodes of a large cluster
    /// look sick by turns, and moving their leaders adds to it.
    private long holders(long now, Map<Integer, PeerHealth> peers) {
        boolean displaces = sickTicks >= (now < relapsesUntil ? REST_TICKS : TICKS_BEFORE_DISPLACING);
        return peers.values().stream()
                .map(PeerHealth::report)
                .filter(report -> isSickOrResting(report) && !(displaces && report.isResting()))
                .count();
    }

    /// The shunned peers with a better claim to stay so: sick ones before those that rest, and then by their IDs.
    private long ahead(Map<Integer, PeerHealth> peers) {
        return peers.entrySet().stream()
                .filter(peer -> isSickOrResting(peer.getValue().report()))
                .filter(peer -> peer.getValue().report().isResting() == isResting ? peer.getKey() < self : isResting)
                .count();
    }

    /// A peer of cluster version 14 that is shunned for its steal gives its place up to a sick node.
    private static boolean isSickOrResting(Probe.Report report) {
        return report.shunned() != null && report.shunned() != Symptom.STEAL;
    }

    private void begin(long now, Symptom symptom) {
        doublings = now < relapsesUntil ? Math.min(doublings + 1, MOST_DOUBLINGS) : 0;
        restsUntil = now + ((long) (symptom == Symptom.SLOW_STORE ? STORE_REST_TICKS : REST_TICKS) << doublings);
        begun.run();
        LOG.warn("This node is shunned, and hands over what it leads: {}.", symptom.meaning());
    }

    private void end(long now) {
        if (shunned != null) {
            shunned = null;
            relapsesUntil = now + ((long) RELAPSE_RESTS * REST_TICKS << doublings);
            LOG.info("This node is no longer shunned, and gets its leaders back a few at a time.");
        }
    }

    @Nullable
    Symptom shunned() {
        return shunned;
    }

    boolean isResting() {
        return shunned != null && isResting;
    }
}
