package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Rounds;
import io.landfall.core.ledger.Entry;
import io.landfall.core.ledger.Ledger;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.TransactionId;
import java.util.function.Consumer;

/// Loads an ID's [Entry] for as long as a request needs it, and turns away IDs that have expired.
///
/// A task may run later, so it must look at the open runs only then.
final class Entries {
    private final Host host;
    private final Ledger ledger;
    private final Rounds rounds;
    private final Runs runs;

    Entries(Host host, Ledger ledger, Runs runs) {
        this.host = host;
        this.ledger = ledger;
        this.runs = runs;
        rounds = ledger.rounds();
    }

    void unlessExpired(Address from, TransactionId id, Consumer<Entry> task) {
        withEntry(id, entry -> {
            if (hasExpired(id, entry)) {
                declineExpired(from, id, entry);
            } else {
                task.accept(entry);
            }
        });
    }

    boolean hasExpired(TransactionId id, Entry entry) {
        Run open = runs.ofName(id.name());
        return ledger.hasExpired(entry, open == null ? null : open.header().id())
                || (open == null
                        && ledger.repairsExpired(entry)
                        && runs.ofName(requireNonNull(id.repairedName())) == null);
    }

    /// Of an expired name only an open partial is kept, so nothing else may be pointed to.
    private void declineExpired(Address from, TransactionId id, Entry entry) {
        String partial = entry.hasOpenPartial() ? entry.landedId() : "";
        host.mark(Mark.EXPIRED);
        rounds.answer(
                from, new ToGateway.Declined(ToGateway.Declined.Why.EXPIRED, "'" + id + "' has expired", partial));
    }

    void withEntry(TransactionId id, Consumer<Entry> task) {
        Entry entry = ledger.pin(id);
        ledger.whenLoaded(entry, () -> {
            task.accept(entry);
            ledger.release(entry);
        });
    }
}
