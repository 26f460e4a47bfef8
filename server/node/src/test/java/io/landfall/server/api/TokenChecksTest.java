package io.landfall.server.api;

import static io.grpc.Status.Code.OK;
import static io.grpc.Status.Code.UNAUTHENTICATED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.linecorp.armeria.common.HttpMethod;
import io.landfall.security.Authority;
import io.landfall.security.Grant;
import io.landfall.security.IdScope;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// When a node checks a token, and by which clock.
@SuppressWarnings("NullAway.Init")
class TokenChecksTest {
    @AutoClose
    private SecuredNode secured;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        secured = new SecuredNode(folder.resolve("ours"), Duration.ofMinutes(1));
    }

    @Test
    void aTokenEndsByTheClustersClocksThoughThisNodesIsBehind() throws Exception {
        var issued = secured.authority.issue("test", List.of(Grant.parse("admin")), IdScope.ANY, SecuredNode.DAY);
        secured.node.agreedMillis = issued.token().expires().toEpochMilli() - 1;
        assertThat(askWith(issued.secret()).code()).isEqualTo(OK);

        secured.node.agreedMillis = issued.token().expires().toEpochMilli();

        SecuredNode.Reply reply = askWith(issued.secret());
        assertThat(reply.code()).isEqualTo(UNAUTHENTICATED);
        assertThat(reply.body()).contains("expired");
    }

    @Test
    void aTokenThatIsInUseEndsWhenItsKeyIsRemoved(@TempDir Path folder) throws Exception {
        String secret = Files.readString(secured.authority.adminToken()).strip();
        assertThat(askWith(secret).code()).isEqualTo(OK);
        Path other = Authority.openOrCreate(folder.resolve("other"), SecuredNode.DAY)
                .certify(List.of("127.0.0.1"), SecuredNode.DAY);
        Files.write(secured.keyFiles.resolve("tokens.pub"), Files.readAllBytes(other.resolve("tokens.pub")));

        var _ = secured.own.reloadIfChanged();

        assertThat(askWith(secret).code()).isEqualTo(UNAUTHENTICATED);
    }

    @Test
    void afterAForgedTokenNoSignatureIsCheckedAheadOfAKnownCaller() throws Exception {
        var known = secured.authority.issue("known", List.of(Grant.parse("admin")), IdScope.ANY, SecuredNode.DAY);
        var fresh = secured.authority.issue("fresh", List.of(Grant.parse("admin")), IdScope.ANY, SecuredNode.DAY);
        assertThat(sendAtOnce(List.of("Bearer " + known.secret()))).containsExactly(200);
        secured.node.judged.clear();

        List<Integer> statuses = sendAtOnce(List.of(forged(), "Bearer " + fresh.secret(), "Bearer " + known.secret()));

        assertThat(statuses).containsExactly(401, 200, 200);
        assertThat(List.copyOf(secured.node.judged))
                .containsExactly(known.token().id(), fresh.token().id());
    }

    @Test
    void eachOfABurstOfForgedTokensIsToldSoAndGoodOnesAmongThemPass() throws Exception {
        String remembered = secured.bearer("", "admin");
        List<String> burst = new ArrayList<>(List.of(remembered));
        for (int i = 0; i < 25; i++) {
            burst.add(forged());
        }
        burst.add(3, secured.bearer("", "admin"));
        burst.add(secured.bearer("", "admin"));
        burst.add(remembered);

        List<Integer> statuses = sendAtOnce(burst);

        assertThat(statuses).startsWith(200, 401, 401, 200).endsWith(200, 200).hasSameSizeAs(burst);
        assertThat(statuses).filteredOn(status -> status == 401).hasSize(25);
        assertThat(sendAtOnce(List.of(secured.bearer("", "admin")))).containsExactly(200);
    }

    @Test
    void eachOfManyCallsWithOneWrongTokenIsToldSo() throws Exception {
        assertThat(sendAtOnce(Collections.nCopies(25, forged()))).hasSize(25).containsOnly(401);
    }

    /// One token's claims with another's signature.
    private String forged() throws Exception {
        String claims = secured.bearer("", "admin");
        String other = secured.bearer("", "admin");
        return claims.substring(0, claims.lastIndexOf('.')) + other.substring(other.lastIndexOf('.'));
    }

    /// The requests share one TLS record, so the node meets them all in one turn.
    private List<Integer> sendAtOnce(List<String> authorizations) throws Exception {
        String requests = authorizations.stream()
                .map(each -> "GET /metrics HTTP/1.1\r\nHost: localhost\r\nAuthorization: " + each + "\r\n")
                .collect(Collectors.joining("\r\n", "", "Connection: close\r\n\r\n"));
        assertThat(requests.length()).isLessThan(15_000);
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(secured.authority.caCertificate().toFile())
                .build();
        try (Socket socket = tls.context().getSocketFactory().createSocket("127.0.0.1", secured.node.port())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream().write(requests.getBytes(UTF_8));
            return Pattern.compile("HTTP/1\\.1 (\\d{3}) ")
                    .matcher(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .results()
                    .map(status -> Integer.parseInt(status.group(1)))
                    .toList();
        }
    }

    private SecuredNode.Reply askWith(String secret) {
        return secured.http("https", HttpMethod.GET, "/metrics", "Bearer " + secret, "");
    }
}
