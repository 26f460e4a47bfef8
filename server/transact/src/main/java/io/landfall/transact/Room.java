package io.landfall.transact;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/// The cluster's waiting room, in which a call waits until all its keys are free. It only advises, so nothing that
/// it says or loses bears on an outcome.
public interface Room {
    /// For a cluster that has none yet.
    Room NONE = new Room() {
        @Override
        public boolean exists() {
            return false;
        }

        @Override
        public void enter(Visit visit, Consumer<Verdict> answered) {
            answered.accept(Verdict.Away.GO_WITHOUT);
        }

        @Override
        public void tell(long caller, int visit, Progress progress) {}
    };

    /// Two checks, adds or puts of one key can go side by side.
    enum Use {
        CHECK,
        ADD,
        PUT,
        REWRITE
    }

    /// @param key empty for the whole collection
    record Want(String collection, String key, Use use) {}

    /// @param caller the same for all the runs of one call
    /// @param number higher each time that call comes back
    /// @param leaseMillis how long it may take from its pass to its next finish
    /// @param leftMillis it must be answered within this time
    record Visit(
            long caller,
            int number,
            long sinceMicros,
            boolean isRetry,
            List<Want> wants,
            int leaseMillis,
            int patienceMillis,
            int leftMillis) {}

    sealed interface Verdict {
        /// @param sinceMicros the age to run under
        /// @param awaited those of its keys that others wait for
        record Pass(long sinceMicros, Set<Want> awaited) implements Verdict {}

        record Saturated(Want key, long lineMillis) implements Verdict {}

        /// The time is over. The call keeps its place if it comes back.
        ///
        /// @param waitedMillis by all copies of this visit
        record NotYet(long waitedMillis) implements Verdict {}

        enum Away implements Verdict {
            /// Run the function again. The call keeps its place if it comes back.
            LOOK_AGAIN,
            /// The room is silent or of no help, so from now on the call queues at its keys.
            GO_WITHOUT
        }
    }

    enum Progress {
        SUBMITTED,
        COMMITTED,
        GAVE_UP,
        LEFT
    }

    /// Whether the cluster has one. It may be silent all the same.
    boolean exists();

    /// Whether another node may know that it has, and so turn a read away, though this one has yet to hear.
    default boolean mayExist() {
        return exists();
    }

    /// Whether a node may have submitted a run that was marked `contended`, as it did before the cluster had a room,
    /// while that run's caller is still resending it.
    ///
    /// @param resendMillis for how long the caller has said that it will, or 0
    default boolean isNew(long resendMillis) {
        return false;
    }

    /// Whether this node has lately heard of any key that others wait for. Another node may know of other keys.
    default boolean hasLines() {
        return false;
    }

    /// The same for one collection.
    default boolean hasLineIn(String collection) {
        return false;
    }

    /// The same for one key.
    default boolean hasLineFor(String collection, String key) {
        return false;
    }

    /// Gives exactly one answer, on any thread.
    void enter(Visit visit, Consumer<Verdict> answered);

    /// Says how far the run with that visit's pass has come. It may be lost.
    void tell(long caller, int visit, Progress progress);
}
