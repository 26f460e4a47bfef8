package io.landfall.cli;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Notices when the cluster's time goes back across an end of the span that a user asked for. Transactions of that span
/// may then be dated outside it, and others inside.
final class ClockSteps {
    static final Duration CLOCKS_DIFFER_BY = Duration.ofSeconds(5);

    private final Instant since;
    private final @Nullable Instant until;
    private Instant latest = Instant.EPOCH;
    private @Nullable String doubt;

    ClockSteps(Instant since, @Nullable Instant until) {
        this.since = since;
        this.until = until;
    }

    /// Call for each event of the stream, in order. A transaction may land long after its time, and a cut may not.
    void see(Instant time, boolean isOfACut) {
        if (doubt == null && isOfACut && time.plus(CLOCKS_DIFFER_BY).isBefore(latest)) {
            if (crosses(since, time)) {
                doubt = wentBack(time) + "Give a --since before both";
            } else if (until != null && crosses(until, time)) {
                doubt = wentBack(time) + "Give an --until after both";
            }
        }
        latest = time.isAfter(latest) ? time : latest;
    }

    private boolean crosses(Instant end, Instant time) {
        return time.isBefore(end) && latest.plus(CLOCKS_DIFFER_BY).isAfter(end);
    }

    private String wentBack(Instant time) {
        return "the cluster's clock went back from " + latest + " to " + time
                + ", so the transactions' times do not tell which you mean. ";
    }

    /// @param now the time of the cut at which the stream was left
    Optional<String> doubt(Instant now) {
        see(now, true);
        return doubt == null && now.plus(CLOCKS_DIFFER_BY).isBefore(since)
                ? Optional.of("the cluster's clock shows " + now + ", and has not reached --since")
                : Optional.ofNullable(doubt);
    }
}
