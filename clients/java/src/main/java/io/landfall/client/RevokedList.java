package io.landfall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The {@code revoked.txt} beside a CA file, if there is one. Each line has a host and a time, and covers the
 * certificates whose first name is that host, and which began by then.
 *
 * <p>Invariant: it only grows, so a file that is read in the middle of a copy lets nobody back in.
 */
final class RevokedList {
    static final class Revoked extends CertificateException {
        private static final long serialVersionUID = 1;

        Revoked(String message) {
            super(message);
        }
    }

    private final Path file;
    private final Map<String, Instant> latestStarts = new ConcurrentHashMap<>();

    /** Throws if the file is damaged or cannot be read. */
    RevokedList(Path ca) {
        file = ca.resolveSibling("revoked.txt");
        read();
    }

    /** Reads the file again first. */
    void requireAbsent(X509Certificate certificate) throws CertificateException {
        try {
            read();
        } catch (UncheckedIOException | IllegalArgumentException e) {
            // The file is being replaced.
        }
        Collection<List<?>> names = certificate.getSubjectAlternativeNames();
        String host =
                names == null ? "" : String.valueOf(names.iterator().next().get(1));
        Instant latest = latestStarts.get(host.toLowerCase(Locale.ROOT));
        if (latest != null && !certificate.getNotBefore().toInstant().isAfter(latest)) {
            throw new Revoked("its certificate, of " + host + ", is revoked in " + file);
        }
    }

    private void read() {
        if (Files.notExists(file)) {
            return;
        }
        try {
            String text = new String(Files.readAllBytes(file), UTF_8).replace("\uFEFF", "");
            text.lines().filter(line -> !line.isBlank()).forEach(this::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(file + " is damaged: copy it again", e);
        }
    }

    private void add(String line) {
        String[] words = line.strip().split("\\s+", 2);
        latestStarts.merge(
                words[0].toLowerCase(Locale.ROOT),
                Instant.parse(words.length == 2 ? words[1] : ""),
                (one, other) -> one.isAfter(other) ? one : other);
    }
}
