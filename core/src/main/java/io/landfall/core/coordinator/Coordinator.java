package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Host;
import io.landfall.core.group.Leader;
import io.landfall.core.group.Mark;
import io.landfall.core.group.OpenTransaction;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.Watchers;
import io.landfall.core.ledger.Entry;
import io.landfall.core.ledger.Ledger;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Closure;
import io.landfall.core.model.Header;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Retention;
import io.landfall.core.model.Standing;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A ledger shard's leader. It gives each ID at most one ticket and one outcome, and runs a [Run] for every open
/// ticket, its predecessors' too.
public final class Coordinator implements Leader {
    private static final int MAX_OPEN = 20_000;
    private static final long MAX_OPEN_BYTES = 128 << 20;

    private final Host host;
    private final Ledger ledger;
    private final Rounds rounds;
    private final Runs runs;
    private final Watchers watchers;

    public Coordinator(Host host, Ledger ledger) {
        this.host = host;
        this.ledger = ledger;
        rounds = ledger.rounds();
        runs = new Runs(host, ledger);
        watchers = new Watchers(host, ledger::partials);
        ledger.applied().forEach(runs::takeOver);
    }

    @Override
    public void receive(Address from, Message message) {
        switch (message) {
            case ToLedger.Submit submit ->
                unlessExpired(from, submit.header().id(), entry -> submit(from, submit, entry));
            case ToLedger.Lookup lookup -> unlessExpired(from, lookup.id(), entry -> lookUp(from, lookup, entry));
            case ToLedger.Stands stands -> runs.ifOpen(stands.ticket(), run -> run.hear(stands));
            case ToLedger.Wound(Ticket ticket) -> runs.ifOpen(ticket, Run::wound);
            case ToLedger.Overdue overdue -> overdue(overdue);
            case ToLedger.ListPartials request -> ledger.listPartials(from, request);
            case ToLedger.FeedPartials feed ->
                watchers.await(from, feed.after(), feed.waitMillis(), () -> ledger.feedPartials(from, feed));
            case ToLedger.Acknowledge request ->
                unlessExpired(from, request.id(), entry -> acknowledge(from, request, entry));
            default -> {}
        }
    }

    private void submit(Address from, ToLedger.Submit submit, Entry entry) {
        Header header = submit.header();
        Outcome known = entry.outcome();
        Run open = runs.ofName(header.id().name());
        if (known != null) {
            boolean reused = entry.differsFrom(header);
            if (answerIfClosed(from, entry, reused)) {
                return;
            }
            answerResend(
                    from, reused ? known : withOtherAttempt(known, entry, open), reused, entry.term() < rounds.term());
        } else if (open != null && open.header().id().equals(header.id())) {
            join(from, submit, open);
        } else if (open != null || entry.landedAttempt() != 0) {
            loseToOtherAttempt(
                    from, submit, entry, open != null ? open.header().id().attempt() : entry.landedAttempt());
        } else if (ledger.repairsExpired(entry)
                && runs.ofName(requireNonNull(header.id().repairedName())) == null) {
            declineExpired(from, header.id());
        } else if (entry.hasNothingToRepair()) {
            decline(from, ToGateway.Declined.Why.NOT_PARTIAL, "'" + header.id().repairedName() + "' has no partial");
        } else if (entry.isTooLateToRepair()) {
            host.mark(Mark.REPAIRED_TOO_LATE);
            loseUnbegun(from, submit, entry, Reason.PARTIAL_CLOSED, 0);
        } else if (runs.size() >= MAX_OPEN || runs.bodyBytes() >= MAX_OPEN_BYTES || rounds.isFull()) {
            host.mark(Mark.OVERLOADED);
            host.reply(
                    from, new ToGateway.Declined(ToGateway.Declined.Why.OVERLOADED, "too many transactions are open"));
        } else {
            runs.begin(entry.aged(header), submit).callers().add(from, submit.waitMillis());
        }
    }

    private void answerResend(Address from, Outcome outcome, boolean reused, boolean recordedEarlier) {
        if (reused) {
            host.mark(Mark.ID_REUSED);
        } else if (recordedEarlier) {
            host.mark(Mark.HIDDEN_OUTCOME);
        }
        rounds.answer(from, new ToGateway.Verdict(outcome, reused));
    }

    private void join(Address from, ToLedger.Submit submit, Run run) {
        if (run.header().fingerprint() != submit.header().fingerprint()) {
            answerResend(from, run.soFar(), true, false);
            return;
        }
        host.mark(run.isInherited() ? Mark.HIDDEN_BEGIN : Mark.JOINED);
        run.callers().add(from, submit.waitMillis());
    }

    /// A name admits an attempt only while no other is open or has landed, so it lands at most once.
    private void loseToOtherAttempt(Address from, ToLedger.Submit submit, Entry entry, int other) {
        host.mark(Mark.OTHER_ATTEMPT);
        loseUnbegun(from, submit, entry, Reason.OTHER_ATTEMPT, other);
    }

    private void loseUnbegun(Address from, ToLedger.Submit submit, Entry entry, Reason reason, int other) {
        List<Outcome.Share> parts = submit.collections().stream()
                .map(collection -> new Outcome.Share(collection, Standing.absent()))
                .toList();
        Outcome loss = new Outcome(Outcome.Kind.LOST, reason, other, parts);
        ledger.lose(entry, submit.header(), loss);
        rounds.answer(from, new ToGateway.Verdict(loss, false));
    }

