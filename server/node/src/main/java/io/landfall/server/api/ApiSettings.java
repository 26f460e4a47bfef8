package io.landfall.server.api;

import io.landfall.security.KeyFolder;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// How the API port meets the world.
///
/// @param keys null for no TLS and no tokens
/// @param hostNames what it answers to without TLS, beside `localhost` and IP addresses
/// @param patience how long a new connection may take to present a token.
public record ApiSettings(@Nullable KeyFolder keys, List<String> hostNames, Duration patience) {
    /// How long a request's body may take to arrive, and an answer may wait to be read.
    Duration requestPatience() {
        return patience.multipliedBy(6);
    }

    public static ApiSettings of(@Nullable KeyFolder keys, List<String> hostNames) {
        return new ApiSettings(keys, hostNames, Duration.ofSeconds(10));
    }
}
