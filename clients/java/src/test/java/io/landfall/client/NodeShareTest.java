package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class NodeShareTest {
    @Test
    void theSharesOfNodesThatGetNoCallsAreNotSpentAtTheOthers() {
        assertThat(usable(9_000, 10_000, 11_000, 0, 0)).isEqualTo(300);
        assertThat(usable(9_000, 10_000, 11_000, 30, 30)).isEqualTo(302);
        assertThat(usable(30_000, 0, 0, 0, 0)).isEqualTo(100);
    }

    @Test
    void unevenTrafficHasAllTheShares() {
        assertThat(usable(12_000, 6_000, 4_000, 4_000, 4_000)).isEqualTo(500);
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
