package io.landfall.core.directory;

import io.landfall.core.directory.Catalog.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/// Goes through the groups, and bounds the work that one look spends on that.
///
/// A look runs on the leader's loop, so it must end long before an election would. But choosing a group's next member
/// weighs its whole cell, and a small zone makes one cell of hundreds of nodes. A walk that is cut short goes on from
/// there in the next look, so that groups which must wait hold up no others.
final class GroupScanner {
    private static final int MOST_WEIGHED = 30_000;

    private final Map<String, Integer> nextGroups = new HashMap<>();
    private int weighed;

    void walk(String purpose, List<Group> groups, Consumer<Group> visitor) {
        weighed = 0;
        int first = nextGroups.getOrDefault(purpose, 0);
        nextGroups.remove(purpose);
        for (int i = 0; i < groups.size(); i++) {
            int group = (first + i) % groups.size();
            if (weighed >= MOST_WEIGHED) {
                nextGroups.put(purpose, group);
                return;
            }
            visitor.accept(groups.get(group));
        }
    }

    /// For the visitor to call.
    void weighed(int nodes) {
        weighed += nodes;
    }
}
