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
import java.util.function.BooleanSupplier;

/// Tells whether the authority signed a token. It holds only public keys, so a node cannot make tokens.
public final class TokenVerifier {
    /// A genuine token. It counts only while its key is trusted.
    public record Signed(Token token, BooleanSupplier isTrusted) {}

    private volatile List<ECPublicKey> keys;

    TokenVerifier(List<ECPublicKey> keys) {
        this.keys = keys;
    }

    /// A key that stays keeps its object, so that each call's look for it compares no bytes. One thread may call.
    void trustOnly(List<ECPublicKey> next) {
        List<ECPublicKey> before = keys;
        keys = next.stream()
                .map(key -> before.contains(key) ? before.get(before.indexOf(key)) : key)
                .toList();
    }

    /// Empty if it is forged or malformed. It may still have expired, or been revoked.
    public Optional<Token> verify(String text) {
        return signed(text).map(Signed::token);
    }

    /// As [#verify], for a caller that keeps the result.
    public Optional<Signed> signed(String text) {
        try {
            SignedJWT jwt = SignedJWT.parse(text);
            // The parser skips junk in a signature, so one token would have any number of texts, of any length.
            String signed = new String(jwt.getSigningInput(), UTF_8);
            if (!text.equals(signed + "." + Base64URL.encode(jwt.getSignature().decode()))) {
                return Optional.empty();
            }
            for (ECPublicKey key : keys) {
                if (jwt.verify(new ECDSAVerifier(key))) {
                    return Optional.of(new Signed(Token.of(jwt.getJWTClaimsSet()), () -> keys.contains(key)));
                }
            }
            return Optional.empty();
        } catch (ParseException | JOSEException | RuntimeException _) {
            // Not passed on, since it could quote the text.
            return Optional.empty();
        }
    }
}
