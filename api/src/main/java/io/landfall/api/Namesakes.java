package io.landfall.api;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// The order in which a cluster's collections have had each name.
///
/// That is not the order of their numbers. A restore to before a drop brings a collection back, and keeps the number of
/// the one that had taken its name as a *placeholder*. So a placeholder has had its name before any other collection.
public final class Namesakes {
    private final Map<String, Set<Integer>> groupsByName = new HashMap<>();
    private final Set<Integer> placeholders = new HashSet<>();

    public void add(int group, String name) {
        groupsByName.computeIfAbsent(name, unused -> new HashSet<>()).add(group);
    }

    /// A drop is a commit, so only a placeholder is dropped at revision 0.
    public void addDrop(int group, long revision) {
        if (revision == 0) {
            placeholders.add(group);
        }
    }

    public Set<String> names() {
        return groupsByName.keySet();
    }

    /// All but the last have been dropped.
    public List<Integer> inOrder(String name) {
        return groupsByName.getOrDefault(name, Set.of()).stream()
                .sorted(Comparator.comparing((Integer group) -> !placeholders.contains(group))
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
    }

    /// All but the last that has had this name.
    public List<Integer> former(String name) {
        List<Integer> groups = inOrder(name);
        return groups.subList(0, Math.max(0, groups.size() - 1));
    }
}
