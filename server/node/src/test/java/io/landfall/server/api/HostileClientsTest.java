package io.landfall.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.common.HttpMethod;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.landfall.api.Transaction;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Requests that no honest client sends, written straight to a socket.
class HostileClientsTest {
    /// Under the five minutes after which any idle connection is closed.
    private static final int LIMIT_MILLIS = 50_000;

    private static final String SUBMIT = "POST /v1/transactions HTTP/1.1\r\n";

    @Test
    void aPageFromAnotherOriginCannotDriveALocalCluster() throws IOException {
        try (ScriptedNode node = new ScriptedNode()) {
            String own = "127.0.0.1:" + node.port();
            for (String origin : List.of("http://evil.example", "null", "http://127.0.0.1:1", "https://" + own)) {
                assertThat(statusOf(node, SUBMIT, "Host: " + own, "Origin: " + origin, "Content-Type: text/plain"))
                        .as(origin)
                        .isEqualTo(403);
            }
            String get = "GET /v1/transactions/a HTTP/1.1\r\n";
            assertThat(statusOf(node, get, "Host: " + own, "Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: image"))
                    .isEqualTo(403);
            assertThat(node.calls).isEmpty();

            assertThat(statusOf(node, SUBMIT, "Host: " + own, "Origin: http://" + own, "Sec-Fetch-Site: same-origin"))
                    .as("its own page")
                    .isEqualTo(200);
            assertThat(statusOf(node, get, "Host: " + own, "Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"))
                    .as("a link")
                    .isEqualTo(200);
        }
    }

    @Test
    void itsOwnPageWorksThroughAProxyAndNoOtherDoes() throws IOException {
        try (ScriptedNode node = new ScriptedNode()) {
            for (String host : List.of("Host: localhost", "Host: 127.0.0.1:" + node.port())) {
                String origin = "Origin: https://localhost:8443";
                assertThat(statusOf(node, SUBMIT, host, origin, "Sec-Fetch-Site: same-origin"))
                        .isEqualTo(200);
                assertThat(statusOf(node, SUBMIT, host, origin, "Sec-Fetch-Site: same-site"))
                        .isEqualTo(403);
            }
            assertThat(statusOf(node, SUBMIT, "Host: evil.example", "Sec-Fetch-Site: same-origin"))
                    .isEqualTo(403);
        }
    }

    @Test
    void aPageWhoseNameWasReboundToTheNodeGetsNothing() throws IOException {
        try (ScriptedNode node = new ScriptedNode()) {
            for (String name : List.of("evil.example", "127.0.0.1.evil.example", "localhost.evil.example")) {
                String host = name + ":" + node.port();
                assertThat(statusOf(node, SUBMIT, "Host: " + host, "Origin: http://" + host))
                        .isEqualTo(403);
                assertThat(statusOf(node, "GET /v1/status HTTP/1.1\r\n", "Host: " + host))
                        .isEqualTo(403);
            }
            assertThat(node.calls).isEmpty();
            assertThat(statusOf(node, "GET /healthz HTTP/1.1\r\n", "Accept: */*"))
                    .as("with no Host")
                    .isEqualTo(200);
            for (String name : List.of("localhost", "[::1]", "Node.Example")) {
                assertThat(statusOf(node, SUBMIT, "Host: " + name + ":" + node.port()))
                        .isEqualTo(200);
            }
        }
    }

    @Test
    void anOversizedRequestIsRefusedAndAStrangersIsNotEvenRead(@TempDir Path temp) throws Exception {
        try (SecuredNode secured = new SecuredNode(temp, Duration.ofMinutes(1))) {
            String admin = secured.bearer("", "admin");
            String huge = "x".repeat(ApiServer.MOST_REQUEST_BYTES + 1);
            assertThat(secured.http("https", HttpMethod.POST, "/v1/transactions", admin, huge)
                            .body())
                    .contains("too large");
            assertThat(secured.grpc(
                                    "https",
                                    "/landfall.v1.Landfall/Submit",
                                    admin,
                                    Transaction.newBuilder().setId(huge).build())
                            .code())
                    .isEqualTo(Status.Code.INVALID_ARGUMENT);
            HealthCheckRequest padded = HealthCheckRequest.newBuilder()
                    .setService("x".repeat(5_000))
                    .build();
            assertThat(secured.grpc("https", "/grpc.health.v1.Health/Check", "", padded)
                            .code())
                    .isEqualTo(Status.Code.INVALID_ARGUMENT);
            String head = SUBMIT + "Host: localhost\r\n";
            try (Socket stranger = tls(secured, head + "Content-Length: 4000000\r\n\r\n");
                    Socket endless =
                            tls(secured, head + "Authorization: " + admin + "\r\nContent-Length: 9000000000\r\n\r\n");
                    Socket wordy = tls(secured, head + "Authorization: Bearer " + "x".repeat(20_000) + "\r\n\r\n")) {
                assertThat(statusOf(stranger)).isEqualTo(401);
                assertThat(statusOf(endless)).isEqualTo(400);
                assertThat(statusOf(wordy)).isEqualTo(431);
            }
            String grpc = "POST /landfall.v1.Landfall/Submit HTTP/1.1\r\nContent-Type: application/grpc\r\n";
            try (Socket stranger = tls(secured, grpc + "Content-Length: 4000000\r\n\r\n")) {
                assertThat(new BufferedReader(new InputStreamReader(stranger.getInputStream(), UTF_8))
                                .lines()
                                .takeWhile(line -> !line.isEmpty()))
                        .contains("grpc-status: 16");
            }
            assertThat(secured.node.calls).isEmpty();
        }
    }

