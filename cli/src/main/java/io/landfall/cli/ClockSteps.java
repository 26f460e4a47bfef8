package io.landfall.cli;

import static java.util.Objects.requireNonNull;

import io.landfall.api.StepsBack;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Notices when the cluster's time goes back across an end of the span that a user asked for. Transactions of that span
/// may then be dated outside it, and others inside.
///
/// A step may be too brief for any cut to show it. So each transaction must also have landed on that side of each end
/// on which it is dated. One that was only slow cannot be told from one that was misdated.
final class ClockSteps {
    static final Duration CLOCKS_DIFFER_BY = Duration.ofMillis(StepsBack.CLOCKS_DIFFER_BY_MILLIS);

    /// A transaction's time may be this far from that of a cut beside it, without a doubt.
    private static final Duration USUAL_DISTANCE = CLOCKS_DIFFER_BY.multipliedBy(2);

    private final Instant since;
    private final @Nullable Instant until;
    private Instant latest = Instant.EPOCH;
    private Instant lastCut;
    private @Nullable String doubt;

    /// Those that are dated after the span, and that no cut has shown to have landed after it.
    private final Map<String, Instant> unplaced = new LinkedHashMap<>();

    ClockSteps(Instant since, @Nullable Instant until) {
        this.since = since;
        this.until = until;
        lastCut = since.minus(CLOCKS_DIFFER_BY);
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
        lastCut = isOfACut ? time : lastCut;
    }

    /// Call in the stream's order, for each transaction that is wanted if its time is in the span.
    void landed(String id, Instant time) {
        requireAfter(lastCut, id, time);
        if (until != null
                && until.isAfter(since)
                && lastCut.isBefore(until)
                && time.isAfter(until.plus(USUAL_DISTANCE))) {
            unplaced.put(id, time);
        }
    }

    /// A stream skips cuts, so one that begins at `--until` must tell which of those around it landed later.
    void landedAfterUntil(String id, Instant time) {
        unplaced.remove(id);
        requireAfter(requireNonNull(until), id, time);
    }

    private void requireAfter(Instant cut, String id, Instant time) {
        if (doubt == null && time.plus(USUAL_DISTANCE).isBefore(cut)) {
            String late = Words.printable(id) + " is dated " + time + ", and landed after " + cut
                    + ". It was slow, or the cluster's clock was behind. ";
            if (time.isBefore(since)) {
                doubt = late + "Give a --since before both";
            } else if (until != null && time.isBefore(until) && !cut.isBefore(until)) {
                doubt = late + "Give a later --until";
            }
        }
    }

    private boolean crosses(Instant end, Instant time) {
        return time.isBefore(end) && latest.plus(CLOCKS_DIFFER_BY).isAfter(end);
    }

    private String wentBack(Instant time) {
        return "the cluster's clock went back from " + latest + " to " + time
                + ", so the times do not tell which you mean. ";
    }

    /// @param now the time of the cut at which the stream was left
    Optional<String> doubt(Instant now) {
        see(now, true);
        return doubt == null && now.plus(CLOCKS_DIFFER_BY).isBefore(since)
                ? Optional.of("the cluster's clock shows " + now + ", and has not reached --since")
                : doubt();
    }

    Optional<String> doubt() {
        return Optional.ofNullable(doubt)
                .or(() -> unplaced.entrySet().stream()
                        .map(
                                early -> Words.printable(early.getKey()) + " is dated " + early.getValue()
                                        + ", and landed before --until, so the cluster's clock was ahead. Give an --until after both")
                        .findFirst());
    }
}
