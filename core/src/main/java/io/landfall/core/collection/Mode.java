package io.landfall.core.collection;

import io.landfall.core.model.Action;
import io.landfall.core.model.Part;

/// How a part uses a key. Checks share with checks and adds with adds; every other pair conflicts.
enum Mode {
    CHECK,
    ADD,
    EXCLUSIVE;

    static Mode of(Part.Touch touch) {
        if (!touch.writes()) {
            return CHECK;
        }
        return touch.action() instanceof Action.Add && !touch.checks() ? ADD : EXCLUSIVE;
    }

    boolean sharesWith(Mode other) {
        return this == other && this != EXCLUSIVE;
    }

    Mode and(Mode other) {
        return this == other ? this : EXCLUSIVE;
    }
}
