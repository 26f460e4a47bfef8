package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What a member must remember besides its entries.
///
/// @param vote whom it voted for in its term, or [Peer#NOBODY]
/// @param unconfirmed whether it may have forgotten votes or entries, and so takes no part in Raft
/// @param discarded whether its log proved unusable and was thrown away since it was last confirmed
/// @param floor a log at least as good as any that it has forgotten; it helps elect nobody whose log is below that
/// @param removedBy a committed configuration without this member, once it has retired
/// @param exiles for each node that the group went on without, the term from which it did; see [Exiles]
record HardState(
        List<Integer> founders,
        int term,
        int vote,
        boolean unconfirmed,
        boolean discarded,
        LogEnd floor,
        @Nullable Configuration removedBy,
        Map<Integer, Integer> exiles) {
    static HardState blank(List<Integer> founders) {
        return new HardState(founders, 0, Peer.NOBODY, true, false, LogEnd.EMPTY, null, Map.of());
    }

    /// Whether the member has never been confirmed on this disk.
    boolean isBlank() {
        return term == 0 && vote == Peer.NOBODY;
    }

    HardState withVote(int newTerm, int newVote) {
        return new HardState(founders, newTerm, newVote, unconfirmed, discarded, floor, removedBy, exiles);
    }

    HardState withFloor(LogEnd newFloor) {
        return new HardState(founders, term, vote, unconfirmed, discarded, newFloor, removedBy, exiles);
    }

    /// It may have voted in any term up to the one given, so it takes that as spent, on itself.
    HardState confirmed(int self, int highestTerm, LogEnd newFloor) {
        return new HardState(founders, Math.max(term, highestTerm), self, false, false, newFloor, null, exiles);
    }

    HardState withExiles(Map<Integer, Integer> newExiles) {
        return new HardState(founders, term, vote, unconfirmed, discarded, floor, removedBy, newExiles);
    }

    HardState inDoubt() {
        return new HardState(founders, term, vote, true, discarded, floor, null, exiles);
    }

    HardState withoutLog() {
        return new HardState(founders, term, vote, true, true, floor, removedBy, exiles);
    }

    HardState retired(Configuration without) {
        return new HardState(founders, term, vote, true, discarded, floor, without, exiles);
    }

    void write(ByteBuf out) {
        Wire.writeNodes(out, founders);
        Wire.writeInt(out, term);
        Wire.writeInt(out, vote);
        Wire.writeEnd(out.writeBoolean(unconfirmed).writeBoolean(discarded), floor.term(), floor.index());
        out.writeBoolean(removedBy != null);
        if (removedBy != null) {
            Wire.writeMembers(out, removedBy);
        }
        Exiles.write(out, exiles);
    }

    static HardState read(ByteBuf in) {
        return new HardState(
                Wire.readNodes(in),
                Wire.readInt(in),
                Wire.readInt(in),
                in.readBoolean(),
                in.readBoolean(),
                Wire.readEnd(in),
                in.readBoolean() ? Wire.readMembers(in) : null,
                Exiles.read(in));
    }
}
