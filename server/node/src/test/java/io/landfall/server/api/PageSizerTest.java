package io.landfall.server.api;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.PartialFeedRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class PageSizerTest {
    private static final int LARGE = 8 * PageSizer.AIMED_BYTES;

    private final PageSizer sizer = new PageSizer();
    private long nowNanos = -SECONDS.toNanos(100);

    @Test
    void aReaderGetsSmallPagesFromItsFirstSlowOneUntilItHasLongBeenQuick() {
        assertThat(afterPage(80, LARGE, 0)).isEqualTo(PageSizer.ANY);
        assertThat(afterPage(80, LARGE, 5)).isEqualTo(10);
        assertThat(afterPage(10, PageSizer.AIMED_BYTES, 0)).isEqualTo(10);
        assertThat(afterPage(0, 0, 0)).isEqualTo(10);

        nowNanos += SECONDS.toNanos(30);
        assertThat(afterPage(10, PageSizer.AIMED_BYTES, 0)).isEqualTo(PageSizer.ANY);
    }

    @Test
    void oneLargeEntryStillMakesAPageAndDoesNotKeepLaterOnesShort() {
        assertThat(afterPage(1, LARGE, 5)).isOne();
        assertThat(afterPage(1, PageSizer.AIMED_BYTES / 500, 0)).isEqualTo(500);
    }

    @Test
    void everyStreamsLimitIsLoweredAndNeverRaised() {
        for (Message plain : List.<Message>of(
                ChangesRequest.getDefaultInstance(),
                ClusterChangesRequest.getDefaultInstance(),
                PartialFeedRequest.getDefaultInstance())) {
            var limit = plain.getDescriptorForType().findFieldByName("limit");
            StreamPosition limited =
                    StreamPosition.of(plain.toBuilder().setField(limit, 20).build());

            assertThat(StreamPosition.of(plain).request(7).getField(limit)).isEqualTo(7);
            assertThat(StreamPosition.of(plain).request(5_000).getField(limit)).isEqualTo(0);
            assertThat(limited.request(7).getField(limit)).isEqualTo(7);
            assertThat(limited.request(50).getField(limit)).isEqualTo(20);
        }
    }

    private int afterPage(int entries, int bytes, int seconds) {
        long sentNanos = nowNanos;
        nowNanos += SECONDS.toNanos(seconds);
        sizer.taken(entries, bytes, sentNanos, nowNanos);
        return sizer.mostEntries();
    }
}
