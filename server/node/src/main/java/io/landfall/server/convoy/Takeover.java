package io.landfall.server.convoy;

import java.util.Map;
import java.util.Set;

/// The groups of a gathered cell on their way to a node that led none of them. Their convoy forms as soon as the last
/// is here, and submits wait for that. Otherwise the backlog would take two rounds, which costs one node several times
/// as much. See `journal/convoy-failover.md`.
///
/// [LocalConvoys] guards it, and gives the time in its looks.
final class Takeover {
    /// Some may never come, so the wait ends after a whole look with no arrival, or after this many.
    private static final int MOST_LOOKS = 5;

    private final Set<Integer> groups;
    private final long beganAtLook;
    private long lastArrivalAtLook;

    Takeover(Set<Integer> groups, long look) {
        this.groups = groups;
        beganAtLook = look;
    }

    void arrived(long look) {
        lastArrivalAtLook = look;
    }

    boolean isComplete(Map<Integer, ConvoyMember> members) {
        return groups.stream()
                .allMatch(group -> members.get(group) instanceof ConvoyMember member
                        && !member.voters().isEmpty());
    }

    boolean isOverdue(long look) {
        return look - lastArrivalAtLook > 1 || look - beganAtLook > MOST_LOOKS;
    }
}
