package io.landfall.replication.member;

import io.landfall.replication.net.Network;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.VoteResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a message between members, or a record of the shared log, says in Raft's terms. A node never uses these.
/// They let a checker judge a node by its bytes alone, whichever path or thread produced them.
public sealed interface RaftObservation {
    int group();

    /// An AppendEntries request, from MicroRaft or as a row of a batch.
    ///
    /// @param terms of the previous entry, and then of each entry that it carries
    record Request(int group, long run, int term, long previous, List<Integer> terms, long committed)
            implements RaftObservation {}

    record Acknowledgement(int group, long run, int term, long index) implements RaftObservation {}

    /// A vote that is granted to the message's receiver.
    record Vote(int group, int term) implements RaftObservation {}

    /// An entry of the log, which replaces all from its index on.
    ///
    /// @param committed the commit index that a restart may rely on
    /// @param voters null unless it changes the members
    record Entry(
            int group,
            long index,
            int term,
            long committed,
            @Nullable List<Integer> voters) implements RaftObservation {}

    /// A member's hard state, with the highest run that it knows of each node, and the highest that is closed.
    record State(int group, int term, int vote, Map<Integer, Long> runs, Map<Integer, Long> closed)
            implements RaftObservation {}

    /// A committed point that the member's state has reached.
    record Base(int group, long index, int term, List<Integer> voters, boolean replacesTheLog)
            implements RaftObservation {}

    /// Passes on what a well-formed message says, if anything.
    static void inMessage(Network.Channel channel, int key, ByteBuf in, Consumer<RaftObservation> observer) {
        switch (channel) {
            case RAFT_BATCH -> inBatch(in, observer);
            case RAFT, CATCH_UP -> inRaftMessage(key, in, observer);
            default -> {}
        }
    }

    /// What is left of a well-formed message without all that it says of some groups, or null if that is nothing.
    static byte @Nullable [] without(IntPredicate groups, Network.Channel channel, int key, byte[] message) {
        return switch (channel) {
            case RAFT_BATCH -> batchWithout(groups, Unpooled.wrappedBuffer(message));
            case RAFT, CATCH_UP -> groups.test(key) ? null : message;
            default -> message;
        };
    }

    private static byte @Nullable [] batchWithout(IntPredicate groups, ByteBuf in) {
        boolean isAcknowledgement = in.readByte() == AppendBatcher.ACKNOWLEDGEMENT;
        var _ = Fencing.Header.read(in);
        int headerBytes = in.readerIndex();
        ByteBuf left = Unpooled.buffer().writeBytes(in, 0, headerBytes);
        while (in.isReadable()) {
            int start = in.readerIndex();
            int group = ValueCodec.readInt(in);
            // Both kinds of row go on with a term and two numbers.
            IntStream.range(0, 3).forEach(_ -> ValueCodec.readLong(in));
            int length = isAcknowledgement ? 0 : ValueCodec.readInt(in) - 1;
            if (length < 0) {
                var _ = ValueCodec.readLong(in);
            }
            in.skipBytes(Math.max(0, length));
            if (!groups.test(group)) {
                left.writeBytes(in, start, in.readerIndex() - start);
            }
        }
        return left.readableBytes() == headerBytes ? null : ByteBufUtil.getBytes(left);
    }

    /// Passes on each record of a block that is about a group.
    static void inBlock(ByteBuf in, Consumer<RaftObservation> observer) {
        while (in.isReadable()) {
            RecordKind kind = RecordKind.read(in);
            int group = ValueCodec.readInt(in);
            switch (kind) {
                case ENTRY -> {
                    long index = ValueCodec.readLong(in);
                    long committed = index - ValueCodec.readLong(in);
                    LogEntry entry = ValueCodec.readEntry(in, index);
                    List<Integer> voters = entry.getOperation() instanceof UpdateRaftGroupMembersOp change
                            ? Configuration.of(index, change).voters()
                            : null;
                    observer.accept(new Entry(group, index, entry.getTerm(), committed, voters));
                }
                case HARD_STATE -> {
                    HardState state = HardState.read(in);
                    Fences fences = state.fences();
                    observer.accept(new State(group, state.term(), state.vote(), fences.runs(), fences.closed()));
                }
                case BASE, RESET -> {
                    SnapshotMetadata point = ValueCodec.readPoint(in);
                    List<Integer> voters = point.members().voters();
                    observer.accept(new Base(group, point.index(), point.term(), voters, kind == RecordKind.RESET));
                }
                case RUN, RUNS -> NodeIncarnation.Saved.read(kind, in);
                case LEASE -> in.skipBytes(Long.BYTES);
            }
        }
    }

    private static void inBatch(ByteBuf in, Consumer<RaftObservation> observer) {
        boolean isAcknowledgement = in.readByte() == AppendBatcher.ACKNOWLEDGEMENT;
        long run = Fencing.Header.read(in).run();
        AppendBatcher.Append row = new AppendBatcher.Append().in(in);
        while (isAcknowledgement ? in.isReadable() : row.hasNext()) {
            if (isAcknowledgement) {
                observer.accept(new Acknowledgement(
                        ValueCodec.readInt(in), run, ValueCodec.readInt(in), ValueCodec.readLong(in)));
                var _ = ValueCodec.readLong(in);
            } else if (row.read()) {
                List<Integer> terms = row.isHeartbeat() ? List.of(row.term) : List.of(row.term, row.term);
                observer.accept(new Request(row.group, run, row.term, row.previous, terms, row.committed));
            } else {
                throw new IllegalArgumentException("A row of a batch is malformed");
            }
        }
    }

    private static void inRaftMessage(int group, ByteBuf in, Consumer<RaftObservation> observer) {
        long run = Fencing.Header.read(in).run();
        if (in.getByte(in.readerIndex()) >= ControlMessage.FIRST_KIND) {
            return;
        }
        switch (RaftMessageCodec.read(in, group, new Peer(Peer.NOBODY))) {
            case AppendEntriesRequest append -> {
                List<Integer> terms = Stream.concat(
                                Stream.of(append.getPreviousLogTerm()),
                                append.getLogEntries().stream().map(LogEntry::getTerm))
                        .toList();
                observer.accept(new Request(
                        group, run, append.getTerm(), append.getPreviousLogIndex(), terms, append.getCommitIndex()));
            }
            case AppendEntriesSuccessResponse ack ->
                observer.accept(new Acknowledgement(group, run, ack.getTerm(), ack.getLastLogIndex()));
            case VoteResponse vote when vote.isGranted() -> observer.accept(new Vote(group, vote.getTerm()));
            default -> {}
        }
    }
}
