package io.landfall.server.gateway;

import java.util.HashMap;
import java.util.Map;

/// Which sets of groups leave their calls unanswered, such as any with a collection that has no majority. It hears
/// only of calls that have waited at the [Door], so it costs nothing while none does. The door's lock guards it.
final class Silences {
    /// The calls to one set of groups since its last prompt answer.
    static final class Spell {
        private final Object groups;
        private final long sinceNanos;
        private int open;

        private Spell(Object groups, long sinceNanos) {
            this.groups = groups;
            this.sinceNanos = sinceNanos;
        }
    }

    private final Map<Object, Spell> spells = new HashMap<>();

    /// Give the result to [#ended], once.
    Spell started(Object groups, long nowNanos) {
        Spell spell = spells.computeIfAbsent(groups, _ -> new Spell(groups, nowNanos));
        spell.open++;
        return spell;
    }

    void ended(Spell spell, boolean wasPrompt) {
        if (--spell.open == 0 || wasPrompt) {
            spells.remove(spell.groups, spell);
        }
    }

    boolean isSilentSince(Object groups, long nanos) {
        return spells.get(groups) instanceof Spell spell && spell.sinceNanos - nanos <= 0;
    }
}
