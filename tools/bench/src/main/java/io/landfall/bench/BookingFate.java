package io.landfall.bench;

/// How a booking ended, as the benchmark counts it.
enum BookingFate {
    COMMITTED,
    /// Sold out, or already there: a right answer.
    REFUSED,
    /// Its ID was used before, and it got the same answer again.
    REPEATED,
    /// No final answer within ten seconds.
    STARVED,
    /// Turned away because of overload, by a node or by the benchmark's own limit.
    SHED,
    PARTIAL,
    /// Rejected with an error, such as for being too large.
    FAILED;

    /// The others count as infinitely late.
    boolean isServed() {
        return this == COMMITTED || this == REFUSED || this == REPEATED;
    }
}
