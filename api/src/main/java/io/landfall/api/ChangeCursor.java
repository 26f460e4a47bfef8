package io.landfall.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A place in one collection's changes, written {@code COLLECTION:REVISION@CLUSTER}. Every collection of every cluster
 * counts from 1, so a follower that gave the number alone could be served by the wrong one, and skip changes.
 *
 * <p>The {@code #} of the cluster's ID is written as a dot, so that a cursor can stand in a URL. Either is read.
 *
 * @param revision the last one seen
 * @param cluster the ID of the cluster that gave it
 */
public record ChangeCursor(String collection, long revision, String cluster) {
    private static final Pattern TEXT = Pattern.compile("([^:]+):([0-9]{1,18})@(.+)[.#]([0-9a-f]+)");

    /** @throws IllegalArgumentException if the text is not a cursor of this collection */
    public static ChangeCursor parse(String text, String collection) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(
                    "that is not the cursor of a change, which is COLLECTION:REVISION@CLUSTER; a revision alone is not enough");
        }
        if (!parts.group(1).equals(collection)) {
            throw new IllegalArgumentException("the cursor is from another collection");
        }
        return new ChangeCursor(collection, Long.parseLong(parts.group(2)), parts.group(3) + "#" + parts.group(4));
    }

    @Override
    public String toString() {
        return collection + ":" + revision + "@" + cluster.replace('#', '.');
    }
}
