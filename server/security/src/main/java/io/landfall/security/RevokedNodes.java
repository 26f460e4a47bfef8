package io.landfall.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import org.bouncycastle.util.IPAddress;

/// The nodes' certificates that are no longer trusted. Any thread may ask.
///
/// Each line of its file has a host and a time. It covers every certificate whose first name is that host, and which
/// began by then. So it needs no record of past renewals, and a later certificate for the host is good. The file lies
/// beside `ca.crt`, and is trusted as that is.
///
/// Invariant: it only grows, so a file that is read in the middle of a copy lets nobody back in.
public final class RevokedNodes {
    public static final String FILE = "revoked.txt";

    private final Map<String, Instant> latestStarts = new ConcurrentSkipListMap<>();

    static RevokedNodes in(Path folder) throws IOException {
        RevokedNodes revoked = new RevokedNodes();
        var _ = revoked.addFrom(folder);
        return revoked;
    }

    /// Says whether the folder's file has any that are new. A damaged one adds nothing.
    boolean addFrom(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        if (Files.notExists(file)) {
            return false;
        }
        List<String> lines = new String(Files.readAllBytes(file), UTF_8)
                .replace("\uFEFF", "")
                .lines()
                .toList();
        RevokedNodes found = new RevokedNodes();
        for (int i = 0; i < lines.size(); i++) {
            if (!lines.get(i).isBlank() && !found.tryAdd(lines.get(i))) {
                throw new IOException("%s is damaged at line %d. Copy it again".formatted(file, i + 1));
            }
        }
        Map<String, Instant> before = Map.copyOf(latestStarts);
        found.latestStarts.forEach(this::add);
        return !before.equals(latestStarts);
    }

    private boolean tryAdd(String line) {
        String[] words = line.strip().split("\\s+", 2);
        try {
            add(words[0].toLowerCase(Locale.ROOT), Instant.parse(words[words.length - 1]));
            return words.length == 2;
        } catch (DateTimeParseException _) {
            return false;
        }
    }

    void add(String host, Instant latestStart) {
        latestStarts.merge(host, latestStart, (one, other) -> one.isAfter(other) ? one : other);
    }

    public boolean covers(X509Certificate certificate) {
        return latestStartFor(hostOf(certificate))
                .filter(latest -> !certificate.getNotBefore().toInstant().isAfter(latest))
                .isPresent();
    }

    Optional<Instant> latestStartFor(String host) {
        return Optional.ofNullable(latestStarts.get(host));
    }

    /// Its first name, in one spelling, or nothing if it has none.
    static String hostOf(X509Certificate certificate) {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? ""
                    : String.valueOf(names.iterator().next().get(1)).toLowerCase(Locale.ROOT);
        } catch (CertificateParsingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /// As [#hostOf] would give it.
    static String spelled(String host) {
        return IPAddress.isValid(host) ? InetAddress.ofLiteral(host).getHostAddress() : host.toLowerCase(Locale.ROOT);
    }

    /// As its file has it.
    String text() {
        return latestStarts.entrySet().stream()
                .map(host -> host.getKey() + " " + host.getValue() + "\n")
                .collect(Collectors.joining());
    }

    @Override
    public String toString() {
        return String.join(", ", latestStarts.keySet());
    }
}
