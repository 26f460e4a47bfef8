package io.landfall.bench.hops;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Hop;
import io.landfall.api.Hop.Place;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CriticalPathTest {
    private static final Tracer.Traced BOOKING = new Tracer.Traced("traced-1", "traced-1", 0, 0, 0, 10, 100);
    private static final List<Hop> FUSED = List.of(
            hop(Place.SUBMIT_ARRIVED, 20),
            hop(Place.SUBMIT_STARTED, 21),
            hop(Place.SUBMIT_RECEIVED, 25),
            hop(Place.SUBMIT_ANSWERED, 90));

    @Test
    void aFusedBookingHasOneRound() {
        CriticalPath path = CriticalPath.of(BOOKING, List.of(), FUSED).orElseThrow();

        assertThat(path.nanos(Leg.FUSED)).isEqualTo(65);
        assertThat(path.nanos(Leg.STAGING)).isZero();
        assertThat(path.nanos(Leg.ANSWER)).isEqualTo(10);
    }

    @Test
    void twoRoundsWhoseCollectionHasForgottenThemDoNotPassForOne() {
        List<Hop> hops = new ArrayList<>(FUSED);
        hops.add(hop(Place.PEND_SENT, 30));

        assertThat(CriticalPath.of(BOOKING, List.of(), hops)).isEmpty();
    }

    private static Hop hop(Place place, long nanos) {
        return Hop.newBuilder().setPlace(place).setNanos(nanos).build();
    }
}
