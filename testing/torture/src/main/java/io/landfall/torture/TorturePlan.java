package io.landfall.torture;

import java.time.Duration;
import java.util.Set;

/// How hard and how long to torture.
///
/// @param seed decides the faults and the clients' choices; their timing against each other is never the same twice
/// @param rate clients started each second
/// @param length of the scenarios that have no end of their own
/// @param patience how long to wait for something that must happen, such as healing, before calling it a failure
/// @param founders how many nodes form the cluster, in the scenarios that can vary it; 0 lets the seed decide
/// @param episodes the only ones that those scenarios play, to narrow a failure down; empty for all
/// @param convoys whether the nodes get `--convoys`
public record TorturePlan(
        long seed, int rate, Duration length, Duration patience, int founders, Set<String> episodes, boolean convoys) {
    public static final int DEFAULT_RATE = 600;
    public static final int DEFAULT_PATIENCE_SECONDS = 120;

    public static TorturePlan of(long seed, Duration length) {
        return new TorturePlan(
                seed, DEFAULT_RATE, length, Duration.ofSeconds(DEFAULT_PATIENCE_SECONDS), 0, Set.of(), false);
    }

    public TorturePlan withConvoys(boolean next) {
        return new TorturePlan(seed, rate, length, patience, founders, episodes, next);
    }

    boolean includes(String episode) {
        return episodes.isEmpty() || episodes.contains(episode);
    }
}
