package io.landfall.security;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Pattern;

/// Keeps tokens and private keys from those who should not see them.
public final class Secrets {
    /// A token may have been wrapped over several lines, and a key cut short.
    private static final Pattern SECRET = Pattern.compile(
            "eyJ[\\w-]+\\.eyJ[\\w.\\r\\n-]*+|-----BEGIN [A-Z ]*PRIVATE KEY-----[\\w+/=\\s]*+(-----END [A-Z ]*-----)?");

    private Secrets() {}

    /// For an error that quotes what it was given.
    public static String redact(String message) {
        return SECRET.matcher(message).replaceAll("[a secret]");
    }

    /// Only its owner can read the file, even for a moment, and a reader sees it whole or not at all.
    public static void write(Path file, String secret) throws IOException {
        Path draft = Files.createTempFile(
                file.toAbsolutePath().getParent(),
                ".secret",
                "",
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.move(Files.writeString(draft, secret), file, ATOMIC_MOVE);
    }
}
