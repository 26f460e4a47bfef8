package io.landfall.api;

/**
 * What is known of another machine's wall clock, on this machine's monotonic one. A reading was taken between the
 * question and its answer, so it bounds that clock from both sides, however late the answer was. The bounds part as
 * the two clocks may drift.
 *
 * @param least the least that the other clock can have shown when the monotonic one showed 0, in microseconds
 * @param most the most
 */
public record ClockBounds(long least, long most) {
    /** 200 parts in a million, which is twice what a poor crystal drifts. */
    private static final long NANOS_PER_MICRO_OF_DRIFT = 5_000_000;

    public static ClockBounds of(long wallMicros, long askedNanos, long answeredNanos) {
        return new ClockBounds(wallMicros - slowMicros(answeredNanos), wallMicros - fastMicros(askedNanos));
    }

    /** Both readings together; or only the newer, if they disagree because the clock has been set. */
    public ClockBounds and(ClockBounds newer, long nowNanos) {
        ClockBounds both = new ClockBounds(Math.max(least, newer.least), Math.min(most, newer.most));
        return both.earliest(nowNanos) <= both.latest(nowNanos) ? both : newer;
    }

    /** The nearest time that the other clock may show now. So a clock that is right is left exactly as it is. */
    public long correct(long ownMicros, long nowNanos) {
        return Math.max(earliest(nowNanos), Math.min(latest(nowNanos), ownMicros));
    }

    public long earliest(long nowNanos) {
        return least + slowMicros(nowNanos);
    }

    public long latest(long nowNanos) {
        return most + fastMicros(nowNanos);
    }

    private static long slowMicros(long nanos) {
        return nanos / 1_000 - nanos / NANOS_PER_MICRO_OF_DRIFT;
    }

    private static long fastMicros(long nanos) {
        return nanos / 1_000 + nanos / NANOS_PER_MICRO_OF_DRIFT;
    }
}
