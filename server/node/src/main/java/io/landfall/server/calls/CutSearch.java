package io.landfall.server.calls;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Cut;
import io.landfall.server.common.ApiException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/// Finds the cut before the first that is later than some time, in the first shard's feed. Clocks may go back, so it
/// first follows [Cut#orderedAfter] to the earliest stretch of cuts that passes that time, and halves only up to there.
final class CutSearch {
    private final FanOut asks;
    private final long millis;
    private final LongConsumer found;

    /// @param found is given the cut's position
    CutSearch(FanOut asks, long millis, LongConsumer found) {
        this.asks = asks;
        this.millis = millis;
        this.found = found;
    }

    /// Throws an [ApiException].
    static long millisOf(Timestamp since) {
        if (!Timestamps.isValid(since)) {
            throw ApiException.invalid("\"since\" is not a time between the years 1 and 9999");
        }
        return Timestamps.toMillis(since);
    }

    void start() {
        asks.ask(
                Cut.DRIVER,
                new ToGroup.CopyLog(0, 0),
                ToGateway.Records.class,
                start -> nextCut(start.reached(), first -> {
                    Cut oldest = ClusterPage.cutIn(first);
                    if (oldest != null && oldest.millis() <= millis) {
                        findEnd(first.reached(), first.end(), first.end());
                    } else {
                        asks.fail(new ApiException(
                                Status.Code.OUT_OF_RANGE,
                                "the feed does not reach back to " + Instant.ofEpochMilli(millis)
                                        + (oldest == null
                                                ? ", and has no cut yet"
                                                : "; its oldest cut is from "
                                                        + Instant.ofEpochMilli(oldest.millis()))));
                    }
                }));
    }

    /// @param last the position of the last cut of a stretch whose times are in order
    /// @param end that of the earliest stretch so far that passes the time, or else of the newest
    private void findEnd(long oldest, long last, long end) {
        if (last <= oldest) {
            halve(oldest, end);
            return;
        }
        nextCut(last - 1, page -> {
            Cut cut = requireNonNull(ClusterPage.cutIn(page));
            findEnd(oldest, cut.orderedAfter(), cut.millis() > millis ? last : end);
        });
    }

    /// @param early the position of a cut that is early enough, as are all before it
    /// @param end the cut that is sought is not after this position
    private void halve(long early, long end) {
        if (early >= end) {
            asks.then(() -> found.accept(early));
            return;
        }
        long middle = early + (end - early) / 2;
        nextCut(middle, next -> {
            if (ClusterPage.cutIn(next) instanceof Cut cut && cut.millis() <= millis && next.reached() <= end) {
                halve(next.reached(), end);
            } else {
                halve(early, middle);
            }
        });
    }

    private void nextCut(long after, Consumer<ToGateway.Records> next) {
        asks.ask(Cut.DRIVER, new ToLedger.NextCut(after, 0, 0), ToGateway.Records.class, next);
    }
}
