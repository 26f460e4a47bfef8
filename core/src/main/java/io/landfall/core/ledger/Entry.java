package io.landfall.core.ledger;

import io.landfall.core.model.Closure;
import io.landfall.core.model.Header;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.TransactionId;
import org.jspecify.annotations.Nullable;

/// One ID's place in the ledger, as the leader has decided it so far. Its rows stay pinned until it is released.
public final class Entry {
    final TransactionId id;
    /// The row of the ID, and that of its name. For a first attempt they are the same.
    final IdRow own;

    final IdRow name;

    /// For a repair, the row of the name that it repairs.
    final @Nullable IdRow repaired;

    Entry(TransactionId id, IdRow own, IdRow name, @Nullable IdRow repaired) {
        this.repaired = repaired;
        this.id = id;
        this.own = own;
        this.name = name;
    }

    public @Nullable Outcome outcome() {
        return own.outcome;
    }

    /// Whether no later entry of the log can change what is said of this ID. A loss may yet name a later attempt, a
    /// partial may be closed, and a timed name may expire.
    public boolean isCommittedForGood() {
        return own.wasStored
                && own.outcome != null
                && own.outcome.kind() == Outcome.Kind.COMMITTED
                && IdKeys.millis(own.key) == IdKeys.UNTIMED;
    }

    /// The term in which the outcome was recorded.
    public int term() {
        return own.term;
    }

    /// Whether the outcome is that of a transaction with other content.
    public boolean differsFrom(Header header) {
        return own.fingerprint != IdRow.ANY_CONTENT && own.fingerprint != header.fingerprint();
    }

    /// The attempt of this name that is committed or partial, or 0.
    public int landedAttempt() {
        return name.outcome != null && name.outcome.landed() ? 1 : name.landedAttempt;
    }

    /// The ID of [#landedAttempt], or empty.
    public String landedId() {
        return landedAttempt() == 0 ? "" : new TransactionId(id.name(), landedAttempt()).toString();
    }

    /// Whether an attempt of this name is a partial that nobody has dealt with.
    public boolean hasOpenPartial() {
        return name.closure instanceof Closure.Open;
    }

    /// Null unless this very ID is a partial.
    public @Nullable Closure closure() {
        return own.outcome != null && own.outcome.kind() == Outcome.Kind.PARTIAL ? name.closure : null;
    }

    /// Whether this is a repair, of a name that has no partial.
    public boolean hasNothingToRepair() {
        return repaired != null && repaired.closure == null;
    }

    /// Whether this is a repair, of a partial that has been dealt with.
    public boolean isTooLateToRepair() {
        return repaired != null && repaired.closure != null && !(repaired.closure instanceof Closure.Open);
    }

    /// A retry is as old as the first attempt.
    public Header aged(Header header) {
        boolean inherits = name.sinceMicros != 0 && name.sinceMicros < header.sinceMicros();
        return inherits
                ? new Header(id, header.fingerprint(), name.sinceMicros, header.holdMillis(), header.urgent())
                : header;
    }
}
