package io.landfall.api;

import java.util.List;

/** The {@code collections} of a {@link ClusterChangesRequest}: each is a name, or a prefix and then {@code *}. */
public final class CollectionPatterns {
    private CollectionPatterns() {}

    /** Without any pattern, every collection matches. */
    public static boolean match(List<String> patterns, String collection) {
        return patterns.isEmpty()
                || patterns.stream()
                        .anyMatch(each -> each.endsWith("*")
                                ? collection.regionMatches(0, each, 0, each.length() - 1)
                                : collection.equals(each));
    }
}
