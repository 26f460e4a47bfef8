package io.landfall.replication.member;

import io.landfall.replication.Groups;
import io.landfall.replication.Groups.Blockage;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Asks the other members what this one may have forgotten: the highest term in which it can have voted, and a
/// log at least as good as any committed one that it can have held.
///
/// It asks *every* voter, because a majority might consist of others that have forgotten too, and every learner,
/// because one may have been promoted by an entry that only it still holds. And it asks twice. An acknowledgement
/// from before the disk was lost can still commit an entry during the first round, which then shows in the second
/// even if that leader loses its own disk in between.
///
/// It gives no verdict if the answers show that committed entries may be gone: see [#blockage].
final class RecoveryProbe {
    /// @param term at least as high as any that a member is in
    /// @param leftBehind the members that the operator excused, and that the group goes on without
    record Verdict(int term, LogEnd floor, List<Integer> leftBehind) {}

    /// A member's latest answer, and the best log that it has reported.
    private record Reply(long run, Note.Answer answer, LogEnd bestEnd, long heardAt) {}

    /// An excused member is waited for all the same until it has been silent for this long.
    private static final int SILENT_TICKS = Ticks.LEADER_TIMEOUT;

    /// Far more terms than a member that has not answered can be ahead of the others.
    private static final int LEAP = 1 << 17;

    private final Member member;
    private final Host host;
    private final Set<Integer> excused;
    private final long nonce;
    private final long run;
    private final long leftBehind;
    private final long begunAt;
    private final Map<Integer, Reply> replies = new TreeMap<>();

    /// The newest configuration that anyone knows to be committed, and any later ones.
    private Configuration committed;

    private final Set<Configuration> uncommitted = new LinkedHashSet<>();
    private Set<Integer> answeredLastRound = Set.of();
    private int highestTerm;
    private int round;
    private int unbornAfterRound = -1;
    private int pauseTicks = 1;
    private long askAt;
    private long askDirectoryAt;

    RecoveryProbe(Member member, Set<Integer> excused) {
        this.member = member;
        this.excused = excused;
        host = member.host();
        nonce = host.random().nextLong();
        run = host.run();
        leftBehind = member.log().hardState().fences().digestOfLeftBehind();
        begunAt = host.now();
        committed = Configuration.founding(member.log().hardState().founders());
        ask();
    }

    static Note.Answer answer(Member member, Note.Ask ask) {
        MemberLog log = member.log();
        return new Note.Answer(
                ask.nonce(),
                ask.round(),
                log.hardState().term(),
                log.index().end(),
                member.machine().applied(),
                member.isRunning(),
                member.recovery().hasLostData() ? log.hardState().floor() : LogEnd.EMPTY,
                member.recovery().isLeftBehind(),
                log.committedMembers(),
                log.latestMembers());
    }

    /// Whether the first log has entries from after the group went on without a member, and the second has none.
    static boolean isBeyondALeap(LogEnd log, LogEnd other) {
        return log.term() - other.term() > LEAP / 2;
    }

    long nonce() {
        return nonce;
    }

    /// Its answers are of no use to another run, or once some of those that gave them may have been left behind.
    boolean isCurrent() {
        return run == host.run()
                && leftBehind == member.log().hardState().fences().digestOfLeftBehind();
    }

    Configuration committed() {
        return committed;
    }

    void tick() {
        if (host.now() >= askAt) {
            pauseTicks = Math.min(pauseTicks + 1, 2 * Ticks.HEARTBEAT);
            ask();
        }
    }

    private void ask() {
        askAt = host.now() + pauseTicks;
        HardState state = member.log().hardState();
        Note.Ask ask = new Note.Ask(nonce, round, !member.isRunning(), state.birth());
        record(host.self(), run, answer(member, ask));
        if (!host.nodeRun().isRecorded(run)) {
            askAt = host.now() + 1;
            return;
        }
        // The configuration that this member knows may be long out of date, so it also asks where the group may
        // be now.
        Set<Integer> nodes = nodesOf(Configuration::all);
        Groups.Placement placement = member.placement();
        nodes.addAll(
                placement != null ? placement.members() : state.fences().runs().keySet());
        nodes.remove(host.self());
        nodes.forEach(node -> member.send(node, ask));
    }

