package io.landfall.core.collection;

import static java.util.Objects.requireNonNull;

import io.landfall.core.group.CachedRow;
import io.landfall.core.model.Action;
import io.landfall.core.model.KeyState;
import io.landfall.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// One key as its collection's leader sees it: its value, who has reserved it, and who is next.
///
/// The collection's own revision is a slot too. Every write *adds* to it and a whole-collection check *checks* it,
/// so the rule for one key also settles conflicts between whole collections and keys.
final class Slot extends CachedRow {
    KeyState state = KeyState.ABSENT;

    /// Whether the history leaves its value out; see [HistoryRows].
    boolean holdsOnlyCopy;

    /// The provisional revision under which a reader was shown this state before it committed, or 0.
    long provisionalRevision;

    @Nullable
    Turn turn;

    /// Null while no reader waits for it.
    @Nullable
    Line line;

    /// The write of a part that waits for the holder's commit, and that the next reader may start from.
    private @Nullable Need nextWrite;

    /// When a reader last found the turn free.
    long lineMovedNanos;

    /// The reservations of staged parts, as a list linked through them. They all have the same mode.
    private @Nullable Need firstHolder;

    /// The totals of those that are adds, while there are any.
    private @Nullable Escrow escrow;

    private long claimedInPass = -1;
    private Mode claimedMode = Mode.CHECK;

    Slot(Bytes key) {
        super(key);
    }

    @Override
    protected int mostBytes() {
        return Keys.HEAD_BYTES;
    }

    @Override
    protected int heapBytes() {
        return super.heapBytes() + state.size();
    }

    @Override
    protected void load(byte @Nullable [] row) {
        state = Keys.stateOfHead(key, row);
        holdsOnlyCopy = Keys.isOnlyCopy(row);
    }

    @Override
    protected byte @Nullable [] encode() {
        return Keys.row(key, state, holdsOnlyCopy);
    }

    @Nullable
    Need firstHolder() {
        return firstHolder;
    }

    /// Null once its part has been staged or refused.
    @Nullable
    Need nextWrite() {
        nextWrite = nextWrite != null && nextWrite.part.isNew() ? nextWrite : null;
        return nextWrite;
    }

    /// The part has arrived, so its reader needs the turn no longer.
    void passTurnOn(Need write) {
        nextWrite = write;
        turn = null;
    }

    boolean isHeldAgainst(Mode mode) {
        return firstHolder != null && !firstHolder.mode.sharesWith(mode);
    }

    /// The add must have no obstacle.
    boolean hasRoomFor(Action.Add add) {
        return escrow == null || escrow.fits(state.value(), add);
    }

    /// An add must be staged.
    Escrow.Range stagedRange() {
        return requireNonNull(escrow).range(state.value());
    }

    void reserve(Need need) {
        if (need.touch.action() instanceof Action.Add add) {
            escrow = escrow == null ? new Escrow() : escrow;
            escrow.reserve(add);
        }
        need.previous = null;
        need.next = firstHolder;
        if (firstHolder != null) {
            firstHolder.previous = need;
        }
        firstHolder = need;
    }

    void release(Need need) {
        if (need.previous == null) {
            firstHolder = need.next;
        } else {
            need.previous.next = need.next;
        }
        if (need.next != null) {
            need.next.previous = need.previous;
        }
        if (firstHolder == null) {
            escrow = null;
        } else if (escrow != null && need.touch.action() instanceof Action.Add add) {
            escrow.release(add);
        }
    }

    /// Keeps younger parts from overtaking one that must wait, for the rest of this pass over the queue.
    void claim(Mode mode, long pass) {
        claimedMode = claimedInPass == pass ? claimedMode.and(mode) : mode;
        claimedInPass = pass;
    }

    boolean isClaimedAgainst(Mode mode, long pass) {
        return claimedInPass == pass && !claimedMode.sharesWith(mode);
    }
}
