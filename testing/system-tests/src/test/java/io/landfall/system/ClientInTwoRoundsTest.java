package io.landfall.system;

import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Outcome;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@TwoRounds
class ClientInTwoRoundsTest extends ClientTest {
    /// A leader may move at any time, which costs a call or two. Chance would have four calls in five forwarded.
    @Test
    void callsGoStraightToTheirLeadersOnceThoseAreKnown() {
        Runnable book = () -> IntStream.range(0, 100)
                .forEach(_ -> assertThat(landfall.transact(
                                unique("direct"), tx -> tx.put(first, "n", tx.readInt(first, "n") + 1)))
                        .isInstanceOf(Outcome.Committed.class));
        cluster.awaitEvenLeaders();
        book.run();
        long before = cluster.counter("forwarded");
        book.run();
        long forwarded = cluster.counter("forwarded") - before;

        assertThat(before).isPositive();
        assertThat(forwarded).isLessThan(30);
    }
}
