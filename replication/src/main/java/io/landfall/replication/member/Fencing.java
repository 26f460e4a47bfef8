package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;
import java.util.SplittableRandom;

/// Drops the messages that a member's [Fences] bar, and spreads the fences.
///
/// **An older run** of a node may still be alive, or may be started again, after a newer run has been confirmed.
/// A run is confirmed only once a majority of the others have recorded it: all of them at the group's birth or
/// during a [RecoveryProbe], or a majority in the log entry that a leader commits for it. Every later leader
/// holds that entry, so no leader and no successful candidate counts the older run.
///
/// **A member that was left behind** by `proceed-without` may hold entries that the group has since replaced. Two
/// members take each other's Raft messages only while they agree on who was left behind. So that member finds
/// out, and stops, before it can vote or acknowledge for any member that knows.
final class Fencing {
    /// What every message between members begins with.
    ///
    /// @param leftBehind see [Fences#digestOfLeftBehind]
    record Header(long run, long leftBehind) {
        ByteBuf write(ByteBuf out) {
            Wire.writeLong(out.writeLong(run), leftBehind);
            return out;
        }

        static Header read(ByteBuf in) {
            return new Header(in.readLong(), Wire.readLong(in));
        }
    }

    private final Member member;
    private final Host host;
    private final MemberLog log;

    Fencing(Member member) {
        this.member = member;
        host = member.host();
        log = member.log();
    }

    Header header() {
        return new Header(host.run(), fences().digestOfLeftBehind());
    }

    /// Whether a Raft message may be acted on. If not, the two members exchange their fences.
    boolean admits(int from, Header header) {
        boolean admitted = fences().admits(from, header.run) && header.leftBehind == fences().digestOfLeftBehind();
        if (!admitted) {
            member.send(from, new Note.FenceExchange(true));
        }
        return admitted;
    }

    /// Learns the sender's fences, and says whether its note may be acted on. A sender that knows less about who
    /// was left behind may be such a member itself, so it may only take part in a probe.
    boolean admits(int from, Header header, FencedNote sent) {
        Fences merged = fences().merge(sent.fences());
        boolean isAsk = sent.note() instanceof Note.Ask;
        boolean isLatestRun = merged.admits(from, header.run);
        log.write(log.hardState().withFences(isAsk && isLatestRun ? merged.withRun(from, header.run) : merged));
        boolean admitted = isLatestRun
                && (isAsk || sent.note() instanceof Note.Answer || header.leftBehind == merged.digestOfLeftBehind());
        if (sent.note() instanceof Note.FenceExchange(boolean wantsReply) ? wantsReply : !admitted) {
            member.send(from, new Note.FenceExchange(false));
        }
        return admitted;
    }

    /// Members that act on one order of the operator find the same best log, so they record the same ID.
    void leaveBehind(int node, LogEnd best) {
        long id = new SplittableRandom(Long.reverse(best.term()) ^ best.index()).nextLong() + node;
        long order = (long) best.term() << Integer.SIZE | new SplittableRandom(id).nextInt(1, Integer.MAX_VALUE);
        log.write(log.hardState().withFences(fences().leavingBehind(node, order)));
    }

    private Fences fences() {
        return log.hardState().fences();
    }
}
