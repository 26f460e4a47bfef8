package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeShareTest {
    @Test
    void theSharesOfNodesThatGetNoCallsAreNotSpentAtTheOthers() {
        assertThat(usable(10_000, 10_000, 10_000, 0, 0)).isEqualTo(300);
        assertThat(usable(10_000, 10_000, 10_000, 30, 30)).isEqualTo(301);
        assertThat(usable(30_000, 0, 0, 0, 0)).isEqualTo(100);
    }

    @Test
    void aFullNodeHoldsTheClientBackAsFarAsItsCallsNeedThatNode() {
        NodeShare sound = new NodeShare(100, 1_000);
        assertThat(NodeShare.usable(List.of(sound, sound, new NodeShare(10, 1_000))))
                .isEqualTo(75);
        assertThat(NodeShare.usable(List.of(sound, sound, new NodeShare(10, 10))))
                .isGreaterThanOrEqualTo(200);
    }

    @Test
    void aNodeThatHasJustDiedIsLeftOut() {
        assertThat(NodeShare.usable(List.of(new NodeShare(100, 1_000), new NodeShare(0, 1_000))))
                .isEqualTo(100);
    }

    @Test
    void aLowerRateDoesNotLowerTheSum() {
        assertThat(usable(3, 3, 3, 3, 3)).isEqualTo(500);
        assertThat(usable(0, 0, 0, 0, 0)).isEqualTo(500);
    }

    private static int usable(double... rates) {
        return NodeShare.usable(
                Arrays.stream(rates).mapToObj(rate -> new NodeShare(100, rate)).toList());
    }
}
