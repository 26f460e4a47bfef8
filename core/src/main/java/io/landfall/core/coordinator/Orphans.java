package io.landfall.core.coordinator;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Rounds;
import io.landfall.core.ledger.Ledger;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import java.util.List;

/// Answers parts that have been staged for long, and ask whether anyone still runs their ticket.
final class Orphans {
    private final Host host;
    private final Ledger ledger;
    private final Rounds rounds;
    private final Runs runs;
    private final Entries entries;

    Orphans(Host host, Ledger ledger, Runs runs, Entries entries) {
        this.host = host;
        this.ledger = ledger;
        this.runs = runs;
        this.entries = entries;
        rounds = ledger.rounds();
    }

    /// A ticket of this term or an earlier one that is not open is closed, or can never begin. Once the log says so,
    /// its part may go; and if its ID has no ticket and no outcome, that same entry makes it lost.
    void overdue(ToLedger.Overdue overdue) {
        Ticket ticket = overdue.ticket();
        if (ticket.shard() != host.group() || ticket.term() > rounds.term() || runs.isOpen(ticket)) {
            return;
        }
        TransactionId id = overdue.header().id();
        entries.withEntry(id, entry -> {
            if (entry.outcome() == null && runs.ofId(id) == null && !entries.hasExpired(id, entry)) {
                host.mark(Mark.ORPHAN_LOST);
                ledger.lose(entry, overdue.header(), 0, Outcome.lost(Reason.INTERRUPTED, List.of()));
            }
            host.mark(Mark.OVERDUE_DISCARDED);
            rounds.hold(
                    () -> runs.contacts().send(overdue.collection(), new ToCollection.Step(Verb.DISCARD, ticket, 0)));
        });
    }
}
