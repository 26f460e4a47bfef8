package io.landfall.core.collection;

import io.landfall.core.model.Action;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Value;

/// Lets adds on one key be staged side by side.
///
/// Invariant: whichever of the staged adds commit, in whatever order, each finds its bounds true. So a staged debit
/// counts against others at once, and a staged credit helps nobody until it commits.
final class Escrow {
    private Escrow() {}

    /// An absent key counts as 0.
    static long number(Value value) {
        return value instanceof Value.Int(long number) ? number : 0;
    }

    /// Why the add cannot apply to this value.
    static Reason obstacle(Value value, Action.Add add) {
        if (value instanceof Value.Text || value instanceof Value.Binary) {
            return Reason.NOT_AN_INTEGER;
        }
        if (overflows(number(value), add.delta())) {
            return Reason.OVERFLOW;
        }
        long sum = number(value) + add.delta();
        return sum < add.min() || sum > add.max() ? Reason.OUT_OF_BOUNDS : Reason.NONE;
    }

    /// Whether the invariant still holds with this add, which has no obstacle, among the slot's staged adds.
    static boolean fits(Slot slot, Action.Add candidate) {
        long lowest = number(slot.cell.value()) + Math.min(candidate.delta(), 0);
        long highest = number(slot.cell.value()) + Math.max(candidate.delta(), 0);
        for (Need holder = slot.firstHolder(); holder != null; holder = holder.next) {
            long delta = add(holder).delta();
            if (overflows(delta < 0 ? lowest : highest, delta)) {
                return false;
            }
            lowest += Math.min(delta, 0);
            highest += Math.max(delta, 0);
        }
        for (Need holder = slot.firstHolder(); holder != null; holder = holder.next) {
            if (!holds(add(holder), lowest, highest)) {
                return false;
            }
        }
        return holds(candidate, lowest, highest);
    }

    /// An add's own delta is always in its sum, so it narrows the range on the other side.
    private static boolean holds(Action.Add add, long lowest, long highest) {
        return lowest + Math.max(add.delta(), 0) >= add.min() && highest + Math.min(add.delta(), 0) <= add.max();
    }

    private static Action.Add add(Need holder) {
        return (Action.Add) holder.touch.action();
    }

    private static boolean overflows(long a, long b) {
        long sum = a + b;
        return ((a ^ sum) & (b ^ sum)) < 0;
    }
}
