package io.landfall.replication.member;

import io.landfall.replication.Groups.Blockage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What the answers to one [RecoveryProbe] show: who the members are, which log is the best, and whether
/// committed entries may be gone.
final class ProbeAnswers {
    /// A member's latest answer, and the best log that it has reported in any.
    record Reply(long run, Note.Answer answer, LogEnd bestEnd, long heardAt) {}

    /// A log that is further ahead in term than this is taken to have got there by another leap.
    private static final int MOST_MISSED_ELECTIONS = 64;

    private final MemberLog log;
    private final Predicate<Integer> isPassedOver;
    private final Map<Integer, Reply> replies = new TreeMap<>();

    /// The newest configuration that anyone knows to be committed. Everything committed under older ones is
    /// behind it, so their members do not matter.
    private Configuration committed;

    private final Set<Configuration> uncommitted = new LinkedHashSet<>();
    private int highestTerm;

    /// @param isPassedOver the members whose logs do not count, because the probe has stopped waiting for them
    ProbeAnswers(MemberLog log, Predicate<Integer> isPassedOver) {
        this.isPassedOver = isPassedOver;
        this.log = log;
        committed = Configuration.founding(log.hardState().founders());
    }

    void record(int from, long run, Note.Answer answer, long now) {
        highestTerm = Math.max(highestTerm, answer.term());
        // The configurations in a log that the group has gone on without may never have been its own.
        if (!answer.leftBehind() || !RecoveryProbe.isBeyondALeap(bestLog(), answer.end())) {
            committed = answer.committed().index() > committed.index() ? answer.committed() : committed;
            uncommitted.add(answer.latest());
        }
        uncommitted.removeIf(members -> members.index() <= committed.index());
        Reply last = replies.get(from);
        LogEnd bestEnd = last == null ? answer.end() : last.bestEnd.max(answer.end());
        replies.put(
                from,
                last != null && last.answer.round() > answer.round()
                        ? new Reply(last.run, last.answer, bestEnd, now)
                        : new Reply(run, answer, bestEnd, now));
    }

    @Nullable
    Reply from(int node) {
        return replies.get(node);
    }

    /// Whether the member has answered, and its latest answer passes the test.
    boolean says(int node, Predicate<Note.Answer> test) {
        Reply reply = replies.get(node);
        return reply != null && test.test(reply.answer);
    }

    int highestTerm() {
        return highestTerm;
    }

    Configuration committed() {
        return committed;
    }

    /// A learner's log does not count, because a learner cannot be elected.
    LogEnd bestLog() {
        LogEnd best = LogEnd.EMPTY;
        for (int voter : voters()) {
            Reply reply = replies.get(voter);
            if (reply != null && !isPassedOver.test(voter)) {
                best = best.max(reply.bestEnd);
            }
        }
        return best;
    }

    /// Whether the member has applied an entry that no voter's log holds.
    boolean isAhead(int node) {
        return says(node, answer -> bestLog().isBelow(answer.applied()));
    }

    /// Whether the group has gone on without the member, and yet its log is in a far later term than any of
    /// theirs. It may then hold a history that the operator gave up, which must not win over what has been
    /// confirmed since.
    boolean mayHoldARivalHistory(int node) {
        int theirs = replies.values().stream()
                .filter(reply -> !reply.answer.leftBehind())
                .mapToInt(reply -> reply.answer.end().term())
                .max()
                .orElse(0);
        return says(node, answer -> answer.leftBehind() && answer.end().term() > theirs + MOST_MISSED_ELECTIONS)
                && RecoveryProbe.isBeyondALeap(
                        new LogEnd(theirs, 0),
                        new LogEnd(log.hardState().fences().termWhenLeftBehind(node), 0));
    }

    /// The evidence, among the members that count, that the best log may lack committed entries.
    Blockage lossAmong(Predicate<Integer> counts) {
        // A member that has been confirmed since its loss knows how much it lacks, and the best log may hold
        // that.
        Predicate<Integer> lost =
                counts.and(node -> says(node, answer -> bestLog().isBelow(answer.lacks())));
        if (configurations().anyMatch(members -> isMajority(members, lost))) {
            return new Blockage(Blockage.Cause.MOST_LOST, members(lost));
        }
        // If most members were left behind, two parts of the group may each have gone on without the other. The
        // best log is then known to be the later history only if a member that was not left behind shares its
        // term.
        Predicate<Integer> leftBehind = counts.and(node -> says(node, Note.Answer::leftBehind));
        Predicate<Note.Answer> sharesTheBestTerm = answer ->
                !answer.leftBehind() && answer.end().term() == bestLog().term();
        if (isMajority(committed, leftBehind)
                && members(node -> says(node, sharesTheBestTerm)).isEmpty()) {
            return new Blockage(Blockage.Cause.MOST_LOST, members(leftBehind));
        }
        List<Integer> ahead = members(counts.and(node -> isAhead(node) || mayHoldARivalHistory(node)));
        return ahead.isEmpty() ? Blockage.NONE : new Blockage(Blockage.Cause.ENTRIES_MISSING, ahead);
    }

    /// Whether those members are a majority of every configuration that may be in force.
    boolean couldElect(Predicate<Integer> which) {
        return configurations().allMatch(members -> isMajority(members, which));
    }

    /// The voters and learners, of any configuration that may be in force, that pass the test.
    List<Integer> members(Predicate<Integer> which) {
        return nodesOf(Configuration::all).stream().filter(which).toList();
    }

    Set<Integer> voters() {
        return nodesOf(Configuration::voters);
    }

    private static boolean isMajority(Configuration members, Predicate<Integer> which) {
        return members.voters().stream().filter(which).count()
                > members.voters().size() / 2;
    }

    private Set<Integer> nodesOf(Function<Configuration, List<Integer>> which) {
        Set<Integer> nodes = new TreeSet<>();
        configurations().map(which).forEach(nodes::addAll);
        return nodes;
    }

    private Stream<Configuration> configurations() {
        return Stream.concat(Stream.of(committed), uncommitted.stream());
    }
}
