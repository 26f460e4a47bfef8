package io.landfall.replication.member;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Logs the elections that this node wins, and the changes of members that it makes. A failure brings hundreds at once,
/// so each kind gets only a few lines in a while. Any thread may call.
public final class GroupChangeLog {
    private static final Logger LOG = LoggerFactory.getLogger(GroupChangeLog.class);
    private static final int LINES_PER_PERIOD = 3;
    private static final long PERIOD_NANOS = SECONDS.toNanos(5);

    private static final class Kind {
        private long periodStartNanos;
        private int lines;
        private int leftOut;

        synchronized void log(long nowNanos, String event) {
            if (lines == 0 || nowNanos - periodStartNanos >= PERIOD_NANOS) {
                periodStartNanos = nowNanos;
                lines = 0;
            }
            if (lines == LINES_PER_PERIOD) {
                leftOut++;
                return;
            }
            lines++;
            LOG.info("{}.{}", event, leftOut == 0 ? "" : " " + leftOut + " earlier lines of this kind were left out.");
            leftOut = 0;
        }
    }

    private final Kind elections = new Kind();
    private final Kind changes = new Kind();

    /// @param formerLeader a node, or [Peer#NOBODY] if this member has known none
    void elected(long nowNanos, int group, int term, int formerLeader) {
        String former = formerLeader == Peer.NOBODY ? "" : ", after node " + formerLeader;
        elections.log(nowNanos, "This node leads group " + group + " in term " + term + former);
    }

    void changing(long nowNanos, int group, Configuration next) {
        changes.log(
                nowNanos,
                "Group " + group + " changes to voters " + next.voters() + " and learners " + next.learners());
    }
}
