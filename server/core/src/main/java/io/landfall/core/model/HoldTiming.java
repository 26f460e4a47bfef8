package io.landfall.core.model;

import static java.util.concurrent.TimeUnit.SECONDS;

/// The timing that a coordinator and a collection share, so that a COMMIT has its transaction's whole hold to arrive.
///
/// A collection starts its clock when it stages or renews a part, but COMMIT is sent later, once the other parts have
/// answered. So the coordinator may send COMMIT only within a *window* after it asked, and must renew the part after
/// that. The collection protects the part for that window, the hold, and the time until a lost COMMIT is repeated.
public final class HoldTiming {
    /// An ordinary transaction is staged well within this, and so needs no renewal.
    private static final long LONGEST_FIRST_WINDOW_NANOS = SECONDS.toNanos(1);

    /// The shortest window that is ever doubled then lasts for six days.
    public static final int MOST_DOUBLINGS = 20;

    private HoldTiming() {}

    /// How long after asking a part the coordinator may send COMMIT on the strength of its answer. The window after a
    /// renewal is wider, and doubles whenever a renewal has taken longer than that. Otherwise a transaction on a
    /// slow cluster would be renewed for ever.
    ///
    /// @param renewed whether the question was INQUIRE or RESTAGE, and not PEND
    public static long commitWindowNanos(long holdNanos, boolean renewed, int doublings) {
        return renewed ? (holdNanos / 2) << doublings : Math.min(holdNanos / 2, LONGEST_FIRST_WINDOW_NANOS);
    }

    /// How long a staged part is safe from rivals. At the default hold of 10 s it is 11.5 s, or 15.5 s once renewed.
    public static long protectionNanos(long holdNanos, boolean renewed, int doublings) {
        long repeatNanos = commitWindowNanos(holdNanos, false, 0) / 2;
        return commitWindowNanos(holdNanos, renewed, doublings) + holdNanos + repeatNanos;
    }
}
