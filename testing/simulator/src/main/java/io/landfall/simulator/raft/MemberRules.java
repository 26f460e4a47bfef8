package io.landfall.simulator.raft;

import io.landfall.replication.member.RaftObservation;
import io.landfall.replication.member.RaftObservation.Acknowledgement;
import io.landfall.replication.member.RaftObservation.Base;
import io.landfall.replication.member.RaftObservation.Entry;
import io.landfall.replication.member.RaftObservation.Request;
import io.landfall.replication.member.RaftObservation.State;
import io.landfall.replication.member.RaftObservation.Vote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;

/// The rules for one process's member of one group:
///
/// 1. It acknowledges only what it was asked to by a leader that it may follow: one of no earlier term than its
///    own, in a run that is not fenced.
/// 2. What it acknowledges, and a vote that it grants, is already durable.
/// 3. It appends a leader's entry only after the entry that precedes it in that leader's log.
/// 4. It says that an entry is committed, to a peer or to its disk, only if it was told so, or if an entry of its
///    own term at or after that one is durable on a majority of the voters. It may count on its own synced log, and
///    on acknowledgements of that term from runs that are not fenced.
///
/// A loop appends its records at the end of its turn, so the term and the fences here can be a turn behind the
/// member's. That only excuses a message which arrives in that turn.
final class MemberRules {
    private record Position(int term, long index) {}

    private record Ballot(int term, int candidate) {}

    private final IntSupplier self;
    private final BiConsumer<String, RaftObservation> broken;

    // What the member has appended, durable or not.
    private State state = new State(0, 0, -1, Map.of(), Map.of());
    private final NavigableMap<Long, Integer> terms = new TreeMap<>();
    private final NavigableMap<Long, List<Integer>> voters = new TreeMap<>();

    // What has ever been durable, since a later leader may replace an entry before its acknowledgement is out.
    private final Map<Integer, Long> lastDurableOfTerm = new HashMap<>();
    private final Set<Ballot> durableVotes = new HashSet<>();
    private long durableBase;

    /// The term of each entry that a request named, by the request's own term. A member may take only the first few.
    private final Map<Position, Integer> asked = new HashMap<>();

    private final Set<Integer> followedTerms = new HashSet<>();
    /// For each entry that was received, the term of the one before it.
    private final Map<Position, Integer> previousTerms = new HashMap<>();
    /// By term, and then by node.
    private final Map<Integer, Map<Integer, Long>> acknowledged = new HashMap<>();
    /// The highest index that the member may take to be committed.
    private long committed;

    MemberRules(IntSupplier self, BiConsumer<String, RaftObservation> broken) {
        this.self = self;
        this.broken = broken;
    }

    void received(int from, RaftObservation message) {
        switch (message) {
            case Request request
            when !isFenced(from, request.run()) && request.term() >= state.term() -> {
                List<Integer> sent = request.terms();
                followedTerms.add(request.term());
                asked.put(new Position(request.term(), request.previous()), sent.getFirst());
                for (int i = 1; i < sent.size(); i++) {
                    asked.put(new Position(request.term(), request.previous() + i), sent.get(i));
                    previousTerms.put(new Position(sent.get(i), request.previous() + i), sent.get(i - 1));
                }
                committed = Math.max(committed, request.committed());
            }
            case Acknowledgement ack
            when !isFenced(from, ack.run()) -> {
                acknowledged.computeIfAbsent(ack.term(), _ -> new HashMap<>()).merge(from, ack.index(), Math::max);
                countMajority(ack.term());
            }
            default -> {}
        }
    }

    void sent(int to, RaftObservation message) {
        switch (message) {
            case Request request -> requireCommitted(request.committed(), request);
            case Acknowledgement ack -> {
                Integer term = asked.get(new Position(ack.term(), ack.index()));
                if (term == null && ack.index() <= committed && followedTerms.contains(ack.term())) {
                    // A request that begins before a member's snapshot is answered with the snapshot's index.
                    term = terms.get(ack.index());
                }
                if (term == null) {
                    broken.accept("a member acknowledges what no leader that it may follow has sent", ack);
                } else if (ack.index() > Math.max(durableBase, lastDurableOfTerm.getOrDefault(term, 0L))) {
                    broken.accept("a member acknowledges what is not durable", ack);
                }
            }
            case Vote vote
            when !durableVotes.contains(new Ballot(vote.term(), to)) ->
                broken.accept("a member grants a vote that is not durable", vote);
            default -> {}
        }
    }

    void replayed(RaftObservation record) {
        if (record instanceof Entry entry) {
            committed = Math.max(committed, entry.committed());
        } else if (record instanceof Base base) {
            committed = Math.max(committed, base.index());
        }
        follow(record);
        synced(record);
    }

    void appended(RaftObservation record) {
        switch (record) {
            case Entry entry -> {
                requireCommitted(entry.committed(), entry);
                Integer wanted = previousTerms.get(new Position(entry.term(), entry.index()));
                Integer found = terms.get(entry.index() - 1);
                if (wanted != null && found != null && !wanted.equals(found)) {
                    broken.accept("a member appends an entry after one that its leader does not have", entry);
                }
            }
            // A copy of another member's state holds only what is committed.
            case Base base when base.replacesTheLog() -> committed = Math.max(committed, base.index());
            case Base base -> requireCommitted(base.index(), base);
            default -> {}
        }
        follow(record);
        countMajority(state.term());
    }

    void synced(RaftObservation record) {
        switch (record) {
            case Entry entry -> {
                lastDurableOfTerm.merge(entry.term(), entry.index(), Math::max);
                countMajority(entry.term());
            }
            case Base base -> durableBase = Math.max(durableBase, base.index());
            case State saved -> durableVotes.add(new Ballot(saved.term(), saved.vote()));
            default -> {}
        }
    }

    private void follow(RaftObservation record) {
        switch (record) {
            case Entry entry -> {
                // A checkpoint writes entries again, which replaces nothing.
                if (!Integer.valueOf(entry.term()).equals(terms.get(entry.index()))) {
                    dropFrom(entry.index());
                }
                terms.put(entry.index(), entry.term());
                if (entry.voters() != null) {
                    voters.put(entry.index(), entry.voters());
                }
            }
            case Base base -> {
                if (base.replacesTheLog()) {
                    dropFrom(0);
                }
                terms.put(base.index(), base.term());
                voters.put(base.index(), base.voters());
            }
            case State next -> state = next;
            default -> {}
        }
    }

    private void dropFrom(long index) {
        terms.tailMap(index, true).clear();
        voters.tailMap(index, true).clear();
    }

    private void countMajority(int term) {
        Map<Integer, Long> others = acknowledged.get(term);
        if (others == null || voters.isEmpty()) {
            return;
        }
        long[] held = voters.lastEntry().getValue().stream()
                .mapToLong(node -> node == self.getAsInt()
                        ? lastDurableOfTerm.getOrDefault(term, 0L)
                        : others.getOrDefault(node, 0L))
                .sorted()
                .toArray();
        long byMajority = held[(held.length - 1) / 2];
        if (terms.getOrDefault(byMajority, 0) == term) {
            committed = Math.max(committed, byMajority);
        }
    }

    private void requireCommitted(long index, RaftObservation claim) {
        if (index > committed) {
            broken.accept("a member takes for committed what it cannot know to be durable on a majority", claim);
        }
    }

    private boolean isFenced(int node, long run) {
        return run < state.runs().getOrDefault(node, 0L)
                || run == state.closed().getOrDefault(node, -1L);
    }
}
