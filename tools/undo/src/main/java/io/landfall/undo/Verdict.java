package io.landfall.undo;

import java.util.List;

/// What becomes, or would become, of one name.
public sealed interface Verdict {
    String name();

    /// Only in a plan.
    record Ready(String name, List<Reversal> reversals) implements Verdict {}

    record Undone(String name, String id, List<Reversal> reversals) implements Verdict {}

    record UndoneEarlier(String name, String id) implements Verdict {}

    /// Nothing of it is undone.
    record Refused(String name, String why) implements Verdict {}
}
