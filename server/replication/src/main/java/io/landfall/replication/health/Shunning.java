package io.landfall.replication.health;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Decides whether this node is shunned. It alone decides that, from what its peers say, so they never disagree.
///
/// A node that leads nothing may look sound for that very reason. So it rests after its symptom has gone, and for twice
/// as long each time that the symptom soon returns.
final class Shunning {
    private static final Logger LOG = LoggerFactory.getLogger(Shunning.class);

    /// Every group of five keeps three voters that may lead.
    private static final int MOST_SHUNNED = 2;

    private static final int REST_TICKS = 200;

    /// Only a leader reads from its store, so a follower's says little.
    private static final int STORE_REST_TICKS = 6 * REST_TICKS;

    private static final int MOST_DOUBLINGS = 5;

    /// A symptom that returns within this many rests after one has ended is a relapse.
    private static final int RELAPSE_RESTS = 12;

    /// How long a node is sick for before it takes the place of one that rests. After a relapse it is a rest's length.
    private static final int TICKS_BEFORE_DISPLACING = 30;

    private final int self;
    private final Runnable begun;
    private @Nullable Symptom shunned;
    private boolean isResting;
    private int doublings;
    private long sickTicks;
    private long restsUntil;
    private long relapsesUntil;

    Shunning(int self, Runnable begun) {
        this.self = self;
        this.begun = begun;
    }

    /// Call at each tick.
    void review(long now, boolean isStalled, Map<Integer, PeerHealth> peers) {
        Symptom symptom = isStalled ? Symptom.STALLED : accusation(peers);
        isResting = symptom == null;
        sickTicks = isResting ? 0 : sickTicks + 1;
        if (shunned == null && !isStalled && (isResting || !findsAPlace(now, peers))) {
            return;
        }
        if (isOutranked(peers) || (symptom == null && now >= restsUntil)) {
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

    /// An overload makes several nodes of a large cluster look sick by turns, and moving their leaders adds to it.
    private boolean findsAPlace(long now, Map<Integer, PeerHealth> peers) {
        boolean displaces = sickTicks >= (now < relapsesUntil ? REST_TICKS : TICKS_BEFORE_DISPLACING);
        return peers.values().stream()
                        .map(PeerHealth::report)
                        .filter(report -> report.shunned() != null && !(displaces && report.isResting()))
                        .count()
                < MOST_SHUNNED;
    }

    /// If too many are shunned, those that are sick stay before those that rest, and then the lower IDs.
    private boolean isOutranked(Map<Integer, PeerHealth> peers) {
        return peers.entrySet().stream()
                        .filter(peer -> peer.getValue().report().shunned() != null)
                        .filter(peer ->
                                peer.getValue().report().isResting() == isResting ? peer.getKey() < self : isResting)
                        .count()
                >= MOST_SHUNNED;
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