    private void lookUp(Address from, ToLedger.Lookup lookup, Entry entry) {
        if (entry.isCommittedForGood()) {
            // Even a deposed leader is right about this, so it needs no round.
            host.reply(from, new ToGateway.Verdict(requireNonNull(entry.outcome()), false));
            return;
        }
        Run open = runs.ofId(lookup.id());
        if (open != null) {
            open.callers().add(from, lookup.waitMillis());
            return;
        }
        if (answerIfClosed(from, entry, false)) {
            return;
        }
        if (entry.outcome() == null && lookup.resolve()) {
            host.mark(Mark.RESOLVED);
            ledger.lose(entry, null, Outcome.lost(Reason.RESOLVED, List.of()));
        }
        Outcome outcome = entry.outcome();
        rounds.answer(
                from,
                outcome != null
                        ? new ToGateway.Verdict(
                                withOtherAttempt(
                                        outcome, entry, runs.ofName(lookup.id().name())),
                                false)
                        : new ToGateway.Declined(ToGateway.Declined.Why.UNKNOWN_ID, ""));
    }

    /// An open repair may already have landed, so it keeps the partial from being closed any other way. A successor
    /// inherits that repair's ticket, and with it this rule.
    private void acknowledge(Address from, ToLedger.Acknowledge request, Entry entry) {
        Run repair = runs.ofName(request.id().repairName());
        if (entry.closure() == null) {
            boolean unknown = entry.outcome() == null && runs.ofId(request.id()) == null;
            decline(
                    from,
                    unknown ? ToGateway.Declined.Why.UNKNOWN_ID : ToGateway.Declined.Why.NOT_PARTIAL,
                    "'" + request.id() + "' is not a partial");
        } else if (repair != null) {
            host.mark(Mark.ACKNOWLEDGED_DURING_REPAIR);
            decline(
                    from,
                    ToGateway.Declined.Why.BEING_REPAIRED,
                    "'" + repair.header().id() + "' is under way");
        } else if (!answerIfClosed(from, entry, false)) {
            host.mark(Mark.ACKNOWLEDGED);
            ledger.acknowledge(entry, request.note());
            answerIfClosed(from, entry, false);
        }
    }

    private boolean answerIfClosed(Address from, Entry entry, boolean reused) {
        Closure closure = entry.closure();
        if (closure == null || closure instanceof Closure.Open) {
            return false;
        }
        rounds.answer(from, new ToGateway.Closed(requireNonNull(entry.outcome()), closure, reused));
        return true;
    }

    private void decline(Address from, ToGateway.Declined.Why why, String message) {
        rounds.answer(from, new ToGateway.Declined(why, message));
    }

    /// A loss that is asked for again names the attempt that has gone on since, lest it be taken for the name's end.
    /// An open one counts, since a predecessor may have answered "committed" before the ledger had it.
    private static Outcome withOtherAttempt(Outcome known, Entry entry, @Nullable Run open) {
        if (known.kind() != Outcome.Kind.LOST || known.reason() == Reason.OTHER_ATTEMPT) {
            return known;
        }
        int other = open != null ? open.header().id().attempt() : entry.landedAttempt();
        return new Outcome(known.kind(), known.reason(), other, known.parts());
    }

    /// A ticket of this term or an earlier one that is not open is closed, or can never begin. Once the log says so,
    /// its part may go; and if its ID has no ticket and no outcome, that same entry makes it lost.
    private void overdue(ToLedger.Overdue overdue) {
        Ticket ticket = overdue.ticket();
        if (ticket.shard() != host.group() || ticket.term() > rounds.term() || runs.isOpen(ticket)) {
            return;
        }
        TransactionId id = overdue.header().id();
        withEntry(id, entry -> {
            if (entry.outcome() == null && runs.ofId(id) == null && !hasExpired(id, entry)) {
                host.mark(Mark.ORPHAN_LOST);
                ledger.lose(entry, overdue.header(), Outcome.lost(Reason.INTERRUPTED, List.of()));
            }
            host.mark(Mark.OVERDUE_DISCARDED);
            rounds.hold(
                    () -> runs.contacts().send(overdue.collection(), new ToCollection.Step(Verb.DISCARD, ticket, 0)));
        });
    }

    private void unlessExpired(Address from, TransactionId id, Consumer<Entry> task) {
        withEntry(id, entry -> {
            if (hasExpired(id, entry)) {
                declineExpired(from, id);
            } else {
                task.accept(entry);
            }
        });
    }

    private boolean hasExpired(TransactionId id, Entry entry) {
        Run open = runs.ofName(id.name());
        return ledger.hasExpired(entry, open == null ? null : open.header().id());
    }

    private void declineExpired(Address from, TransactionId id) {
        host.mark(Mark.EXPIRED);
        decline(from, ToGateway.Declined.Why.EXPIRED, "'" + id + "' has expired");
    }

    private void withEntry(TransactionId id, Consumer<Entry> task) {
        Entry entry = ledger.pin(id);
        ledger.whenLoaded(entry, () -> {
            task.accept(entry);
            ledger.release(entry);
        });
    }

    @Override
    public boolean tick() {
        boolean hasRuns = runs.tick();
        boolean hasWatchers = watchers.tick();
        return ledger.trim() || hasRuns || hasWatchers;
    }

    @Override
    public void age(Retention retention, long wallMillis) {
        ledger.age(retention, wallMillis);
    }

    @Override
    public int open() {
        return runs.size();
    }

    @Override
    public void forEachOpenLongerThan(long nanos, Consumer<OpenTransaction> viewer) {
        long now = host.nanoTime();
        runs.oldestFirst()
                .map(run -> run.describe(now))
                .takeWhile(open -> open.openNanos() > nanos)
                .forEach(viewer);
    }

    @Override
    public boolean isStaging() {
        return runs.oldestFirst().anyMatch(Run::isStaging);
    }
}
