package io.landfall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of a request's steps, which can expire. docs/concepts/ids.md has the rule, which every client follows. */
final class Names {
    private static final Pattern TIMED = Pattern.compile(
            "([^~]*)(\\p{XDigit}{8})-(\\p{XDigit}{4})-7\\p{XDigit}{3}-[89abAB]\\p{XDigit}{3}-\\p{XDigit}{12}");

    private Names() {}

    static String of(String request, String step) {
        Matcher parts = TIMED.matcher(request);
        if (!parts.matches() || step.isEmpty() || !Unicode.isWellFormed(request) || !Unicode.isWellFormed(step)) {
            throw new IllegalArgumentException(
                    "Give a request's name that ends in a UUIDv7, as name() makes, and a step.");
        }
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest((request + "~" + step).getBytes(UTF_8));
            return parts.group(1) + uuid((parts.group(2) + parts.group(3)).toLowerCase(Locale.ROOT), hash);
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    private static String uuid(String time, byte[] bits) {
        String hex = HexFormat.of().formatHex(bits);
        return time.substring(0, 8) + "-" + time.substring(8) + "-7" + hex.substring(0, 3) + "-8" + hex.substring(3, 6)
                + "-" + hex.substring(6, 18);
    }
}
