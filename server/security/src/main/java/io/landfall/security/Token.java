package io.landfall.security;

import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/// What a token says. None of this is secret: the secret is the signed text, which is never kept.
///
/// @param id names it for revocation
/// @param made the start of 1970 for a token that does not say
public record Token(String id, String name, List<Grant> grants, IdScope ids, Instant made, Instant expires) {
    /// Stands for every collection, since only a grant without a prefix covers it.
    public static final String EVERYWHERE = "";

    static final String AUDIENCE = "landfall/v1";

    public boolean allows(Grant.Level level, String collection) {
        for (int i = 0; i < grants.size(); i++) {
            if (grants.get(i).allows(level, collection)) {
                return true;
            }
        }
        return false;
    }

    public boolean allowsSomewhere(Grant.Level level) {
        return grants.stream().anyMatch(grant -> grant.allows(level, grant.prefix()));
    }

    public boolean mayBeFirstToUse(String transactionId) {
        return ids.covers(transactionId, grants);
    }

    /// What the IDs that it may be the first to use start with, apart from those that nobody can guess.
    public List<String> idPrefixes() {
        return ids instanceof IdScope.Prefix(String prefix)
                ? List.of(prefix)
                : grants.stream()
                        .filter(Grant::writes)
                        .map(Grant::prefix)
                        .distinct()
                        .toList();
    }

    public String scope() {
        return grants.stream().map(Grant::toString).collect(Collectors.joining(" "));
    }

    JWTClaimsSet toClaims() {
        return new JWTClaimsSet.Builder()
                .audience(AUDIENCE)
                .jwtID(id)
                .subject(name)
                .claim("scope", scope())
                .claim("ids", ids instanceof IdScope.Prefix(String prefix) ? prefix : "")
                .claim("own_ids", ids.equals(IdScope.OWN))
                .claim("made_ms", made.toEpochMilli())
                .expirationTime(Date.from(expires))
                .build();
    }

    static Token of(JWTClaimsSet claims) throws ParseException {
        String scope = claims.getStringClaim("scope");
        String ids = claims.getStringClaim("ids");
        if (!claims.getAudience().contains(AUDIENCE)
                || claims.getJWTID() == null
                || claims.getSubject() == null
                || claims.getExpirationTime() == null
                || scope == null
                || ids == null) {
            throw new ParseException("a claim is missing", 0);
        }
        List<Grant> grants = Arrays.stream(scope.split(" ")).map(Grant::parse).toList();
        return new Token(
                claims.getJWTID(),
                claims.getSubject(),
                grants,
                Boolean.TRUE.equals(claims.getBooleanClaim("own_ids")) ? IdScope.OWN : new IdScope.Prefix(ids),
                Instant.ofEpochMilli(Objects.requireNonNullElse(claims.getLongClaim("made_ms"), 0L)),
                claims.getExpirationTime().toInstant());
    }
}
