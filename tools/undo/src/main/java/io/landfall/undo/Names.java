package io.landfall.undo;

import java.util.regex.Pattern;

/// How the names of a transaction, its repairs and its undo are related.
public final class Names {
    private static final String UNDO = "~undo";
    private static final Pattern ATTEMPT = Pattern.compile("~[0-9]+\\z");
    private static final String REPAIR = "~repair";

    private Names() {}

    static String of(String id) {
        return id.indexOf('~') < 0 ? id : ATTEMPT.matcher(id).replaceFirst("");
    }

    /// A partial and its repairs are undone together, under the partial's name.
    public static String withoutRepairs(String id) {
        int repair = id.indexOf(REPAIR);
        return repair < 0 ? of(id) : id.substring(0, repair);
    }

    static String undoOf(String name) {
        return name + UNDO;
    }

    /// Empty if the name is no undo's.
    static String undoneBy(String name) {
        return name.endsWith(UNDO) ? name.substring(0, name.length() - UNDO.length()) : "";
    }
}
