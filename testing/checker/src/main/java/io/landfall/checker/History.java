package io.landfall.checker;

import java.util.ArrayList;
import java.util.List;

/// Everything that clients sent to some collections, from their creation on, and everything that they got back.
///
/// The final state is part of it: the operations of a [Census], which start at or after `healedNanos`.
public record History(Conditions conditions, List<Operation> operations, List<Note> notes, long healedNanos) {
    public static final long NEVER = Long.MAX_VALUE;

    /// A fault or a repair. It is for whoever reads the history; no verdict depends on it.
    public record Note(long nanos, String text) {}

    public static Builder builder(Conditions conditions) {
        return new Builder(conditions);
    }

    /// Takes operations in any order, from any thread.
    public static final class Builder {
        private final Conditions conditions;
        private final List<Operation> operations = new ArrayList<>();
        private final List<Note> notes = new ArrayList<>();
        private long healedNanos = NEVER;

        private Builder(Conditions conditions) {
            this.conditions = conditions;
        }

        /// Every call must be added, also one that was never answered.
        public synchronized void add(Operation operation) {
            operations.add(operation);
        }

        public synchronized void note(long nanos, String text) {
            notes.add(new Note(nanos, text));
        }

        /// All faults have ended, and no more transactions will be submitted.
        public synchronized void healed(long nanos) {
            healedNanos = nanos;
        }

        /// The history so far. The builder stays usable.
        public synchronized History build() {
            return new History(conditions, List.copyOf(operations), List.copyOf(notes), healedNanos);
        }
    }
}
