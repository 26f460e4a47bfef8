package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import org.junit.jupiter.api.Test;

class HandingOverTest {
    private final Trio trio = new Trio();

    /// Its BEGIN would be held back, and its staged parts would have the successor call it lost.
    @Test
    void aSubmitThatHasReachedTheCoordinatorIsNotBegunUntilTheHandoverIsGivenUp() {
        trio.shard.handsOver = true;
        trio.submit("booking", put(Bytes.of("lane"), 1), null);
        trio.pass(500);
        assertThat(trio.lastTold()).isNull();

        trio.shard.handsOver = false;
        trio.pass(500);
        assertThat(requireNonNull(trio.lastTold()).kind()).isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }
}
