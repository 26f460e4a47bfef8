package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.MemoryBudget.Use;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/// Only Linux has more than one loopback address.
@EnabledOnOs(OS.LINUX)
class CollidingTenantsTest {
    private static final String GREEDY = "127.0.0.2";

    @Test
    void oneThatHasUsedItsShareDoesNotShutOutAnotherWithTheSameHash() throws IOException {
        String modest = IntStream.range(256, 1 << 16)
                .mapToObj(i -> "127.0." + (i >> 8) + "." + (i & 255))
                .filter(address -> ClientIds.of(address, 0) == ClientIds.of(GREEDY, 0))
                .findFirst()
                .orElseThrow();
        try (ScriptedNode node = new ScriptedNode();
                Socket held = connect(node, GREEDY)) {
            assertThat(isServed(held)).isTrue();
            node.budget.add(ClientIds.of(GREEDY, 0), Use.CONNECTIONS, node.budget.capacityBytes() / 2);

            try (Socket another = connect(node, GREEDY);
                    Socket others = connect(node, modest)) {
                assertThat(isServed(another)).isFalse();
                assertThat(isServed(others)).isTrue();
            }
        }
    }

    private static Socket connect(ScriptedNode node, String from) throws IOException {
        return new Socket(InetAddress.getLoopbackAddress(), node.port(), InetAddress.ofLiteral(from), 0);
    }

    private static boolean isServed(Socket socket) {
        try {
            socket.getOutputStream().write("GET /v1/status HTTP/1.1\r\n\r\n".getBytes(US_ASCII));
            return new String(socket.getInputStream().readNBytes(12), US_ASCII).endsWith("200");
        } catch (IOException _) {
            return false;
        }
    }
}
