package io.landfall.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.bench.traffic.Line;
import io.landfall.bench.verify.Witness;
import io.landfall.client.Landfall;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DriverTest {
    @Test
    void readsKeepToTheLimitThatShedsBookings() throws IOException {
        try (var silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Landfall client = Landfall.connect("127.0.0.1:" + silent.getLocalPort())) {
            Driver driver = new Driver(List.of(client.async()), Witness.NONE, new Tally(0, false), 3, null);
            for (int i = 0; i < 10; i++) {
                driver.read(new Line.Get(0, Map.of("c", List.of("k"))), 0);
            }
            assertThat(driver.inFlight()).isBetween(1, 3);
        }
    }
}
