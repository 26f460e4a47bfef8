package io.landfall.replication.health;

import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides whether this node is sick, and so shunned. It alone decides that, from what its peers say, so they
/// never disagree.
///
/// Invariant: every symptom has a cause that a move of leaders cannot pass on, so one shunning does not bring on the
/// next. How busy a node is, is the directory's business. See `journal/busy-is-not-sick.md`.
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

    /// Beyond what any peer loses. Five leaders go at the pace of the slowest, so from about here on four carry more.
    private static final double LEAST_STOLEN = 0.15;

    private static final int FEWEST_PEERS_TO_STAND_IN = 4;

    /// Nodes on one host lose their CPU together, but each measures it at its own moments.
    private static final int TICKS_FOR_PEERS_TO_SAY_THE_SAME = 30;

    /// Loops with time to spare make up for a lost core, at less cost than a move of their leaders.
    private static final double LEAST_PRESSURE = 0.6;

    /// A peer whose loops are this much less busy than another's leads little, as one does that is catching up.
    private static final double STRAIN_OF_A_SHARE_OF_LEADERS = 0.3;

    private final int self;
    private final Runnable begun;
    private @Nullable Symptom shunned;
    private boolean isResting;
    private int doublings;
    private long sickTicks;
    private long ticksAlone;
    private long restsUntil;
    private long relapsesUntil;

    NodeHealth(int self, Runnable begun) {
        this.self = self;
        this.begun = begun;
    }

    /// Call at each tick.
    ///
    /// @param stolen see [MachineLoad]
    /// @param pressure the share of their time for which its loops have lately been busy or lacked a core
    void review(long now, boolean isStalled, double stolen, double pressure, Map<Integer, PeerHealth> peers) {
        Symptom symptom = isStalled ? Symptom.STALLED : accusation(peers);
        boolean isPressed = shunned == Symptom.STEAL || pressure >= LEAST_PRESSURE;
        ticksAlone = isPressed && isAloneInLosingItsCpu(stolen, peers.values()) ? ticksAlone + 1 : 0;
        if (symptom == null && ticksAlone >= TICKS_FOR_PEERS_TO_SAY_THE_SAME) {
            symptom = Symptom.STEAL;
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

    /// Such a machine answers probes in time, and yet sets the wait of all that it leads. It still carries most of its
    /// share. So it steps back only while all its peers can stand in, and at most one does.
    private static boolean isAloneInLosingItsCpu(double stolen, Collection<PeerHealth> peers) {
        if (stolen < LEAST_STOLEN || peers.size() < FEWEST_PEERS_TO_STAND_IN) {
            return false;
        }
        DoubleSummaryStatistics strains =
                peers.stream().mapToDouble(peer -> peer.load().strain()).summaryStatistics();
        return strains.getMax() - strains.getMin() < STRAIN_OF_A_SHARE_OF_LEADERS
                && peers.stream()
                        .allMatch(peer -> peer.isWarm()
                                && peer.report().hasTraffic()
                                && !peer.load().equals(MachineLoad.UNKNOWN)
                                && peer.report().shunned() == null
                                && stolen - peer.load().stolen() >= LEAST_STOLEN);
    }

    /// The shunned peers whose place this node may not take. Several may look sick by turns, and each exchange
    /// would move two nodes' leaders.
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

    /// A peer that is shunned for its steal gives its place up to a sick node.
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
