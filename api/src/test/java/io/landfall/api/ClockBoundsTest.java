package io.landfall.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockBoundsTest {
    private static final long NOON = 1_800_000_000_000_000L;
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1_000 * MILLI;

    private final ClockBounds bounds = ClockBounds.of(NOON, -MILLI, MILLI);

    @Test
    void aRightClockIsLeftAloneAndAWrongOneIsCorrected() {
        long right = NOON + 1_000_000;
        assertThat(bounds.correct(right, SECOND)).isEqualTo(right);
        assertThat(bounds.correct(1, SECOND)).isBetween(right - 2_000, right);
        assertThat(bounds.correct(2 * NOON, SECOND)).isBetween(right, right + 2_000);
    }

    @Test
    void aLateAnswerSpoilsNothing() {
        ClockBounds both = bounds.and(ClockBounds.of(NOON + 1_000_000, SECOND, 10 * SECOND), 10 * SECOND);
        assertThat(both.correct(1, 10 * SECOND)).isBetween(NOON + 9_990_000, NOON + 10_000_000);
    }

    @Test
    void aClockThatWasSetIsFollowed() {
        ClockBounds set = ClockBounds.of(NOON / 2, SECOND, SECOND + MILLI);
        assertThat(bounds.and(set, SECOND + MILLI)).isEqualTo(set);
    }
}
