package io.landfall.server.api;

import io.landfall.security.NodeKeys;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How the API port meets the world.
///
/// @param keys null for no TLS and no tokens
/// @param hostNames what it answers to without TLS, beside `localhost` and IP addresses
/// @param patience how long a new connection may take to present a token. A request's body gets six times that.
public record Exposure(@Nullable NodeKeys keys, List<String> hostNames, Duration patience) {
    public static Exposure of(@Nullable NodeKeys keys, List<String> hostNames) {
        return new Exposure(keys, hostNames, Duration.ofSeconds(10));
    }
}
