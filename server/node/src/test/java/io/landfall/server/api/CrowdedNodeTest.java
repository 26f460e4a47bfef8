package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.budget.MemoryBudget;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Only Linux has more than one loopback address.
@EnabledOnOs(OS.LINUX)
class CrowdedNodeTest {
    private static final String CALL = "/v1/transactions/a";
    private static final String PROBER = "127.0.0.1";
    private static final Pattern LENGTH = Pattern.compile("(?i)content-length: (\\d+)");

    /// Full with a few hundred connections.
    private final MemoryBudget budget = new MemoryBudget(12 << 20);

    private final List<Socket> sockets = new ArrayList<>();
    private SocketFactory factory = SocketFactory.getDefault();
    private String authorization = "";
    private int port;

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @ParameterizedTest(name = "secured: {0}, from the probes' own address: {1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aCrowdShutsOutNoProbeAndKeepsItsConnections(boolean isSecured, boolean sharesAddress, @TempDir Path folder)
            throws Exception {
        Duration patience = Duration.ofMinutes(10);
        try (SecuredNode secured = new SecuredNode(folder, patience);
                ApiServer server = ApiServer.start(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        new ApiSettings(isSecured ? secured.own : null, List.of(), patience),
                        2,
                        budget,
                        secured.node)) {
            port = server.port();
            if (isSecured) {
                SSLContext tls = SSLContext.getInstance("TLS");
                tls.init(null, new TrustManager[] {secured.keys.trustInNodes()}, null);
                factory = tls.getSocketFactory();
                authorization = "Authorization: " + secured.bearer("", "admin") + "\r\n";
            }
            List<Socket> crowd = new ArrayList<>();
            for (int n = 0; crowd.size() == n; n++) {
                Socket next = connect(sharesAddress ? PROBER : "127.1." + n / 200 + "." + (1 + n % 200));
                if (isServed(next, CALL)) {
                    crowd.add(next);
                }
            }
            assertThat(crowd).hasSizeGreaterThan(20);
            // More than there are spare places, and none of them ever says a word.
            for (int n = 0; n < 60; n++) {
                connect(PROBER);
            }

            for (String probe : List.of("/livez", "/healthz", "/metrics", "/v1/status")) {
                assertThat(soon(() -> isServed(connect(PROBER), probe)))
                        .as(probe)
                        .isTrue();
            }
            assertThat(crowd).allMatch(kept -> isServed(kept, "/livez"));

            closeSockets();
            assertThat(soon(() -> budget.requestBytes() == 0))
                    .as("all is given back")
                    .isTrue();
            assertThat(soon(() -> isServed(connect(PROBER), CALL)))
                    .as("clients get in again")
                    .isTrue();
        }
    }

    private Socket connect(String from) throws IOException {
        Socket socket = factory.createSocket(InetAddress.getLoopbackAddress(), port, InetAddress.ofLiteral(from), 0);
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.setTcpNoDelay(true);
        return socket;
    }

    /// Reads the whole answer, so that the connection can be used again.
    private boolean isServed(Socket socket, String path) {
        try {
            String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n" + authorization + "\r\n";
            socket.getOutputStream().write(request.getBytes(US_ASCII));
            InputStream answer = socket.getInputStream();
            StringBuilder head = new StringBuilder();
            while (head.indexOf("\r\n\r\n") < 0) {
                int next = answer.read();
                if (next < 0) {
                    return false;
                }
                head.append((char) next);
            }
            Matcher length = LENGTH.matcher(head);
            answer.skipNBytes(length.find() ? Long.parseLong(length.group(1)) : 0);
            return head.indexOf("HTTP/1.1 200") == 0;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean soon(Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - startNanos > SECONDS.toNanos(30)) {
                return false;
            }
            Thread.sleep(200);
        }
        return true;
    }
}
