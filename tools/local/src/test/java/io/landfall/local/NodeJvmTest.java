package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
    @Test
    void theOtherSizesFollowAHeapThatIsGiven() {
        NodeJvm large = new NodeJvm(32, 128 << 10, 1);
        assertThat(large.flags(List.of("-Xmx1g"))).contains("-Xms512m", "-Xmn341m");
        assertThat(large.flags(List.of("-Xmx1g", "-Xmx256M"))).contains("-Xms128m", "-Xmn85m");
        assertThat(large.flags(List.of())).contains("-Xms4096m", "-Xmx8192m");
    }
}
