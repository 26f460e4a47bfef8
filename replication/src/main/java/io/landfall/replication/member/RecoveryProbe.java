package io.landfall.replication.member;

import io.landfall.replication.Groups;
import io.landfall.replication.Groups.Blockage;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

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
    private final ProbeAnswers answers;
    private Set<Integer> answeredLastRound = Set.of();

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
        answers = new ProbeAnswers(member.log(), this::isPassedOver);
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
        return answers.committed();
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
        Set<Integer> nodes = new TreeSet<>(answers.members(_ -> true));
        Groups.Placement placement = member.placement();
        nodes.addAll(
                placement != null ? placement.members() : state.fences().runs().keySet());
        nodes.remove(host.self());
        nodes.forEach(node -> member.send(node, ask));
    }

    void record(int from, long fromRun, Note.Answer answer) {
        answers.record(from, fromRun, answer, host.now());
    }

    /// The verdict, once all have answered twice and nothing blocks it. Starts the next round when one is
    /// complete.
    Optional<Verdict> conclude() {
        dropOrderThatLeavesNoMajority();
        if (!answers.members(this::isAwaited).isEmpty()) {
            return Optional.empty();
        }
        List<Integer> answered = answers.members(this::hasAnswered);
        if (!answeredLastRound.containsAll(answered)) {
            answeredLastRound = Set.copyOf(answered);
            round++;
            ask();
            return Optional.empty();
        }
        // A member whose loss was accepted is passed over too, because the disk that it had may yet come back.
        boolean acceptsLoss = !answers.lossAmong(_ -> true).equals(Blockage.NONE);
        List<Integer> passedOver = answers.members(node -> !hasAnswered(node)
                || (acceptsLoss
                        && excused.contains(node)
                        && (answers.says(node, Note.Answer::lostData) || answers.isAhead(node))));
        if (!passedOver.isEmpty() && !member.isRunning() && couldTheTrustedElect()) {
            // The others can go on without this member, and their leader will confirm it without leaving anybody
            // behind again.
            return Optional.empty();
        }
        if (!blockage().equals(Blockage.NONE) && unbornAfterRound != round) {
            askWhetherUnborn();
            return Optional.empty();
        }
        // The leap is random, so that two histories never share a term.
        int term = passedOver.isEmpty()
                ? answers.highestTerm()
                : Math.addExact(answers.highestTerm(), host.random().nextInt(LEAP, 2 * LEAP));
        return Optional.of(new Verdict(term, answers.bestLog(), passedOver));
    }

    /// Why there is no verdict. An operator can accept the loss of what some members held by naming them, but a
    /// group of which nobody holds anything is never born again.
    Blockage blockage() {
        List<Integer> silent = answers.members(this::isAwaited);
        Groups.Placement placement = member.placement();
        List<Integer> homes = placement == null ? answers.committed().all() : placement.members();
        if (answers.bestLog().equals(LogEnd.EMPTY)
                && (silent.isEmpty() || homes.stream().allMatch(node -> answers.says(node, Note.Answer::lostData)))) {
            return new Blockage(Blockage.Cause.ALL_LOST, homes);
        }
        if (!silent.isEmpty()) {
            return new Blockage(Blockage.Cause.SILENT, silent);
        }
        return answers.lossAmong(node -> !excused.contains(node));
    }

    /// A group serves nobody until the directory has recorded its birth. If it has not by now, then nothing that
    /// the members forgot before they answered was ever confirmed to anyone.
    private void askWhetherUnborn() {
        Groups.Placement known = member.placement();
        if (known != null && !known.birth().recorded() && host.now() >= askDirectoryAt) {
            askDirectoryAt = host.now() + Ticks.RESEND;
            int askedInRound = round;
            host.refreshPlacement(member, fresh -> {
                if (!fresh.birth().recorded()) {
                    unbornAfterRound = askedInRound;
                }
            });
        }
    }

    /// Those that are left behind give up their data, which is for nothing unless the rest can elect a leader.
    /// The order is dropped for good, or it would take effect when the first of them returned with an empty disk.
    private void dropOrderThatLeavesNoMajority() {
        if (host.now() - begunAt > SILENT_TICKS
                && !answers.couldElect(node -> !excused.contains(node)
                        || (answers.says(node, answer -> answer.lostData() || answer.leftBehind())
                                && !isSilent(node)))) {
            excused.clear();
        }
    }

    /// An answer from a run that has been superseded since does not count: the newer run may not have recorded
    /// this one.
    private boolean hasAnswered(int node) {
        ProbeAnswers.Reply reply = answers.from(node);
        return reply != null
                && reply.answer().round() == round
                && member.log().hardState().fences().admits(node, reply.run());
    }

    private boolean isAwaited(int node) {
        return !hasAnswered(node) && !(excused.contains(node) && isSilent(node));
    }

    /// Whether the member's log is left out, on the operator's word.
    private boolean isPassedOver(int node) {
        return hasAnswered(node) ? excused.contains(node) && answers.mayHoldARivalHistory(node) : !isAwaited(node);
    }

    private boolean isSilent(int node) {
        ProbeAnswers.Reply reply = answers.from(node);
        return host.now() - (reply == null ? begunAt : reply.heardAt()) > SILENT_TICKS;
    }

    /// One of them must hold the best log, because another may have taken that as its floor.
    private boolean couldTheTrustedElect() {
        Predicate<Integer> trusted = node -> answers.says(node, Note.Answer::trusted) && !isSilent(node);
        LogEnd best = answers.bestLog();
        return answers.couldElect(trusted)
                && answers.voters().stream()
                        .anyMatch(trusted.and(node ->
                                answers.says(node, answer -> !answer.end().isBelow(best))));
    }
}
