package io.landfall.server.auth;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import io.grpc.Status;
import io.landfall.security.Grant;
import io.landfall.security.TokenVerifier;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.TokenStanding;
import org.jspecify.annotations.Nullable;

/// Finds out who sent a request. No message or log ever repeats what was presented.
public final class Authenticator {
    private static final int MOST_REMEMBERED = 10_000;

    private final @Nullable TokenVerifier verifier;
    private final TokenStanding standing;
    private final AuditTrail trail;
    /// A signature takes about a millisecond to check. Only genuine tokens get in, so a stranger cannot fill this.
    /// Nor can the holder of one, since a token has at most two texts that pass.
    private final Cache<String, Caller> verified =
            CacheBuilder.newBuilder().maximumSize(MOST_REMEMBERED).build();

    /// @param verifier null to let anyone do anything
    public Authenticator(@Nullable TokenVerifier verifier, TokenStanding standing, AuditTrail trail) {
        this.trail = trail;
        this.verifier = verifier;
        this.standing = standing;
    }

    /// Throws an [ApiException] unless the caller's token is good at this moment.
    public Caller identify(RequestHeaders headers) {
        if (verifier == null) {
            return Caller.ANYONE;
        }
        String secret = secretIn(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
        Caller caller = verified.getIfPresent(secret);
        if (caller == null) {
            TokenVerifier.Signed signed = verifier.signed(secret)
                    .orElseThrow(
                            () -> unauthenticated("the token is not one of this cluster's: get one from its operator"));
            caller = new Permissions(signed, standing, trail);
            verified.put(secret, caller);
        }
        caller.requireCurrent();
        return caller;
    }

    /// Whether [#identify] would have to check a signature.
    public boolean isUnverified(RequestHeaders headers) {
        String secret = bearerIn(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
        return verifier != null && secret != null && verified.getIfPresent(secret) == null;
    }

    private static @Nullable String bearerIn(String authorization) {
        String[] words = authorization.strip().split(" ", 2);
        return words.length == 2 && words[0].equalsIgnoreCase("Bearer") ? words[1].stripLeading() : null;
    }

    private static String secretIn(String authorization) {
        if (bearerIn(authorization) instanceof String secret) {
            return secret;
        }
        throw unauthenticated(
                "this cluster needs a token: give --token-file, or the header 'Authorization: Bearer TOKEN'");
    }

    static ApiException unauthenticated(String why) {
        return new ApiException(Status.Code.UNAUTHENTICATED, why);
    }

    public static ApiException lacking(Grant.Level level, String collection) {
        String where = collection.isEmpty() ? "with no prefix" : "for this collection";
        if (collection.matches("[\\w.-]{1,128}")) {
            where = "for '" + collection + "'";
        }
        return new ApiException(
                Status.Code.PERMISSION_DENIED, "this needs a token that grants '" + level + "' " + where);
    }
}
