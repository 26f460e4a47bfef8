package io.landfall.server.calls;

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

/// Finds the last cut that was taken by some time, by halving the first shard's feed. A cut's time is only a label,
/// so if a clock was set back it finds one such cut of several.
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
                        halve(first.reached(), first.end());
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

    /// @param early the position of a cut that is early enough
    /// @param end no cut after this position is
    private void halve(long early, long end) {
        if (early >= end) {
            asks.then(() -> found.accept(early));
            return;
        }
        long middle = early + (end - early) / 2;
        nextCut(middle, next -> {
            if (ClusterPage.cutIn(next) instanceof Cut cut && cut.millis() <= millis) {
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
