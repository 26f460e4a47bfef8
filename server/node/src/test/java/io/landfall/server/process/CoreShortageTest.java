package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CoreShortageTest {
    @Test
    void itFollowsTheMachinesLoadWithinASecond() {
        assertThat(afterASecond(1, 0.5)).isLessThan(0.1);
        assertThat(afterASecond(0, 0.9)).isGreaterThan(0.9);
    }

    @Test
    void aLoadThatIsNotKnownCountsAsFull() {
        assertThat(afterASecond(1, -1)).isOne();
        assertThat(afterASecond(1, Double.NaN)).isOne();
    }

    private static double afterASecond(double before, double load) {
        double shortage = before;
        for (int period = 0; period < 4; period++) {
            shortage = CoreShortage.next(shortage, load);
        }
        return shortage;
    }
}
