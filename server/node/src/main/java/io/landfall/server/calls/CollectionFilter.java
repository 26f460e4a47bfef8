package io.landfall.server.calls;

import io.landfall.core.directory.Catalog;
import io.landfall.server.common.ApiException;
import java.util.List;

/// The collections that a reader of the cluster's stream has asked for.
///
/// @param patterns each a name, or a prefix and a star. None stands for all
public record CollectionFilter(List<String> patterns) {
    private static final int MOST_PATTERNS = 100;

    /// Throws an [ApiException].
    public CollectionFilter {
        if (patterns.size() > MOST_PATTERNS) {
            throw ApiException.invalid("name " + MOST_PATTERNS + " collections at most; give a prefix, as in acme.*");
        }
        patterns.stream().filter(each -> !each.equals("*")).forEach(each -> NameRules.collectionName(stem(each)));
    }

    /// What the name of every collection that it takes starts with, for each pattern.
    public List<String> prefixes() {
        return patterns.isEmpty()
                ? List.of("")
                : patterns.stream().map(CollectionFilter::stem).toList();
    }

    boolean takesAll() {
        return patterns.isEmpty();
    }

    boolean takes(String collection) {
        return takesAll()
                || patterns.stream()
                        .anyMatch(each -> isPrefix(each) ? collection.startsWith(stem(each)) : collection.equals(each));
    }

    /// A misspelt name would otherwise give a stream that stays empty. One that was dropped may still have changes.
    void requireKnown(Catalog known) {
        patterns.stream()
                .filter(each -> !isPrefix(each))
                .forEach(name -> NameRules.collectionOrLastDropped(name, known));
    }

    private static boolean isPrefix(String pattern) {
        return pattern.endsWith("*");
    }

    private static String stem(String pattern) {
        return isPrefix(pattern) ? pattern.substring(0, pattern.length() - 1) : pattern;
    }
}
