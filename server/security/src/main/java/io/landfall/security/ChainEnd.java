package io.landfall.security;

import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/// The certificate that ends first, of all those that a connection to a node depends on.
public record ChainEnd(Instant at, String subject, String file) {
    /// How long before the end the log and `status` begin to warn. The example alerts use the same.
    public static final Duration NOTICE = Duration.ofDays(30);

    private static final Comparator<X509Certificate> BY_END = Comparator.comparing(X509Certificate::getNotAfter);

    /// All that the node presents counts, and so do the authorities above it: the JDK ignores the end of a root, but
    /// OpenSSL does not. Of an authority that was renewed with the same key, only the later certificate counts.
    static ChainEnd of(List<X509Certificate> presented, List<X509Certificate> authorities) {
        List<X509Certificate> path = new ArrayList<>(presented);
        for (int i = 0; i < path.size(); i++) {
            issuerOf(path.get(i), authorities)
                    .filter(issuer -> !path.contains(issuer))
                    .ifPresent(path::add);
        }
        X509Certificate first = path.stream().min(BY_END).orElseThrow();
        return new ChainEnd(
                first.getNotAfter().toInstant(),
                first.getSubjectX500Principal().getName(),
                presented.contains(first) ? "node.crt" : "ca.crt");
    }

    private static Optional<X509Certificate> issuerOf(X509Certificate signed, List<X509Certificate> authorities) {
        return authorities.stream().filter(each -> isSignedBy(signed, each)).max(BY_END);
    }

    private static boolean isSignedBy(X509Certificate signed, X509Certificate authority) {
        if (!signed.getIssuerX500Principal().equals(authority.getSubjectX500Principal())) {
            return false;
        }
        try {
            signed.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    public static boolean isNear(Instant end) {
        return end.isBefore(Instant.now().plus(NOTICE));
    }

    boolean hasPassed() {
        return at.isBefore(Instant.now());
    }

    public String describe() {
        return "the certificate of %s in %s %s at %s".formatted(subject, file, hasPassed() ? "expired" : "expires", at);
    }
}
