package io.landfall.server.metrics;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.landfall.core.wire.Bytes;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Test;

class SpansTest {
    private static final String PARENT = "00-7bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

    @Test
    void aFlushSendsWhatWaitsForItsBatch() throws IOException {
        StringBuffer received = new StringBuffer();
        HttpServer collector = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        collector.createContext("/", exchange -> {
            received.append(new String(exchange.getRequestBody().readAllBytes(), ISO_8859_1));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        collector.start();
        try {
            URI at = URI.create("http://127.0.0.1:" + collector.getAddress().getPort());
            Spans spans = new Spans("shop/node-1", at, String::valueOf, () -> true);
            spans.endCall(requireNonNull(spans.startCall("submit", PARENT)), Bytes.of("the-last-one"), 1, "");

            spans.flush().join();

            assertThat(received).contains("the-last-one");
        } finally {
            collector.stop(0);
        }
    }

    @Test
    void aTracestateIsPassedOnOnlyIfPeersReadItAndItIsSound() {
        assertThat(passedOn(PARENT + " a=1, b=2", true)).isEqualTo(PARENT + " a=1,b=2");
        assertThat(passedOn(PARENT + " a=1", false)).isEqualTo(PARENT);
        assertThat(passedOn(PARENT + " nonsense", true)).isEqualTo(PARENT);
        String tooLong = "a=%s,b=%<s,c=%<s".formatted("x".repeat(200));
        assertThat(passedOn(PARENT + " " + tooLong, true)).isEqualTo(PARENT);
    }

    private static String passedOn(String given, boolean peersReadState) {
        Spans spans = new Spans("", null, String::valueOf, () -> peersReadState);
        return spans.contextOf(requireNonNull(spans.startCall("submit", given))).toString();
    }
}
