package io.landfall.server.api;

import io.landfall.api.NodeStatus;

/// What the probes say. A rollout stops the next node once this one is ready, so one that lags is not.
public final class Readiness {
    private Readiness() {}

    public static boolean servesAll(NodeStatus status) {
        return status.getState() == NodeStatus.State.SERVING && status.getGroupsLagging() == 0;
    }

    /// A group without a leader has none at any node, so sending clients elsewhere only cuts them off from the rest.
    /// A node that is cut off lacks the leaders of all its groups, and one that may be superseded lacks none.
    public static boolean servesMost(NodeStatus status) {
        boolean waitsForAFew = status.getState() == NodeStatus.State.WAITING
                && status.getGroupsWithoutLeader() > 0
                && 2 * status.getGroupsWithoutLeader() < status.getGroupsHeld();
        return servesAll(status) || (waitsForAFew && status.getGroupsLagging() == 0);
    }

    static String describe(NodeStatus status) {
        return status.getState() == NodeStatus.State.SERVING && !servesAll(status)
                ? "LAGGING"
                : status.getState().name();
    }
}
