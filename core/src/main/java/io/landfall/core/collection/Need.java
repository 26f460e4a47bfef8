package io.landfall.core.collection;

import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.Reason;
import org.jspecify.annotations.Nullable;

/// What one part asks of one slot. While the part is staged, it is that part's reservation.
final class Need {
    final LivePart part;
    final Slot slot;
    final Part.Touch touch;
    final Mode mode;

    @Nullable
    Need previous;

    @Nullable
    Need next;

    private long pressedInPass;
    private int pressedByKinds;

    Need(LivePart part, Slot slot, Part.Touch touch, Mode mode) {
        this.part = part;
        this.slot = slot;
        this.touch = touch;
        this.mode = mode;
    }

    /// Why the committed value rules this out, whatever the staged rivals do.
    Reason obstacle() {
        if (touch.checks() && touch.revision() != slot.state.revision()) {
            return touch.revision() == 0 && !slot.key.isEmpty() ? Reason.EXISTS : Reason.STALE;
        }
        return touch.action() instanceof Action.Add add ? Escrow.obstacle(slot.state.value(), add) : Reason.NONE;
    }

    /// Says whether this is the first waiter of its kind, from 0 to 31, to look at this reservation in this pass.
    boolean markPressed(long pass, int kind) {
        int before = pressedInPass == pass ? pressedByKinds : 0;
        pressedInPass = pass;
        pressedByKinds = before | 1 << kind;
        return pressedByKinds != before;
    }

    boolean isBlockedByHolders() {
        return slot.isHeldAgainst(mode) || (touch.action() instanceof Action.Add add && !slot.hasRoomFor(add));
    }
}
