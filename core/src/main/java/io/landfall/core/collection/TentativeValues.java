package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.Host;
import io.landfall.core.group.Mark;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.ProvisionalRevisions;
import org.jspecify.annotations.Nullable;

/// What a tentative read sees: the newest value that the leader knows of, whether or not it has committed.
///
/// Invariant: a real revision is shown only for a write that has committed. Any other write is shown with a provisional
/// revision, and a part that checks that is staged only once this leader has committed that very write. So a wrong
/// guess costs the reader an attempt, and the rules for staging and committing are those of any other part.
final class TentativeValues {
    private final Host host;
    private final CollectionReplica replica;
    private final ProvisionalRevisions revisions;
    private final int term;
    private long pass;

    TentativeValues(Host host, CollectionReplica replica, int term) {
        this.host = host;
        this.replica = replica;
        this.term = term;
        revisions = new ProvisionalRevisions(term);
    }

    /// Whether the slot's revision can never come to mean another write. What was read from the store has committed.
    boolean isCommitted(Slot slot) {
        return Keys.isElsewhere(slot.state) || hasCommitted(Math.max(slot.state.revision(), slot.deletedAt));
    }

    /// An absent key has no revision that could be provisional, so such a read must wait for the round.
    boolean showsUncommittedDelete(Slot slot) {
        return slot.state.revision() == 0 && slot.deletedAt > 0 && !hasCommitted(slot.deletedAt);
    }

    private boolean hasCommitted(long revision) {
        return revision <= replica.revision() && replica.appliedTerm() <= term;
    }

    /// Readers take their turns after each pass over the waiting parts, and see those parts' claims.
    void afterPass(long pass) {
        this.pass = pass;
    }

    /// Whether the turn can begin as far as this key goes: no write is ahead of it, or it may start from the latest.
    boolean isReadable(Slot slot, Turn turn) {
        return slot.latestWrite(pass) == null || writeAhead(slot, turn) != null;
    }

    /// The turn keeps the slot in memory, and with it the meaning of the provisional revision.
    KeyState read(Slot slot, Turn turn) {
        Need write = writeAhead(slot, turn);
        if (write != null) {
            if (write.reader == null) {
                write.reader = turn.name;
                write.provisionalRevision = revisions.next();
                slot.show(write);
            }
            host.mark(write.part.isNew() ? Mark.READ_WAITING : Mark.READ_STAGED);
            return new KeyState(
                    write.provisionalRevision, write.part.header.id().bytes(), requireNonNull(write.valuePut()));
        }
        if (slot.state.revision() == 0 || isCommitted(slot)) {
            return slot.state;
        }
        if (slot.provisionalRevision == 0) {
            slot.provisionalRevision = revisions.next();
        }
        host.mark(Mark.READ_UNCOMMITTED);
        return new KeyState(slot.provisionalRevision, slot.state.transaction(), slot.state.value());
    }

    /// Only one transaction can follow a write, so only one is shown it. If the writer is stuck, the others then wait
    /// without holding any keys.
    private @Nullable Need writeAhead(Slot slot, Turn turn) {
        Need write = slot.latestWrite(pass);
        return turn.tentative
                        && !turn.isShared(slot)
                        && write != null
                        && write.valuePut() != null
                        && (write.reader == null || write.reader.equals(turn.name))
                        && (write.part.isStaged() || mayFollowWaiting(write, turn))
                ? write
                : null;
    }

    /// Reading and submitting take about as long as staging and committing, and both vary, so with no part in reserve
    /// each often waits for the other. More than one gains nothing, and a cancelled write takes its followers
    /// with it. Waiting parts are admitted oldest first, so only a younger reader can follow one.
    private boolean mayFollowWaiting(Need write, Turn turn) {
        return write.part.isNew()
                && write.part.isOlderThan(turn)
                && write.slot.waitingWrites(pass) == 1
                && (write.awaitsWrite() || !write.mayGoStale());
    }
}
