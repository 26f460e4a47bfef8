package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// How long the operator wants outcomes and changes to be kept, at least.
///
/// @param setAtMillis a time that a majority of clocks had reached when the operator set the retention of outcomes
public record Retention(long outcomesMillis, long changesMillis, long setAtMillis) {
    public static final long FOR_EVER = 0;
    public static final Retention EVERYTHING = new Retention(FOR_EVER, FOR_EVER, 0);

    /// A retention is enforced in about this many steps.
    public static final int STEPS = 16;

    private static final long LONGEST_STEP_MILLIS = 60_000;

    /// How often a group logs the passing of time.
    public static long stepMillis(long keptMillis) {
        return Math.min(keptMillis / STEPS, LONGEST_STEP_MILLIS);
    }

    public boolean prunes() {
        return outcomesMillis != FOR_EVER || changesMillis != FOR_EVER;
    }

    public void write(Encoder out) {
        out.number(outcomesMillis).number(changesMillis).number(setAtMillis);
    }

    public static Retention read(Decoder in) {
        return new Retention(in.number(), in.number(), in.number());
    }
}
