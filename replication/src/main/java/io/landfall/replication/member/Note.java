package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;
import java.util.Map;

/// The messages between members that are not Raft's: those of an [Inquiry], and those of a copy.
sealed interface Note {
    /// A first byte below this begins one of [Codec]'s messages.
    int FIRST_KIND = 16;

    /// @param unconfirmed whether the asker also wants a leader to commit an entry for it
    record Ask(long nonce, int round, boolean unconfirmed) implements Note {}

    /// @param blank whether the member has lost its whole log, to an empty disk or to damage
    record Answer(
            long nonce, int round, int term, LogEnd end, boolean blank, Configuration committed, Configuration latest)
            implements Note {}

    /// The leader appended this entry after it heard the nonce, and has committed it.
    record Confirmed(long nonce, LogEnd entry) implements Note {
        @Override
        public int term() {
            return entry.term();
        }
    }

    /// The leader has no entries up to this point, so a member that lacks them needs a copy.
    record CopyOffer(int term, Point oldest) implements Note {}

    record PageRequest(long copy, int number) implements Note {}

    /// A page of the state as of the point. The last one is empty. The term is the sender's.
    record Page(long copy, int number, int term, Point point, byte[] bytes) implements Note {}

    record CopyGone(long copy) implements Note {}

    /// See [Exiles].
    record WhoWasLeft() implements Note {}

    record Left(int throughTerm, Map<Integer, Integer> exiles) implements Note {}

    /// The sender's term, or 0 if this kind of note has none.
    default int term() {
        return 0;
    }

    default void write(ByteBuf out) {
        switch (this) {
            case Ask ask -> {
                out.writeByte(FIRST_KIND)
                        .writeLong(ask.nonce)
                        .writeInt(ask.round)
                        .writeBoolean(ask.unconfirmed);
            }
            case Answer answer -> {
                out.writeByte(FIRST_KIND + 1)
                        .writeLong(answer.nonce)
                        .writeInt(answer.round)
                        .writeInt(answer.term);
                Wire.writeEnd(out, answer.end.term(), answer.end.index());
                Wire.writeMembers(out.writeBoolean(answer.blank), answer.committed);
                Wire.writeMembers(out, answer.latest);
            }
            case Confirmed(long nonce, LogEnd entry) ->
                Wire.writeEnd(out.writeByte(FIRST_KIND + 2).writeLong(nonce), entry.term(), entry.index());
            case CopyOffer(int term, Point oldest) ->
                Wire.writePoint(out.writeByte(FIRST_KIND + 3).writeInt(term), oldest);
            case PageRequest(long copy, int number) ->
                out.writeByte(FIRST_KIND + 4).writeLong(copy).writeInt(number);
            case Page page -> {
                Wire.writePoint(
                        out.writeByte(FIRST_KIND + 5)
                                .writeLong(page.copy)
                                .writeInt(page.number)
                                .writeInt(page.term),
                        page.point);
                Wire.writeBytes(out, page.bytes);
            }
            case CopyGone(long copy) -> out.writeByte(FIRST_KIND + 6).writeLong(copy);
            case WhoWasLeft _ -> out.writeByte(FIRST_KIND + 7);
            case Left left -> Exiles.write(out.writeByte(FIRST_KIND + 8).writeInt(left.throughTerm), left.exiles);
        }
    }

    static Note read(ByteBuf in) {
        int kind = in.readByte();
        return switch (kind - FIRST_KIND) {
            case 0 -> new Ask(in.readLong(), in.readInt(), in.readBoolean());
            case 1 ->
                new Answer(
                        in.readLong(),
                        in.readInt(),
                        in.readInt(),
                        Wire.readEnd(in),
                        in.readBoolean(),
                        Wire.readMembers(in),
                        Wire.readMembers(in));
            case 2 -> new Confirmed(in.readLong(), Wire.readEnd(in));
            case 3 -> new CopyOffer(in.readInt(), Wire.readPoint(in));
            case 4 -> new PageRequest(in.readLong(), in.readInt());
            case 5 -> new Page(in.readLong(), in.readInt(), in.readInt(), Wire.readPoint(in), Wire.readBytes(in));
            case 6 -> new CopyGone(in.readLong());
            case 7 -> new WhoWasLeft();
            case 8 -> new Left(in.readInt(), Exiles.read(in));
            default -> throw new IllegalArgumentException("Unknown kind of message: " + kind);
        };
    }
}
