package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class LingerTest {
    private final Linger linger = new Linger(null);

    @Test
    void itIsAQuarterOfTheMeanTripAndAMillisecondAtMost() {
        assertThat(microsAfter(1_000, 3_000)).isEqualTo(500);
        assertThat(microsAfter(80_000)).isEqualTo(1_000);
    }

    @Test
    void aNodeNearByOrAnIdleLinkHasNone() {
        assertThat(microsAfter(300)).isZero();
        assertThat(microsAfter(3_000)).isPositive();
        assertThat(microsAfter()).isZero();
    }

    @Test
    void theBudgetsGapLengthensItUnlessCallsComeOneAtATime() {
        linger.sent(5_000_000, 2);
        assertThat(microsAfter(2_000)).isEqualTo(5_000);
        linger.sent(5_000_000, 1);
        assertThat(microsAfter(2_000)).isEqualTo(500);
    }

    @Test
    void theApplicationsChoiceStands() {
        Linger fixed = new Linger(Duration.ofMillis(20));
        fixed.observe(1_000_000);
        fixed.review();
        assertThat(fixed.nanos()).isEqualTo(20_000_000);
    }

    private long microsAfter(long... tripsMicros) {
        for (long micros : tripsMicros) {
            linger.observe(1_000 * micros);
        }
        linger.review();
        return linger.nanos() / 1_000;
    }
}
