package io.landfall.replication.member;

import static io.landfall.replication.member.ScriptedGroup.GROUP;
import static io.landfall.replication.member.ScriptedGroup.OTHERS;

import io.microraft.model.log.LogEntry;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import java.time.Duration;
import java.util.List;

/// Brings the real member of a [ScriptedGroup] into the steady state of a term, with one entry committed.
final class FastPathScripts {
    /// The term in which the member leads.
    static final int LED_TERM = 1;

    /// The term in which node 1 leads.
    static final int FOLLOWED_TERM = 5;

    /// Longer than an idle node takes to answer, and so short that a script ends before the fast path times out.
    private static final Duration STEP = Duration.ofMillis(12);

    private FastPathScripts() {}

    static ScriptedGroup following() {
        ScriptedGroup group = ScriptedGroup.born();
        follow(group, GROUP);
        group.step = STEP;
        return group;
    }

    static void follow(ScriptedGroup group, int which) {
        group.tell(1, request(which, 1, LogEnd.EMPTY, 1, ValueCodec.entry(1, FOLLOWED_TERM, ValueCodec.EMPTY)), 0);
    }

    /// All four followers are streaming.
    static ScriptedGroup leading() {
        ScriptedGroup group = ScriptedGroup.born();
        elect(group, LED_TERM);
        OTHERS.forEach(node -> group.tell(node, RaftMessageCodec.asResponse(GROUP, new Peer(node), LED_TERM, 1), 0));
        // A voter streams from the first request after its first answer, which a heartbeat is sure to bring.
        group.runFor(Duration.ofMillis(600));
        OTHERS.forEach(node -> group.tell(node, RaftMessageCodec.asResponse(GROUP, new Peer(node), LED_TERM, 1), 0));
        group.step = STEP;
        return group;
    }

    static void elect(ScriptedGroup group, int term) {
        group.awaitSent(PreVoteRequest.class, request -> request.getTerm() == term);
        for (int node : List.of(1, 2)) {
            var vote = RaftMessageCodec.MODELS.createPreVoteResponseBuilder().setGroupId(GROUP);
            group.tell(
                    node,
                    vote.setSender(new Peer(node))
                            .setTerm(term)
                            .setGranted(true)
                            .build(),
                    0);
        }
        var _ = group.lastSent(VoteRequest.class);
        for (int node : List.of(1, 2)) {
            var vote = RaftMessageCodec.MODELS.createVoteResponseBuilder().setGroupId(GROUP);
            group.tell(
                    node,
                    vote.setSender(new Peer(node))
                            .setTerm(term)
                            .setGranted(true)
                            .build(),
                    group.candidacy());
        }
    }

    /// MicroRaft's request from the leader of the entry's term.
    static RaftMessage request(int group, int from, LogEnd previous, long committed, LogEntry entry) {
        return RaftMessageCodec.MODELS
                .createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(new Peer(from))
                .setTerm(entry.getTerm())
                .setPreviousLogTerm(previous.term())
                .setPreviousLogIndex(previous.index())
                .setCommitIndex(committed)
                .setLogEntries(List.of(entry))
                .build();
    }
}
