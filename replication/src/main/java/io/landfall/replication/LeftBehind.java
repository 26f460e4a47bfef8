package io.landfall.replication;

/// Thrown on a loop when this node learns that an operator let a group go on without it. Its disk may hold entries
/// that the others lost and have since replaced, so none of it may be used again.
public final class LeftBehind extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int node;

    public LeftBehind(int node) {
        super("the cluster was told to proceed without this node, so its data may have forked from theirs");
        this.node = node;
    }

    public int node() {
        return node;
    }
}
