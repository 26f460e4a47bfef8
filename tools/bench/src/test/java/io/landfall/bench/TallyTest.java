package io.landfall.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.bench.traffic.Line.Booking;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TallyTest {
    private static final Booking BOOKING = new Booking(0, "b", List.of(), false);

    @ParameterizedTest
    @EnumSource(names = {"STARVED", "SHED", "PARTIAL", "FAILED"})
    void aBookingThatWasNotServedIsInfinitelyLate(BookingFate fate) {
        Tally tally = new Tally(0, false);
        for (int i = 0; i < 100; i++) {
            tally.booking(BOOKING, i < 2 ? fate : BookingFate.COMMITTED, 1, tally.now(), 0);
        }
        assertThat(tally.all.summary().p50Ms()).isLessThan(Waits.INFINITE_MS);
        assertThat(tally.all.summary().p99Ms()).isEqualTo(Waits.INFINITE_MS);
    }

    @Test
    void eachSixthOfARunAfterItsWarmUpHasItsOwnP99() {
        Tally tally = new Tally(3, true);
        for (int second = 0; second < 15; second++) {
            BookingFate fate = second == 2 || second == 13 ? BookingFate.STARVED : BookingFate.COMMITTED;
            tally.booking(BOOKING, fate, 1, second * 1_000_000_000L, 0);
        }
        assertThat(tally.p99MsBySixth())
                .map(p99 -> p99 == Waits.INFINITE_MS)
                .containsExactly(false, false, false, false, false, true);
    }

    @Test
    void theWarmUpIsCountedButNotTimed() {
        Tally tally = new Tally(5, false);
        tally.booking(BOOKING, BookingFate.STARVED, 1, 4_000_000_000L, 0);
        tally.booking(BOOKING, BookingFate.COMMITTED, 1, 6_000_000_000L, 0);
        assertThat(tally.ended()).isEqualTo(2);
        assertThat(tally.all.summary().maxMs()).isLessThan(Waits.INFINITE_MS);
    }
}
