package io.landfall.replication.member;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/// MicroRaft's messages as bytes. The network carries the sender and the group. Snapshots never travel.
final class RaftMessageCodec {
    static final RaftModelFactory MODELS = new DefaultRaftModelFactory();

    private static final int APPEND = 0;
    private static final int APPENDED = 1;
    private static final int NOT_APPENDED = 2;
    private static final int PRE_VOTE_REQUEST = 3;
    private static final int PRE_VOTE = 4;
    private static final int VOTE_REQUEST = 5;
    private static final int VOTE = 6;
    private static final int TAKE_OVER = 7;

    private RaftMessageCodec() {}

    /// Whether the message is followed by the number of the candidacy that it belongs to. See [Elections].
    static boolean namesCandidacy(RaftMessage message) {
        return message instanceof VoteRequest || message instanceof VoteResponse;
    }

    static void write(ByteBuf out, RaftMessage message) {
        switch (message) {
            case AppendEntriesRequest append -> {
                begin(out, APPEND, message);
                ValueCodec.writeEnd(out, append.getPreviousLogTerm(), append.getPreviousLogIndex());
                ValueCodec.writeLong(out, append.getCommitIndex());
                ValueCodec.writeLong(out, append.getFlowControlSequenceNumber());
                ValueCodec.writeInt(out, append.getLogEntries().size());
                for (LogEntry entry : append.getLogEntries()) {
                    ValueCodec.writeEntry(out, entry);
                }
            }
            case AppendEntriesSuccessResponse ack -> {
                ValueCodec.writeLong(begin(out, APPENDED, message), ack.getLastLogIndex());
                ValueCodec.writeLong(out, ack.getFlowControlSequenceNumber());
            }
            case AppendEntriesFailureResponse refusal -> {
                ValueCodec.writeLong(begin(out, NOT_APPENDED, message), refusal.getExpectedNextIndex());
                ValueCodec.writeLong(out, refusal.getFlowControlSequenceNumber());
            }
            case PreVoteRequest request ->
                ValueCodec.writeEnd(
                        begin(out, PRE_VOTE_REQUEST, message), request.getLastLogTerm(), request.getLastLogIndex());
            case PreVoteResponse vote -> begin(out, PRE_VOTE, message).writeBoolean(vote.isGranted());
            case VoteRequest request -> {
                ValueCodec.writeEnd(
                        begin(out, VOTE_REQUEST, message), request.getLastLogTerm(), request.getLastLogIndex());
                out.writeBoolean(request.isSticky());
            }
            case VoteResponse vote -> begin(out, VOTE, message).writeBoolean(vote.isGranted());
            case TriggerLeaderElectionRequest request ->
                ValueCodec.writeEnd(
                        begin(out, TAKE_OVER, message), request.getLastLogTerm(), request.getLastLogIndex());
            default -> throw new IllegalStateException("Cannot send " + message);
        }
    }

    private static ByteBuf begin(ByteBuf out, int kind, RaftMessage message) {
        ValueCodec.writeInt(out.writeByte(kind), message.getTerm());
        return out;
    }

    static RaftMessage read(ByteBuf in, Object group, Peer sender) {
        int kind = in.readByte();
        int term = ValueCodec.readInt(in);
        return switch (kind) {
            case APPEND -> readAppend(in, group, sender, term);
            case APPENDED ->
                MODELS.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(ValueCodec.readLong(in))
                        .setFlowControlSequenceNumber(ValueCodec.readLong(in))
                        .build();
            case NOT_APPENDED ->
                MODELS.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setExpectedNextIndex(ValueCodec.readLong(in))
                        .setFlowControlSequenceNumber(ValueCodec.readLong(in))
                        .build();
            case PRE_VOTE_REQUEST ->
                MODELS.createPreVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(ValueCodec.readInt(in))
                        .setLastLogIndex(ValueCodec.readLong(in))
                        .build();
            case PRE_VOTE ->
                MODELS.createPreVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(in.readBoolean())
                        .build();
            case VOTE_REQUEST ->
                MODELS.createVoteRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(ValueCodec.readInt(in))
                        .setLastLogIndex(ValueCodec.readLong(in))
                        .setSticky(in.readBoolean())
                        .build();
            case VOTE ->
                MODELS.createVoteResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(in.readBoolean())
                        .build();
            case TAKE_OVER ->
                MODELS.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(ValueCodec.readInt(in))
                        .setLastLogIndex(ValueCodec.readLong(in))
                        .build();
            default -> throw new IllegalArgumentException("Unknown kind of message: " + kind);
        };
    }

    private static RaftMessage readAppend(ByteBuf in, Object group, Peer sender, int term) {
        int previousTerm = ValueCodec.readInt(in);
        long previousIndex = ValueCodec.readLong(in);
        var append = MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(sender)
                .setTerm(term)
                .setPreviousLogTerm(previousTerm)
                .setPreviousLogIndex(previousIndex)
                .setCommitIndex(ValueCodec.readLong(in))
                .setFlowControlSequenceNumber(ValueCodec.readLong(in));
        int count = ValueCodec.readCount(in);
        List<LogEntry> entries = new ArrayList<>(count);
        for (int i = 1; i <= count; i++) {
            entries.add(ValueCodec.readEntry(in, previousIndex + i));
        }
        return append.setLogEntries(entries).build();
    }

    /// A row of a batch, as the request that it stands for.
    static AppendEntriesRequest asRequest(Peer sender, AppendBatcher.Append row) {
        byte[] entry = row.entry();
        return MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(row.group)
                .setSender(sender)
                .setTerm(row.term)
                .setPreviousLogTerm(row.term)
                .setPreviousLogIndex(row.previous)
                .setCommitIndex(row.committed)
                .setLogEntries(entry == null ? List.of() : List.of(ValueCodec.entry(row.previous + 1, row.term, entry)))
                .build();
    }

    /// A row of a batch's acknowledgement, as the response that it stands for.
    static AppendEntriesSuccessResponse asResponse(int group, Peer sender, int term, long index) {
        return MODELS.createAppendEntriesSuccessResponseBuilder()
                .setGroupId(group)
                .setSender(sender)
                .setTerm(term)
                .setLastLogIndex(index)
                .build();
    }

    /// The same request with only the entries at these positions.
    static AppendEntriesRequest slice(AppendEntriesRequest append, int from, int to) {
        List<LogEntry> entries = append.getLogEntries();
        return MODELS.createAppendEntriesRequestBuilder()
                .setGroupId(append.getGroupId())
                .setSender(append.getSender())
                .setTerm(append.getTerm())
                .setPreviousLogTerm(
                        from == 0
                                ? append.getPreviousLogTerm()
                                : entries.get(from - 1).getTerm())
                .setPreviousLogIndex(append.getPreviousLogIndex() + from)
                .setCommitIndex(append.getCommitIndex())
                .setFlowControlSequenceNumber(append.getFlowControlSequenceNumber())
                .setLogEntries(entries.subList(from, to))
                .build();
    }
}