    void record(int from, long fromRun, Note.Answer answer) {
        highestTerm = Math.max(highestTerm, answer.term());
        // The configurations in a log that the group has gone on without may never have been its own.
        if (!answer.leftBehind() || !isBeyondALeap(bestLog(), answer.end())) {
            committed = answer.committed().index() > committed.index() ? answer.committed() : committed;
            uncommitted.add(answer.latest());
        }
        uncommitted.removeIf(members -> members.index() <= committed.index());
        Reply last = replies.get(from);
        Reply next = last != null && last.answer.round() > answer.round()
                ? last
                : new Reply(fromRun, answer, answer.end(), 0);
        LogEnd bestEnd = last == null ? answer.end() : last.bestEnd.max(answer.end());
        replies.put(from, new Reply(next.run, next.answer, bestEnd, host.now()));
    }

    /// The verdict, once all have answered twice and nothing blocks it. Starts the next round when one is
    /// complete.
    Optional<Verdict> conclude() {
        dropOrderThatLeavesNoMajority();
        if (!members(this::isAwaited).isEmpty()) {
            return Optional.empty();
        }
        List<Integer> answered = members(this::hasAnswered);
        if (!answeredLastRound.containsAll(answered)) {
            answeredLastRound = Set.copyOf(answered);
            round++;
            ask();
            return Optional.empty();
        }
        // A member whose loss was accepted is passed over too, because the disk that it had may yet come back.
        boolean acceptsLoss = !lossAmong(_ -> true).equals(Blockage.NONE);
        List<Integer> passedOver = members(node -> !hasAnswered(node)
                || (acceptsLoss && excused.contains(node) && (says(node, Note.Answer::lostData) || isAhead(node))));
        if (!passedOver.isEmpty() && !member.isRunning() && couldTheTrustedElect()) {
            // The others can go on without this member, and their leader will confirm it without leaving anybody
            // behind again.
            return Optional.empty();
        }
        boolean mayLoseData = !blockage().equals(Blockage.NONE) || !excused.containsAll(passedOver);
        if (mayLoseData && unbornAfterRound != round) {
            askWhetherUnborn();
            return Optional.empty();
        }
        // Only the operator has members left behind. Those that an unborn group does not wait for may yet help to
        // commit its first writes, so they keep their copies. The leap is random, so that two histories never
        // share a term.
        int term = passedOver.isEmpty()
                ? highestTerm
                : Math.addExact(highestTerm, host.random().nextInt(LEAP, 2 * LEAP));
        return Optional.of(new Verdict(
                term, bestLog(), passedOver.stream().filter(excused::contains).toList()));
    }

    /// Why there is no verdict. An operator can accept the loss of what some members held by naming them, but a
    /// group of which nobody holds anything is never born again.
    Blockage blockage() {
        List<Integer> silent = members(this::isAwaited);
        Groups.Placement placement = member.placement();
        List<Integer> homes = placement == null ? committed.all() : placement.members();
        if (bestLog().equals(LogEnd.EMPTY)
                && (silent.isEmpty() || homes.stream().allMatch(node -> says(node, Note.Answer::lostData)))) {
            return new Blockage(Blockage.Cause.ALL_LOST, homes);
        }
        if (!silent.isEmpty()) {
            return new Blockage(Blockage.Cause.SILENT, silent);
        }
        return lossAmong(node -> !excused.contains(node));
    }

    private Blockage lossAmong(Predicate<Integer> counts) {
        // A member that has been confirmed since its loss knows how much it lacks, and the best log may hold all
        // of that.
        Predicate<Integer> lost =
                counts.and(node -> says(node, answer -> bestLog().isBelow(answer.lacks())));
        if (configurations().anyMatch(members -> isMajority(members, lost))) {
            return new Blockage(Blockage.Cause.MOST_LOST, members(lost));
        }
        // If most members were left behind, two parts of the group may each have gone on without the other. The
        // best log is then known to be the later history only if a member that was never left behind shares its
        // term.
        Predicate<Integer> disowned = counts.and(node -> says(node, Note.Answer::leftBehind));
        Predicate<Note.Answer> vouches = answer ->
                !answer.leftBehind() && answer.end().term() == bestLog().term();
        if (isMajority(committed, disowned)
                && members(node -> says(node, vouches)).isEmpty()) {
            return new Blockage(Blockage.Cause.MOST_LOST, members(disowned));
        }
        List<Integer> ahead = members(counts.and(this::isAhead));
        return ahead.isEmpty() ? Blockage.NONE : new Blockage(Blockage.Cause.ENTRIES_MISSING, ahead);
    }

