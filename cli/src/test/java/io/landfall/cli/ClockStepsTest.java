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

    @Test
    void aStepThatNoCutShowsIsNoticedByATransactionThatItDatedBeforeTheSpan() {
        steps.landed("job-2", Instant.ofEpochSecond(400));
        assertThat(afterCuts(1100, 2100)).get().asString().contains("job-2", "--since");
    }

    @Test
    void orByOneThatItDatedIntoTheSpan() {
        steps.landed("later", Instant.ofEpochSecond(1500));
        steps.landedAfterUntil("later", Instant.ofEpochSecond(1500));
        assertThat(afterCuts(2300)).get().asString().contains("later is dated", "--until");
    }

    @Test
    void orByOneThatItDatedAfterTheSpan() {
        steps.see(Instant.ofEpochSecond(1900), true);
        steps.landed("job-3", Instant.ofEpochSecond(2100));
        assertThat(afterCuts(2300, 2400)).get().asString().contains("job-3", "was ahead");
    }

    @Test
    void transactionsThatLandedWhereTheyAreDatedRaiseNoDoubt() {
        steps.landed("just before", Instant.ofEpochSecond(990));
        steps.see(Instant.ofEpochSecond(1900), true);
        steps.landed("slow", Instant.ofEpochSecond(1100));
        steps.landed("last", Instant.ofEpochSecond(1995));
        steps.landed("after", Instant.ofEpochSecond(2100));
        steps.see(Instant.ofEpochSecond(2300), true);
        steps.landed("long after", Instant.ofEpochSecond(2350));
        steps.landedAfterUntil("last", Instant.ofEpochSecond(1995));
        steps.landedAfterUntil("after", Instant.ofEpochSecond(2100));
        assertThat(afterCuts(2400)).isEmpty();
    }

    private Optional<String> afterCuts(long... seconds) {
        LongStream.of(seconds).limit(seconds.length - 1L).forEach(each -> steps.see(Instant.ofEpochSecond(each), true));
        return steps.doubt(Instant.ofEpochSecond(seconds[seconds.length - 1]));
    }
}
