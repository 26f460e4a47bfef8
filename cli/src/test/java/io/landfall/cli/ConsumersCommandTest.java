package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.landfall.api.Consumer;
import io.landfall.api.ConsumerPlace;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConsumersCommandTest {
    private static final Duration LONG = Duration.ofHours(1);
    private static final Consumer REFUNDS = Consumer.newBuilder()
            .setName("refunds")
            .setPlace(ConsumerPlace.getDefaultInstance())
            .build();
    private static final Consumer UNREAD = Consumer.newBuilder()
            .setName("landfall-consumers")
            .setProblem("no majority answered")
            .build();

    @Test
    void anOrderWaitsForTheCollectionThatHasThePlaces() {
        var lists = List.of(List.of(UNREAD), List.of(UNREAD), List.of(UNREAD, REFUNDS))
                .iterator();

        assertThat(ConsumersCommand.find("refunds", lists::next, LONG)).isEqualTo(REFUNDS);
    }

    @Test
    void aWholeListShowsAnAbsenceAtOnce() {
        var lists = List.of(List.of(REFUNDS)).iterator();

        assertThatIllegalStateException()
                .isThrownBy(() -> ConsumersCommand.find("typo", lists::next, LONG))
                .withMessageContaining("no consumer 'typo' is listed;");
    }

    @Test
    void oneThatIsNeverWholeIsNotTakenForAnAbsence() {
        assertThatIllegalStateException()
                .isThrownBy(() -> ConsumersCommand.find("refunds", () -> List.of(UNREAD), Duration.ZERO))
                .withMessageContaining("the list is not whole");
    }
}
