package io.landfall.core.collection;

import io.landfall.core.model.Action;
import io.landfall.core.model.Part;

/// How a part uses a key. Checks share with checks and adds with adds; every other pair conflicts.
enum LockMode {
    CHECK,
    ADD,
    EXCLUSIVE;

    static LockMode of(Part.Touch touch) {
        if (!touch.writes()) {
            return CHECK;
        }
        return touch.action() instanceof Action.Add && !touch.checks() ? ADD : EXCLUSIVE;
    }

    boolean sharesWith(LockMode other) {
        return this == other && this != EXCLUSIVE;
    }

    LockMode and(LockMode other) {
        return this == other ? this : EXCLUSIVE;
    }
}
