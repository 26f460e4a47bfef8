package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.core.collection.CollectionReplica.Decision;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Ticket;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProposalBatcher;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Encoder;
import java.util.LinkedHashMap;
import java.util.Map;

/// The revoked parts that conflict with a committed part which wrote nothing. That part's transaction may yet be
/// lost, and then has no place in the serial order. So it only *contests* them, until its shard says whether it
/// landed.
///
/// Invariants:
/// - A contested part is neither staged nor committed.
/// - One that is asked to be *yields*. From then on it lands only if its transaction has written elsewhere, so a
///   coordinator that finds no such write can cancel it without making a partial.
/// - So only a transaction that has landed waits for a rival, and nobody waits for one that has landed. No ring
///   of waits can form.
final class Contests {
    private static final long ASK_AGAIN_NANOS = MILLISECONDS.toNanos(500);

    /// Each rival counts for each part that it contests. A rival for which there is no room overtakes.
    private static final long MOST_BYTES = 4 << 20;

    /// A transaction whose shard has yet to answer.
    private static final class Undecided {
        final Map<LivePart, Contest.Rival> contested = new LinkedHashMap<>();
        final ToLedger.AskLanding question;
        boolean asked;
        long askedNanos;

        Undecided(ToLedger.AskLanding question) {
            this.question = question;
        }
    }

    private final GroupContext context;
    private final ProposalBatcher proposals;
    private final Map<Ticket, Undecided> undecided = new LinkedHashMap<>();
    private long bytes;

    Contests(GroupContext context, ProposalBatcher proposals) {
        this.context = context;
        this.proposals = proposals;
    }

    void inherit(LivePart part, Contest logged) {
        part.contest = logged;
        logged.rivals().forEach(rival -> index(part, rival));
    }

    /// Whether this part's commit leaves open if its transaction lands. An atomic one is sure to.
    static boolean mayYetBeLost(LivePart committing) {
        return !committing.writes && !committing.header.isAtomic();
    }

    /// Says whether the part is contested by the rival. If not, it must be overtaken.
    boolean tryContest(LivePart part, Contest.Rival rival, Encoder decision) {
        if (undecided.get(rival.ticket()) instanceof Undecided known && known.contested.containsKey(part)) {
            return true; // An earlier leader logged the first entries of this commit.
        }
        if (context.clusterVersion() < ClusterVersion.CONTESTS || bytes + rival.bytes() > MOST_BYTES) {
            return false;
        }
        rival.write(Decision.CONTEST.of(part.ticket, decision));
        part.contest = part.contest.with(rival);
        index(part, rival);
        context.mark(Metric.CONTESTED);
        return true;
    }

    private void index(LivePart part, Contest.Rival rival) {
        undecided
                .computeIfAbsent(rival.ticket(), ticket -> new Undecided(new ToLedger.AskLanding(ticket, rival.id())))
                .contested
                .put(part, rival);
        bytes += rival.bytes();
    }

    /// For a part that is overtaken, staged or finished. The decision that does so ends its contest in the log
    /// too.
    void end(LivePart part) {
        if (!part.contest.isNone()) {
            part.contest.rivals().forEach(rival -> unindex(part, rival));
            part.contest = Contest.NONE;
        }
    }

    private void unindex(LivePart part, Contest.Rival rival) {
        Map<LivePart, Contest.Rival> contested = requireNonNull(undecided.get(rival.ticket())).contested;
        contested.remove(part);
        if (contested.isEmpty()) {
            undecided.remove(rival.ticket());
        }
        bytes -= rival.bytes();
    }

    /// Says whether a RESTAGE or COMMIT must stop here. One that waits claims no keys, since the rival may take
    /// as long as another collection's fault.
    boolean holdsBack(LivePart part) {
        if (part.contest.isNone()) {
            return false;
        }
        if (part.hasLandedElsewhere) {
            return !part.contest.rivals().isEmpty();
        }
        if (part.contest.yieldedAt() == null) {
            Decision.YIELD.of(part.ticket, proposals);
            part.contest = part.contest.yielded();
            context.mark(Metric.YIELDED);
        }
        part.waiting = false;
        part.committing = false;
        if (part.asker != null) {
            Bytes key = requireNonNull(part.contest.yieldedAt());
            proposals.answer(part.asker, new ToLedger.Yielded(part.ticket, context.group(), key));
            part.asker = null;
        }
        return true;
    }

    /// It asks before any part needs the answer, since the ledger may not keep an outcome for ever.
    void askIfDue() {
        if (undecided.isEmpty()) {
            return;
        }
        long now = context.nanoTime();
        undecided.forEach((ticket, rival) -> {
            if (!rival.asked || now - rival.askedNanos >= context.patienceNanos(ASK_AGAIN_NANOS)) {
                if (context.isGivenUp(ticket.shard())) {
                    // Nobody will say, and it may have landed.
                    context.send(context.group(), new ToCollection.Landing(ticket, false));
                } else {
                    context.send(ticket.shard(), rival.question);
                }
                if (rival.asked) {
                    context.doubt(ticket.shard());
                }
                rival.asked = true;
                rival.askedNanos = now;
            }
        });
    }

    /// A copy of the parts that a transaction contests.
    Map<LivePart, Contest.Rival> contestedBy(Ticket rival) {
        return undecided.get(rival) instanceof Undecided known ? new LinkedHashMap<>(known.contested) : Map.of();
    }

    void rivalWasLost(LivePart part, Contest.Rival rival) {
        rival.ticket().write(Decision.RIVAL_LOST.of(part.ticket, proposals));
        part.contest = part.contest.without(rival.ticket());
        unindex(part, rival);
        context.mark(Metric.CONTEST_WITHDRAWN);
    }
}
