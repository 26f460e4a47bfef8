package io.landfall.replication.member;

import io.landfall.replication.Groups;
import io.netty.buffer.ByteBuf;

/// The messages between members that are not Raft's: those of a [RecoveryProbe], of a copy, of [Fencing], and of
/// the [DiskMonitor].
sealed interface ControlMessage {
    /// A first byte below this begins one of [RaftMessageCodec]'s messages.
    int FIRST_KIND = 16;

    /// @param unconfirmed whether the asker also wants a leader to commit an entry for it
    /// @param birth lets a node that has no record of the group start a member, which must remember who asked
    /// @param end where the asker's log ends, or an empty one while that is not durable
    record Ask(long nonce, int round, boolean unconfirmed, Groups.Birth birth, LogEnd end) implements ControlMessage {}

    /// @param applied the last entry in the member's state, which is committed and may be ahead of its log
    /// @param lacks a log that holds all that the member has lost, or an empty one if it has lost nothing
    /// @param intact whether it is trusted and its log has reached its floor, so that it has forgotten nothing
    record Answer(
            long nonce,
            int round,
            int term,
            LogEnd end,
            LogEnd applied,
            boolean trusted,
            LogEnd lacks,
            Configuration committed,
            Configuration latest,
            boolean intact)
            implements ControlMessage {
        boolean lostData() {
            return !lacks.equals(LogEnd.EMPTY);
        }
    }

    /// The leader appended this entry after it heard the nonce, and has committed it.
    record Confirmed(long nonce, LogEnd entry) implements ControlMessage {}

    /// The leader has no entries up to this point, so a member that lacks them needs a copy.
    ///
    /// @param bytes about what the copy takes, or 0 if the leader does not say
    record CopyOffer(int term, SnapshotMetadata oldest, long bytes) implements ControlMessage {
        CopyOffer(int term, SnapshotMetadata oldest) {
            this(term, oldest, 0);
        }
    }

    record PageRequest(long copy, int number) implements ControlMessage {}

    /// A page of the state as of the point. The last one is empty. The term is the sender's.
    record Page(long copy, int number, int term, SnapshotMetadata point, byte[] bytes) implements ControlMessage {}

    record CopyGone(long copy) implements ControlMessage {}

    /// Says nothing itself, and is sent for the fences that travel with every note.
    record FenceExchange(boolean wantsReply) implements ControlMessage {}

    /// To the leader, at each heartbeat while the sender's log is slow, or the [DiskMonitor] finds it
    /// stalled. Also to a candidate, while the sender's vote for it waits for the log.
    ///
    /// @param onlySlow true in the first case alone
    record Stalled(boolean onlySlow) implements ControlMessage {}

    /// To the leader: the sender's node asks for no new entries for this long. See [WritePause].
    record Pause(int ticks) implements ControlMessage {}

    default void write(ByteBuf out) {
        switch (this) {
            case Ask ask -> {
                out.writeByte(FIRST_KIND)
                        .writeLong(ask.nonce)
                        .writeInt(ask.round)
                        .writeBoolean(ask.unconfirmed);
                ValueCodec.writeBirth(out, ask.birth);
                ValueCodec.writeEnd(out, ask.end.term(), ask.end.index());
            }
            case Answer answer -> {
                out.writeByte(FIRST_KIND + 1)
                        .writeLong(answer.nonce)
                        .writeInt(answer.round)
                        .writeInt(answer.term);
                ValueCodec.writeEnd(out, answer.end.term(), answer.end.index());
                ValueCodec.writeEnd(out, answer.applied.term(), answer.applied.index());
                ValueCodec.writeEnd(out.writeBoolean(answer.trusted), answer.lacks.term(), answer.lacks.index());
                ValueCodec.writeMembers(out, answer.committed);
                ValueCodec.writeMembers(out, answer.latest);
                out.writeBoolean(answer.intact);
            }
            case Confirmed(long nonce, LogEnd entry) ->
                ValueCodec.writeEnd(out.writeByte(FIRST_KIND + 2).writeLong(nonce), entry.term(), entry.index());
            case CopyOffer offer
            when offer.bytes == 0 ->
                ValueCodec.writePoint(out.writeByte(FIRST_KIND + 3).writeInt(offer.term), offer.oldest);
            case CopyOffer offer -> {
                ValueCodec.writePoint(out.writeByte(FIRST_KIND + 12).writeInt(offer.term), offer.oldest);
                out.writeLong(offer.bytes);
            }
            case PageRequest(long copy, int number) ->
                out.writeByte(FIRST_KIND + 4).writeLong(copy).writeInt(number);
            case Page page -> {
                ValueCodec.writePoint(
                        out.writeByte(FIRST_KIND + 5)
                                .writeLong(page.copy)
                                .writeInt(page.number)
                                .writeInt(page.term),
                        page.point);
                ValueCodec.writeBytes(out, page.bytes);
            }
            case CopyGone(long copy) -> out.writeByte(FIRST_KIND + 6).writeLong(copy);
            case FenceExchange(boolean wantsReply) ->
                out.writeByte(FIRST_KIND + 7).writeBoolean(wantsReply);
            case Stalled(boolean onlySlow) -> out.writeByte(FIRST_KIND + 8).writeBoolean(onlySlow);
            case Pause(int ticks) -> out.writeByte(FIRST_KIND + 11).writeInt(ticks);
        }
    }

    static ControlMessage read(ByteBuf in) {
        int kind = in.readByte();
        return switch (kind - FIRST_KIND) {
            case 0 ->
                new Ask(
                        in.readLong(),
                        in.readInt(),
                        in.readBoolean(),
                        ValueCodec.readBirth(in),
                        ValueCodec.readEnd(in));
            case 1 ->
                new Answer(
                        in.readLong(),
                        in.readInt(),
                        in.readInt(),
                        ValueCodec.readEnd(in),
                        ValueCodec.readEnd(in),
                        in.readBoolean(),
                        ValueCodec.readEnd(in),
                        ValueCodec.readMembers(in),
                        ValueCodec.readMembers(in),
                        in.readBoolean());
            case 2 -> new Confirmed(in.readLong(), ValueCodec.readEnd(in));
            case 3 -> new CopyOffer(in.readInt(), ValueCodec.readPoint(in));
            case 12 -> new CopyOffer(in.readInt(), ValueCodec.readPoint(in), in.readLong());
            case 4 -> new PageRequest(in.readLong(), in.readInt());
            case 5 ->
                new Page(in.readLong(), in.readInt(), in.readInt(), ValueCodec.readPoint(in), ValueCodec.readBytes(in));
            case 6 -> new CopyGone(in.readLong());
            case 7 -> new FenceExchange(in.readBoolean());
            case 8 -> new Stalled(in.readBoolean());
            case 11 -> new Pause(in.readInt());
            default -> throw new IllegalArgumentException("Unknown kind of message: " + kind);
        };
    }
}
