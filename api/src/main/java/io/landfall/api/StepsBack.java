package io.landfall.api;

import java.time.Instant;
import java.util.Optional;

/**
 * Each node notes among its admin calls when the cluster's clock goes back. The calls alone would not show that, since
 * they may be hours apart.
 */
public final class StepsBack {
    /** The clocks that date calls, outcomes and cuts may differ by this much, so a shorter step is not noticed. */
    public static final long CLOCKS_DIFFER_BY_MILLIS = 5_000;

    private static final String METHOD = "ClockWentBack";

    private StepsBack() {}

    /** The note's own time is that after the step. */
    public static AdminCall.Builder from(long millis) {
        return AdminCall.newBuilder()
                .setMethod(METHOD)
                .setRequest(Instant.ofEpochMilli(millis).toString())
                .setResult("done");
    }

    /** Empty unless it is such a note. */
    public static Optional<Instant> timeBefore(AdminCall call) {
        return call.getMethod().equals(METHOD) ? Optional.of(Instant.parse(call.getRequest())) : Optional.empty();
    }
}
