package io.landfall.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// `s3://BUCKET/PATH`. The path is taken as it is written: nothing in it is an escape, a query or a pattern.
///
/// @param path its parts, without the chain
/// @param chain the one full backup that it names, if any
public record BucketUrl(
        String bucket, List<String> path, @Nullable String chain) {
    public static final String SCHEME = "s3://";

    private static final Pattern BUCKET = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

    /// A name may have 1,024 bytes, with those that a backup adds.
    private static final int LONGEST_PATH_BYTES = 900;

    /// No message quotes the text, which may hold a password.
    public static BucketUrl parse(String text) {
        List<String> parts = new ArrayList<>(
                List.of(text.substring(SCHEME.length()).replaceFirst("/\\z", "").split("/", -1)));
        String bucket = parts.removeFirst();
        if (!BUCKET.matcher(bucket).matches() || text.matches("(?s)s3://[^@]*:[^@]*@.*")) {
            throw new IllegalArgumentException("write s3://BUCKET/PATH, with a bucket's name of 3 to 63 small letters,"
                    + " digits, dots and hyphens. The store's address goes in --endpoint, and credentials in the"
                    + " environment");
        }
        if (parts.stream().anyMatch(part -> part.matches("\\.{0,2}") || part.matches("(?s).*[\\p{Cc}\\\\].*"))
                || String.join("/", parts).getBytes(UTF_8).length > LONGEST_PATH_BYTES) {
            throw new IllegalArgumentException("the path in a bucket may have " + LONGEST_PATH_BYTES
                    + " bytes, no control character or backslash, and no part that is empty, . or ..");
        }
        String chain = !parts.isEmpty() && isChain(parts.getLast()) ? parts.removeLast() : null;
        if (parts.stream().anyMatch(BucketUrl::isChain)) {
            throw new IllegalArgumentException("that path is inside a full backup; name the one that holds full-N");
        }
        return new BucketUrl(bucket, List.copyOf(parts), chain);
    }

    private static boolean isChain(String part) {
        return ChainStore.CHAIN_NAME.matcher(part).matches();
    }

    /// What the names of its objects start with.
    String prefix() {
        return path.isEmpty() ? "" : String.join("/", path) + "/";
    }
}
