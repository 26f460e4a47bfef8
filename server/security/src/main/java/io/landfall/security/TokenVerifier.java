package io.landfall.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.SignedJWT;
import java.security.interfaces.ECPublicKey;
import java.text.ParseException;
import java.util.List;
import java.util.Optional;

/// Tells whether the authority signed a token. It holds only public keys, so a node cannot make tokens.
public final class TokenVerifier {
    private final List<ECPublicKey> keys;

    TokenVerifier(List<ECPublicKey> keys) {
        this.keys = keys;
    }

    /// Empty if it is forged or malformed. It may still have expired, or been revoked.
    public Optional<Token> verify(String text) {
        try {
            SignedJWT jwt = SignedJWT.parse(text);
            // The parser skips junk in a signature, so one token would have any number of texts, of any length.
            String signed = new String(jwt.getSigningInput(), UTF_8);
            if (!text.equals(signed + "." + Base64URL.encode(jwt.getSignature().decode()))) {
                return Optional.empty();
            }
            for (ECPublicKey key : keys) {
                if (jwt.verify(new ECDSAVerifier(key))) {
                    return Optional.of(Token.of(jwt.getJWTClaimsSet()));
                }
            }
            return Optional.empty();
        } catch (ParseException | JOSEException | RuntimeException _) {
            // Not passed on, since it could quote the text.
            return Optional.empty();
        }
    }
}
