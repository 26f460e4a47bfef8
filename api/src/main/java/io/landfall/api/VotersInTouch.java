package io.landfall.api;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * Counts the voters of a group that all hear each other. Any majority of those can elect a leader, whereas voters that
 * only hear the present leader may be unable to replace it. It is shared by the command and the node.
 */
public final class VotersInTouch {
    private VotersInTouch() {}

    /**
     * The count is never too high. With many broken links it may be too low.
     *
     * @param unheardBy the peers that do not answer a node
     */
    public static int count(Collection<Integer> voters, IntFunction<List<Integer>> unheardBy) {
        List<Integer> left = new ArrayList<>(voters);
        ToLongFunction<Integer> brokenLinks = voter -> left.stream()
                .filter(other -> unheardBy.apply(voter).contains(other)
                        || unheardBy.apply(other).contains(voter))
                .count();
        while (left.stream().anyMatch(voter -> brokenLinks.applyAsLong(voter) > 0)) {
            left.remove(Collections.max(left, Comparator.comparingLong(brokenLinks)));
        }
        return left.size();
    }
}