    /// An orderly close of HTTP/2 would wait for that answer for ever.
    @Test
    void aStrangerWhoGivesAnAnswerNoWindowIsClosedAllTheSame(@TempDir Path temp) throws Exception {
        try (SecuredNode secured = new SecuredNode(temp, Duration.ofSeconds(2));
                Socket stranger = plain(secured.node, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")) {
            String noWindow = "000006040000000000" + "000400000000";
            String badPath = "000005010500000001" + "8286040178";
            stranger.getOutputStream().write(HexFormat.of().parseHex(noWindow + badPath));
            // Sooner than an unanswered keep-alive ping would end it.
            stranger.setSoTimeout(20_000);
            assertThat(stranger.getInputStream().readAllBytes()).isNotEmpty();
        }
    }

    @Test
    void slowAndSilentConnectionsAreClosedWhileOthersAreServed(@TempDir Path temp) throws Exception {
        try (SecuredNode secured = new SecuredNode(temp, Duration.ofSeconds(2))) {
            String admin = secured.bearer("", "admin");
            String head = "GET /v1/status HTTP/1.1\r\nHost: localhost\r\n";
            List<Socket> strangers = new ArrayList<>();
            for (int i = 0; i < 200; i++) {
                strangers.add(plain(secured.node, i % 2 == 0 ? "" : "\u0016\u0003\u0001"));
            }
            Socket honest = tls(secured, head + "Authorization: " + admin + "\r\n\r\n");
            assertThat(statusOf(honest)).isEqualTo(200);
            strangers.add(tls(secured, head));
            strangers.add(tls(secured, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"));
            strangers.add(tls(secured, head + "\r\n"));
            Socket slowBody = tls(
                    secured, SUBMIT + "Host: localhost\r\nAuthorization: " + admin + "\r\nContent-Length: 9\r\n\r\n{");

            for (Socket stranger : strangers) {
                awaitClosed(stranger);
            }
            assertThat(statusOf(slowBody)).isIn(408, 503);
            assertThat(secured.node.calls).isEmpty();

            honest.getOutputStream()
                    .write((head + "Connection: close\r\nAuthorization: " + admin + "\r\n\r\n").getBytes(UTF_8));
            assertThat(new String(honest.getInputStream().readAllBytes(), UTF_8))
                    .contains("HTTP/1.1 200");
        }
    }

    private static void awaitClosed(Socket socket) throws SocketTimeoutException {
        try (socket) {
            socket.getInputStream().readAllBytes();
        } catch (SocketTimeoutException stillOpen) {
            throw stillOpen;
        } catch (IOException _) {
            // Reset, which is closed too.
        }
    }

    private static int statusOf(ScriptedNode node, String requestLine, String... headers) throws IOException {
        try (Socket socket =
                plain(node, requestLine + String.join("\r\n", headers) + "\r\nContent-Length: 0\r\n\r\n")) {
            return statusOf(socket);
        }
    }

    private static int statusOf(Socket socket) throws IOException {
        return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
    }

    private static Socket plain(ScriptedNode node, String text) throws IOException {
        return saying(new Socket(InetAddress.getLoopbackAddress(), node.port()), text);
    }

    private static Socket tls(SecuredNode secured, String text) throws IOException, GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(null, new TrustManager[] {secured.keys.trustInNodes()}, null);
        return saying(tls.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), secured.node.port()), text);
    }

    private static Socket saying(Socket socket, String text) throws IOException {
        socket.setSoTimeout(LIMIT_MILLIS);
        socket.getOutputStream().write(text.getBytes(UTF_8));
        return socket;
    }
}
