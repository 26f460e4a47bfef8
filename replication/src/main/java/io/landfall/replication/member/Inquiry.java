package io.landfall.replication.member;

import io.landfall.replication.Groups;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Asks the other members what this one may have forgotten: the highest term in which it can have voted, and a log
/// at least as good as any committed one that it can have held.
///
/// It asks *every* voter, because a majority might consist of others that have forgotten too. And it asks twice. An
/// acknowledgement from before the disk was lost can still commit an entry during the first round, which then
/// shows in the second even if that leader loses its own disk in between.
final class Inquiry {
    record Verdict(int term, LogEnd floor) {}

    private final Member member;
    private final Host host;
    private final Set<Integer> excused;
    private final long nonce;
    private final Map<Integer, LogEnd> bestLogs = new TreeMap<>();
    private final Set<Integer> blank = new TreeSet<>();
    private final Set<Integer> answered = new TreeSet<>();
    private final Set<Configuration> uncommitted = new LinkedHashSet<>();
    private @Nullable Set<Integer> answeredBefore;
    private Configuration committed;
    private int highestTerm;
    private int round;
    private int pauseTicks = 1;
    private long askAt;

    Inquiry(Member member, Set<Integer> excused) {
        this.member = member;
        this.excused = excused;
        host = member.host();
        nonce = host.random().nextLong();
        committed = member.log().committedMembers();
        record(host.self(), answer(member, new Note.Ask(nonce, 0, false)));
    }

    static Note.Answer answer(Member member, Note.Ask ask) {
        MemberLog log = member.log();
        HardState hardState = log.hardState();
        return new Note.Answer(
                ask.nonce(),
                ask.round(),
                hardState.term(),
                log.index().end(),
                hardState.discarded() || (hardState.isBlank() && member.host().isWiped(member.group())),
                log.committedMembers(),
                log.latestMembers());
    }

    static Note.Answer blankAnswer(Note.Ask ask, boolean wiped) {
        Configuration unknown = Configuration.founding(List.of());
        return new Note.Answer(ask.nonce(), ask.round(), 0, LogEnd.EMPTY, wiped, unknown, unknown);
    }

    long nonce() {
        return nonce;
    }

    void tick() {
        if (host.now() >= askAt) {
            pauseTicks = Math.min(pauseTicks + 1, 2 * Ticks.HEARTBEAT);
            ask();
        }
    }

    void record(int from, Note.Answer answer) {
        highestTerm = Math.max(highestTerm, answer.term());
        bestLogs.merge(from, answer.end(), LogEnd::max);
        if (answer.committed().index() > committed.index()) {
            committed = answer.committed();
        }
        uncommitted.add(answer.latest());
        uncommitted.removeIf(members -> members.index() <= committed.index());
        if (answer.round() == round) {
            answered.add(from);
            if (answer.blank()) {
                blank.add(from);
            } else {
                blank.remove(from);
            }
        }
    }

    /// The newest configuration that anyone knows to be committed.
    Configuration committed() {
        return committed;
    }

    /// The verdict, if all have answered twice. Starts the next round when one is complete.
    Optional<Verdict> conclude() {
        if (!waitingFor().isEmpty()) {
            return Optional.empty();
        }
        if (answeredBefore != null && answeredBefore.containsAll(awaited())) {
            return Optional.of(new Verdict(highestTerm, bestLog()));
        }
        answeredBefore = Set.copyOf(answered);
        answered.retainAll(Set.of(host.self()));
        round++;
        ask();
        return Optional.empty();
    }

    /// The voters that a verdict now would pass over, unless they are known to have kept nothing.
    List<Integer> passedOver() {
        return voters().stream()
                .filter(node -> !answered.contains(node) && !blank.contains(node))
                .toList();
    }

    /// Those that have not answered. Or, if most voters have lost everything, those: only an operator can accept that.
    List<Integer> waitingFor() {
        List<Integer> silent =
                awaited().stream().filter(node -> !answered.contains(node)).toList();
        List<Integer> lost = awaited().stream().filter(blank::contains).toList();
        boolean tooManyLost = lost.size() > committed.voters().size() / 2 && highestTerm > 0;
        return silent.isEmpty() && tooManyLost ? lost : silent;
    }

    private void ask() {
        askAt = host.now() + pauseTicks;
        Set<Integer> nodes = voters();
        Groups.Placement placement = member.placement();
        if (placement != null) {
            nodes.addAll(placement.members());
        }
        nodes.remove(host.self());
        Note.Ask ask = new Note.Ask(nonce, round, member.log().hardState().unconfirmed());
        nodes.forEach(node -> member.send(node, ask));
    }

    /// Everything committed under older configurations is behind the committed one, so their voters do not matter.
    private Set<Integer> voters() {
        Set<Integer> voters = new TreeSet<>(committed.voters());
        uncommitted.forEach(members -> voters.addAll(members.voters()));
        return voters;
    }

    private List<Integer> awaited() {
        List<Integer> needed =
                voters().stream().filter(node -> !excused.contains(node)).toList();
        // Those left behind lose their data, which is for nothing unless the rest can elect a leader.
        long present = committed.voters().stream()
                .filter(node -> needed.contains(node) || blank.contains(node))
                .count();
        return present > committed.voters().size() / 2 ? needed : List.copyOf(voters());
    }

    boolean hasAnsweredWithData(int node) {
        return answered.contains(node) && !blank.contains(node);
    }

    private LogEnd bestLog() {
        return voters().stream()
                .filter(node -> answered.contains(node) || !excused.contains(node))
                .map(node -> bestLogs.getOrDefault(node, LogEnd.EMPTY))
                .reduce(LogEnd.EMPTY, LogEnd::max);
    }
}
