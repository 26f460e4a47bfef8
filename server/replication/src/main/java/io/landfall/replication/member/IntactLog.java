package io.landfall.replication.member;

import java.util.List;
import java.util.Optional;

/// The end of the log of a stopped member that, as far as its disk shows, has every entry that it has acknowledged.
///
/// @param voters of the log's latest configuration
public record IntactLog(int term, long index, List<Integer> voters) {
    /// Empty if the member has lost entries, has yet to catch up after a loss, or has left the group.
    public static Optional<IntactLog> in(LogReplay replay, int group) {
        LogReplay.Found found = replay.groups().get(group);
        if (found == null || !found.isWhole() || !(found.hardState instanceof HardState state)) {
            return Optional.empty();
        }
        LogEnd end = found.index.end();
        Configuration members = found.index.latestMembers();
        boolean hasLeft = state.removal() instanceof HardState.Removal removal
                && removal.by().index() >= members.index();
        return hasLeft || end.isBelow(state.floor())
                ? Optional.empty()
                : Optional.of(new IntactLog(end.term(), end.index(), members.voters()));
    }
}
