package io.landfall.core.coordinator;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.group.Rounds;
import io.landfall.core.ledger.Entry;
import io.landfall.core.ledger.Ledger;
import io.landfall.core.message.Address;
import io.landfall.core.message.ToGateway;
import io.landfall.core.model.Fate;
import io.landfall.core.model.Origin;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.util.function.Consumer;

/// Loads an ID's [Entry] for as long as a request needs it, and turns away IDs that have expired, new names with
/// control characters, and names that belong to another request.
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

    void unlessRefused(Address from, TransactionId id, Origin origin, Consumer<Entry> task) {
        withEntry(id, entry -> {
            if (hasExpired(id, entry)) {
                refuseExpired(from, id, entry);
            } else if (id.hasHighControlCharacter() && isNew(id, entry)) {
                rounds.answer(
                        from,
                        new ToGateway.Declined(
                                ToGateway.Declined.Why.INVALID, "an ID must not contain control characters"));
            } else if (!refusedAsOtherRequest(from, id.name(), origin, entry)) {
                task.accept(entry);
            }
        });
    }

    /// Earlier builds stored names with some control characters. Those keep their outcomes, attempts and repairs, so
    /// only the ledger can tell which to refuse.
    private boolean isNew(TransactionId id, Entry entry) {
        return id.repairedName() == null
                && entry.outcome() == null
                && runs.fateOf(id.name(), entry).isBlank();
    }

    /// Says whether the caller was refused because the name, or its open attempt, has another fingerprint.
    boolean refusedAsOtherRequest(Address from, Bytes name, Origin origin, Entry entry) {
        if (origin.request() == 0) {
            return false;
        }
        Run open = runs.ofName(name);
        if (!origin.differsFrom(entry.request())
                && (open == null || !origin.differsFrom(open.origin().request()))) {
            return false;
        }
        host.mark(Mark.NAME_REUSED);
        rounds.answer(
                from,
                new ToGateway.Declined(
                        ToGateway.Declined.Why.OTHER_REQUEST, "'" + name + "'", runs.fateOf(name, entry)));
        return true;
    }

    boolean hasExpired(TransactionId id, Entry entry) {
        Run open = runs.ofName(id.name());
        return ledger.hasExpired(entry, open == null ? null : open.header().id())
                || (open == null
                        && ledger.repairsExpired(entry)
                        && runs.ofName(requireNonNull(id.repairedName())) == null);
    }

    /// An expired name is kept only while it is pending or an open partial. Otherwise its rows may or may not be gone
    /// yet, so nothing may be said of it.
    private void refuseExpired(Address from, TransactionId id, Entry entry) {
        boolean isKept = entry.hasOpenPartial() || runs.ofName(id.name()) != null;
        Fate fate = isKept ? runs.fateOf(id.name(), entry) : null;
        host.mark(Mark.EXPIRED);
        rounds.answer(from, new ToGateway.Declined(ToGateway.Declined.Why.EXPIRED, "'" + id + "' has expired", fate));
    }

    void withEntry(TransactionId id, Consumer<Entry> task) {
        Entry entry = ledger.pin(id);
        ledger.whenLoaded(entry, () -> {
            task.accept(entry);
            ledger.release(entry);
        });
    }
}
