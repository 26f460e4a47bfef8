package io.landfall.replication.member;

import static java.util.Objects.requireNonNull;

import io.landfall.replication.Groups;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Decides whether a member may take part in its group, by an [Inquiry] whenever that is in doubt.
///
/// An unconfirmed member is confirmed when all the voters have answered, or sooner when a leader commits a fresh
/// entry without it. A confirmed member that is long without a leader asks too, if it may have been removed, or if
/// its floor may have come from an uncommitted entry on a disk that has since been lost.
final class Clearance {
    private static final int DOUBT_AFTER_TICKS = 2 * Ticks.LEADER_TIMEOUT;

    private final Member member;
    private final Host host;
    private final MemberLog log;
    /// Whom the operator said not to wait for. That holds only until the group has a leader again.
    private final Set<Integer> excused = new HashSet<>();

    private @Nullable Inquiry inquiry;
    private long nextInquiryAt;

    Clearance(Member member) {
        this.member = member;
        host = member.host();
        log = member.log();
    }

    void excuse(Set<Integer> nodes) {
        // An earlier order may have been void for naming too many, some of which have come back since.
        if (inquiry != null) {
            excused.removeIf(inquiry::hasAnsweredWithData);
        }
        excused.addAll(nodes);
    }

    void endExcuses() {
        excused.clear();
    }

    List<Integer> waitingFor() {
        return inquiry == null ? List.of() : inquiry.waitingFor();
    }

    /// @param leaderlessTicks how long a confirmed member has been without a leader
    void tick(long leaderlessTicks) {
        boolean unconfirmed = log.hardState().unconfirmed();
        boolean inDoubt = unconfirmed || (leaderlessTicks > DOUBT_AFTER_TICKS && (log.isBelowFloor() || !isWanted()));
        if (!inDoubt) {
            inquiry = null;
            return;
        }
        if (inquiry == null && (unconfirmed || host.now() >= nextInquiryAt)) {
            inquiry = new Inquiry(member, excused);
        }
        if (inquiry != null) {
            inquiry.tick();
            inquiry.conclude().ifPresent(this::concluded);
        }
    }

    void reset() {
        inquiry = null;
    }

    void answered(int from, Note.Answer answer) {
        if (inquiry == null || inquiry.nonce() != answer.nonce()) {
            return;
        }
        inquiry.record(from, answer);
        Configuration committed = inquiry.committed();
        if (!isWanted()
                && !committed.all().contains(host.self())
                && committed.index() >= log.latestMembers().index()) {
            member.retire(committed);
        } else {
            inquiry.conclude().ifPresent(this::concluded);
        }
    }

    void confirmed(Note.Confirmed note) {
        if (inquiry != null
                && inquiry.nonce() == note.nonce()
                && log.hardState().unconfirmed()) {
            host.count(Event.REJOINS);
            admit(note.entry().term(), note.entry());
        }
    }

    private void concluded(Inquiry.Verdict verdict) {
        List<Integer> passedOver = requireNonNull(inquiry).passedOver();
        if (log.hardState().unconfirmed()) {
            host.count(Event.COLD_STARTS);
            admit(member.exiles().leaveBehind(passedOver, verdict.term()), verdict.floor());
            return;
        }
        inquiry = null;
        nextInquiryAt = host.now() + DOUBT_AFTER_TICKS;
        if (verdict.floor().isBelow(log.hardState().floor())) {
            host.count(Event.FLOORS_LOWERED);
            if (!passedOver.isEmpty() && member.isRunning()) {
                member.raiseTerm(member.exiles()
                        .leaveBehind(
                                passedOver,
                                Math.max(verdict.term(), log.hardState().term())));
            }
            log.write(log.hardState().withFloor(verdict.floor()));
        }
    }

    private void admit(int term, LogEnd floor) {
        inquiry = null;
        log.write(log.hardState().confirmed(host.self(), term, floor));
        member.startConsensus();
    }

    private boolean isWanted() {
        Groups.Placement placement = member.placement();
        return placement != null && placement.members().contains(host.self());
    }
}
