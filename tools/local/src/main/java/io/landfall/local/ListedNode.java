package io.landfall.local;

import io.landfall.api.NodeStatus;

/// One entry of the operator's list of nodes.
///
/// @param address the node's `--api` on the cluster's record. No two nodes ever have the same, so it says who is meant
/// @param reachedAt where to call it, which differs only if it has moved or is behind another name
public record ListedNode(String address, String reachedAt) {
    /// From `ADDRESS` or `ADDRESS=REACHED-AT`.
    public static ListedNode parse(String entry) {
        String[] halves = entry.split("=", 2);
        return new ListedNode(halves[0], halves[halves.length - 1]);
    }

    /// Takes the word of the node that answered there.
    public static ListedNode answering(String reachedAt, NodeStatus status) {
        return new ListedNode(status.getSelf().getApi(), reachedAt);
    }

    /// Fails if the node goes by another address, so that a wrong list shows before a power cut needs it.
    public void requireSpelledAsIn(NodeStatus status) {
        String own = status.getSelf().getApi();
        if (!own.equals(address) && !own.equals(reachedAt)) {
            throw new ClusterException(
                    "the node at %s has --api %s, so a cold start would refuse this list. It may be running on a retired node's old disk. Start your node with its own disk and --api %s. Never change the list to match a node: that can start a former cluster"
                            .formatted(reachedAt, own, address));
        }
    }
}
