package io.landfall.replication.member;

import java.util.List;

/// Drops the messages that a member's [Fences] bar, and spreads the fences.
///
/// **An older run** of a node may still be alive, or may be started again, after a newer run has been confirmed.
/// A run is confirmed only once a majority of the others have recorded it: all of them during a [RecoveryProbe],
/// or a majority in the log entry that a leader commits for it. Every later leader holds that entry, so no leader
/// and no successful candidate counts the older run.
///
/// **A member that was left behind** by `proceed-without` may hold entries that the group has since replaced.
/// Whoever goes on without it raises the term by [#LEAP]. A member takes no Raft message from beyond such a leap
/// until the sender has shown its fences, so the one left behind finds out before it can vote or acknowledge.
final class Fencing {
    /// Far more terms than a missing member can be ahead of the others.
    static final int LEAP = 1 << 17;

    private final Member member;
    private final MemberLog log;

    /// A peer that was in this term has shown its fences.
    private int toldThroughTerm;

    Fencing(Member member) {
        this.member = member;
        log = member.log();
    }

    /// Whether a Raft message may be acted on. If not, the one of the two members that knows less is told.
    boolean admits(int from, long run, int term) {
        Fences fences = log.hardState().fences();
        boolean beyondLeap = (long) term - Math.max(log.hardState().term(), toldThroughTerm) > LEAP / 2;
        if (beyondLeap || run < fences.runOf(from) || term < fences.firstTermOf(from)) {
            member.send(from, new Note.FenceExchange(beyondLeap));
            return false;
        }
        return true;
    }

    /// Learns the sender's fences, and says whether its note may be acted on. One that was left behind may only
    /// recover.
    boolean admits(int from, long run, FencedNote sent) {
        Fences fences = log.hardState()
                .fences()
                .merge(sent.fences())
                .withRun(member.host().self(), member.host().run());
        log.write(log.hardState().withFences(sent.note() instanceof Note.Ask ? fences.withRun(from, run) : fences));
        toldThroughTerm = Math.max(toldThroughTerm, sent.term());
        boolean admitted = run >= fences.runOf(from)
                && (sent.term() >= fences.firstTermOf(from)
                        || sent.note() instanceof Note.Ask
                        || sent.note() instanceof Note.Answer);
        if (sent.note() instanceof Note.FenceExchange(boolean wantsReply) ? wantsReply : !admitted) {
            member.send(from, new Note.FenceExchange(false));
        }
        return admitted;
    }

    /// Records that the group goes on without these members, and returns the term that it must go on from.
    int leaveBehind(List<Integer> nodes, int highestTerm) {
        int term = nodes.isEmpty() ? highestTerm : Math.addExact(highestTerm, LEAP);
        nodes.forEach(node -> leaveBehind(node, term));
        return term;
    }

    void leaveBehind(int node, int fromTerm) {
        log.write(log.hardState().withFences(log.hardState().fences().leavingBehind(node, fromTerm)));
    }
}
