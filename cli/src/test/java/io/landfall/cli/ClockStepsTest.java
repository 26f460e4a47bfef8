package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// The span that is asked for is from second 1000 to second 2000.
class ClockStepsTest {
    private final ClockSteps steps = new ClockSteps(Instant.ofEpochSecond(1000), Instant.ofEpochSecond(2000));

    @Test
    void aStepBackAcrossItsStartIsNoticedAlsoAfterTheClockIsRightAgain() {
        assertThat(afterCuts(996, 997, 400, 1100)).get().asString().contains("went back", "--since");
    }

    @Test
    void soIsOneAcrossItsEnd() {
        assertThat(afterCuts(1500, 2500, 1502, 2100)).get().asString().contains("went back", "--until");
    }

    @Test
    void soIsAClockThatHasNotReachedIt() {
        assertThat(afterCuts(400)).get().asString().contains("has not reached --since");
    }

    @Test
    void stepsWithinItOrAfterItAndLateTransactionsRaiseNoDoubt() {
        steps.see(Instant.ofEpochSecond(1200), true);
        steps.see(Instant.ofEpochSecond(400), false);
        assertThat(afterCuts(1900, 1100, 2001, 1999, 3000, 2500)).isEmpty();
    }

    private Optional<String> afterCuts(long... seconds) {
        LongStream.of(seconds).limit(seconds.length - 1L).forEach(each -> steps.see(Instant.ofEpochSecond(each), true));
        return steps.doubt(Instant.ofEpochSecond(seconds[seconds.length - 1]));
    }
}
