package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Rounds;
import io.landfall.core.group.Watchers;
import io.landfall.core.ledger.Entry;
import io.landfall.core.ledger.Ledger;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Fate;

/// A shard's partial outcomes: listing them, following them, and closing one by acknowledgement. The other way to
/// close one is a repair, which is submitted like any transaction.
final class Partials {
    private final Host host;
    private final Ledger ledger;
    private final Rounds rounds;
    private final Runs runs;
    private final Watchers watchers;

    Partials(Host host, Ledger ledger, Runs runs) {
        this.host = host;
        this.ledger = ledger;
        this.runs = runs;
        rounds = ledger.rounds();
        watchers = new Watchers(host, ledger::partials);
    }

    void list(Address from, ToLedger.ListPartials request) {
        ledger.listPartials(from, request);
    }

    void feed(Address from, ToLedger.FeedPartials request) {
        watchers.await(request.after(), request.waitMillis(), () -> ledger.feedPartials(from, request));
    }

    /// An open repair may already have landed, so it keeps the partial from being closed any other way. A successor
    /// inherits that repair's ticket, and with it this rule.
    void acknowledge(Address from, ToLedger.Acknowledge request, Entry entry) {
        Run repair = runs.ofName(request.id().repairName());
        if (entry.outcome() == null && runs.ofId(request.id()) == null) {
            Fate fate = runs.fateOf(request.id().name(), entry);
            rounds.answer(
                    from, new ToGateway.Declined(ToGateway.Declined.Why.UNKNOWN_ID, "", fate.isBlank() ? null : fate));
        } else if (entry.closure() == null) {
            decline(from, ToGateway.Declined.Why.NOT_PARTIAL, "'" + request.id() + "' is not a partial");
        } else if (repair != null) {
            host.mark(Mark.ACKNOWLEDGED_DURING_REPAIR);
            String what = "'" + repair.header().id() + "' is under way";
            rounds.answer(from, new ToGateway.Declined(ToGateway.Declined.Why.BEING_REPAIRED, what, entry.fate()));
        } else {
            if (entry.hasOpenPartial()) {
                host.mark(Mark.ACKNOWLEDGED);
                ledger.acknowledge(entry, request.note());
            }
            rounds.answer(from, new ToGateway.Verdict(requireNonNull(entry.outcome()), false, entry.fate()));
        }
    }

    /// Says whether anyone still waits for the feed.
    boolean tick() {
        return watchers.tick();
    }

    private void decline(Address from, ToGateway.Declined.Why why, String message) {
        rounds.answer(from, new ToGateway.Declined(why, message));
    }
}