    /// A group serves nobody until the directory has recorded its birth. If it has not by now, then nothing that
    /// the members forgot before they answered was ever confirmed to anyone.
    private void askWhetherUnborn() {
        if (seemsUnborn() && host.now() >= askDirectoryAt) {
            askDirectoryAt = host.now() + Ticks.RESEND;
            int askedInRound = round;
            host.refreshPlacement(member, fresh -> {
                if (!fresh.birth().recorded()) {
                    unbornAfterRound = askedInRound;
                }
            });
        }
    }

    private boolean seemsUnborn() {
        return member.placement() instanceof Groups.Placement known
                && !known.birth().recorded();
    }

    /// Those that are left behind give up their data, which is for nothing unless the rest can elect a leader.
    /// The order is dropped for good, or it would take effect when the first of them returned with an empty disk.
    private void dropOrderThatLeavesNoMajority() {
        if (host.now() - begunAt > SILENT_TICKS
                && !couldElect(node -> !excused.contains(node)
                        || (says(node, answer -> answer.lostData() || answer.leftBehind()) && !isSilent(node)))) {
            excused.clear();
        }
    }

    /// An answer from a run that has been superseded since does not count: the newer run may not have recorded
    /// this one.
    private boolean hasAnswered(int node) {
        Reply reply = replies.get(node);
        return reply != null
                && reply.answer.round() == round
                && member.log().hardState().fences().admits(node, reply.run);
    }

    /// A group that has yet to be born has nothing to lose, so it goes on without the operator's word. A majority
    /// must have recorded this run all the same, without counting this member, or an older run could found the
    /// group again.
    private boolean isAwaited(int node) {
        boolean mayGoOnWithout = excused.contains(node)
                || (seemsUnborn()
                        && couldElect(voter -> voter != host.self() && replies.containsKey(voter) && !isSilent(voter)));
        return !hasAnswered(node) && !(mayGoOnWithout && isSilent(node));
    }

    private boolean isSilent(int node) {
        Reply reply = replies.get(node);
        return host.now() - (reply == null ? begunAt : reply.heardAt) > SILENT_TICKS;
    }

    /// Whether the member has answered, and its latest answer passes the test.
    private boolean says(int node, Predicate<Note.Answer> test) {
        Reply reply = replies.get(node);
        return reply != null && test.test(reply.answer);
    }

    /// Whether the member has applied an entry that no voter's log holds.
    private boolean isAhead(int node) {
        return says(node, answer -> bestLog().isBelow(answer.applied()));
    }

    /// A learner's log does not count, because a learner cannot be elected.
    private LogEnd bestLog() {
        LogEnd best = LogEnd.EMPTY;
        for (int voter : nodesOf(Configuration::voters)) {
            Reply reply = replies.get(voter);
            if (reply != null && (hasAnswered(voter) || isAwaited(voter))) {
                best = best.max(reply.bestEnd);
            }
        }
        return best;
    }

    /// One of them must hold the best log, because another may have taken that as its floor.
    private boolean couldTheTrustedElect() {
        Predicate<Integer> trusted = node -> says(node, Note.Answer::trusted) && !isSilent(node);
        LogEnd best = bestLog();
        return couldElect(trusted)
                && nodesOf(Configuration::voters).stream()
                        .anyMatch(trusted.and(
                                node -> says(node, answer -> !answer.end().isBelow(best))));
    }

    private boolean couldElect(Predicate<Integer> which) {
        return configurations().allMatch(members -> isMajority(members, which));
    }

    private static boolean isMajority(Configuration members, Predicate<Integer> which) {
        return members.voters().stream().filter(which).count()
                > members.voters().size() / 2;
    }

    private List<Integer> members(Predicate<Integer> which) {
        return nodesOf(Configuration::all).stream().filter(which).toList();
    }

    private Set<Integer> nodesOf(Function<Configuration, List<Integer>> which) {
        Set<Integer> nodes = new TreeSet<>();
        configurations().map(which).forEach(nodes::addAll);
        return nodes;
    }

    /// Everything committed under older configurations is behind the committed one, so their members do not
    /// matter.
    private Stream<Configuration> configurations() {
        return Stream.concat(Stream.of(committed), uncommitted.stream());
    }
}
