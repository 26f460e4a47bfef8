package io.landfall.checker.facts;

import io.landfall.api.Action;
import io.landfall.api.Part;
import java.util.LinkedHashMap;
import java.util.Map;

/// How a part uses a key. The empty key stands for the whole collection's revision, to which every writer adds.
public enum Use {
    CHECK,
    /// An add with no check. It commutes with others of its kind.
    ADD,
    /// A put, a delete, or an add with a check.
    WRITE;

    public static final String WHOLE_COLLECTION = "";

    public static Map<String, Use> byKey(Part part) {
        var uses = new LinkedHashMap<String, Use>();
        part.getChecksList().forEach(check -> uses.put(check.getKey(), CHECK));
        if (part.hasRevision()) {
            uses.put(WHOLE_COLLECTION, CHECK);
        }
        for (Action action : part.getActionsList()) {
            uses.merge(keyOf(action), action.hasAdd() ? ADD : WRITE, (_, _) -> WRITE);
        }
        if (part.getActionsCount() > 0) {
            uses.merge(WHOLE_COLLECTION, ADD, (_, _) -> WRITE);
        }
        return uses;
    }

    private static String keyOf(Action action) {
        return switch (action.getKindCase()) {
            case PUT -> action.getPut().getKey();
            case DELETE -> action.getDelete().getKey();
            case ADD, KIND_NOT_SET -> action.getAdd().getKey();
        };
    }
}
