package io.landfall.transact;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/// The IDs and notes that a node makes up for a call.
final class Texts {
    private static final Pattern UUID_V7 =
            Pattern.compile("[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");
    private static final int UUID_CHARS = 36;
    private static final int UUID_FIRST_HALF = 19;
    private static final int MOST_NAME_BYTES = 256;
    private static final int MOST_NOTE_BYTES = 1024;
    private static final String CUT = "...";

    private Texts() {}

    /// Whether it ends in a UUIDv7 in small letters or in capitals. One in both never expires.
    static boolean isTimed(String name) {
        String end = name.substring(Math.max(0, name.length() - UUID_CHARS));
        return UUID_V7.matcher(end).matches()
                || (UUID_V7.matcher(end.toLowerCase(Locale.ROOT)).matches()
                        && end.equals(end.toUpperCase(Locale.ROOT)));
    }

    /// An ID with the time of a timed name, so that it expires with it.
    static String idBeside(String name, long random) {
        long withVariant = random >>> 2 | Long.MIN_VALUE;
        int uuidAt = name.length() - UUID_CHARS;
        return name.substring(0, uuidAt)
                + name.substring(uuidAt, uuidAt + UUID_FIRST_HALF).toLowerCase(Locale.ROOT)
                + new UUID(0, withVariant).toString().substring(UUID_FIRST_HALF);
    }

    /// A token may be limited to IDs that start as the name does. Only an old name has a control character.
    static String idUnder(String name, long random) {
        String suffix = "/check-%016x".formatted(random);
        return cut(name.split("~", 2)[0].replaceAll("\\p{Cc}", "_"), MOST_NAME_BYTES - suffix.length()) + suffix;
    }

    /// A reason that is too long to keep must not stop the name from being declined.
    static String shortened(String note) {
        return note.getBytes(UTF_8).length <= MOST_NOTE_BYTES ? note : cut(note, MOST_NOTE_BYTES - CUT.length()) + CUT;
    }

    /// As many whole characters as fit.
    private static String cut(String text, int mostBytes) {
        CharBuffer kept = CharBuffer.wrap(text);
        UTF_8.newEncoder().encode(kept, ByteBuffer.allocate(mostBytes), true);
        return text.substring(0, kept.position());
    }

    static ByteBuffer digest(String text, byte[]... more) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(text.getBytes(UTF_8));
            for (byte[] bytes : more) {
                digest.update(bytes);
            }
            return ByteBuffer.wrap(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
