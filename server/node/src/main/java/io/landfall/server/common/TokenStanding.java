package io.landfall.server.common;

/// What a node knows of tokens, beyond what they say themselves. Any thread may call, and nobody else is asked.
public interface TokenStanding {
    /// As far as this node has heard.
    boolean isRevoked(String tokenId);

    /// Whether it is older than this cluster's restore, and no administrator has vouched for it since.
    boolean isDoubted(String tokenId, long madeMillis);

    /// False while it may have forgotten a revocation, or been down for one.
    boolean knowsItsRevocations();

    /// False once it has not heard from the directory for some seconds.
    boolean knowsRecentRevocations();

    /// The time by most of a group's clocks, in milliseconds since 1970. Until they are read, it is this node's own.
    long agreedMillis();
}
