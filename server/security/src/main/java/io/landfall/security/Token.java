package io.landfall.security;

import com.nimbusds.jwt.JWTClaimsSet;
import java.text.ParseException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;

/// What a token says. None of this is secret: the secret is the signed text, which is never kept.
///
/// @param id names it for revocation
/// @param idPrefix the transaction IDs that it may submit or resolve start with this
public record Token(String id, String name, List<Grant> grants, String idPrefix, Instant expires) {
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

    public String scope() {
        return grants.stream().map(Grant::toString).collect(Collectors.joining(" "));
    }

    JWTClaimsSet toClaims() {
        return new JWTClaimsSet.Builder()
                .audience(AUDIENCE)
                .jwtID(id)
                .subject(name)
                .claim("scope", scope())
                .claim("ids", idPrefix)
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
                ids,
                claims.getExpirationTime().toInstant());
    }
}
