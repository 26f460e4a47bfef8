package io.landfall.local;

/// An operation on a cluster failed. The message is one line for the operator, and says what to do.
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterException(String message) {
        super(message);
    }
}
