package io.landfall.server.api;

import static io.grpc.Status.Code.OK;
import static io.grpc.Status.Code.UNAUTHENTICATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.linecorp.armeria.common.HttpMethod;
import io.landfall.security.Authority;
import io.landfall.security.Grant;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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
        var issued = secured.authority.issue("test", List.of(Grant.parse("admin")), "", SecuredNode.DAY);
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

    /// See "Forged tokens and TLS handshakes" among the known issues. Each such answer has cost a signature's check.
    @Test
    void knownIssueAStrangerIsNeverTurnedAwayUnchecked(@TempDir Path folder) throws Exception {
        String foreign = Files.readString(Authority.openOrCreate(folder.resolve("other"), SecuredNode.DAY)
                        .adminToken())
                .strip();
        String checked = "is not one of this cluster";

        List<String> answers =
                Stream.generate(() -> askWith(foreign).body()).limit(100).toList();

        assertThat(answers.getFirst()).as("the scene").contains(checked);
        assertThatThrownBy(() -> assertThat(answers).anyMatch(answer -> !answer.contains(checked)))
                .isInstanceOf(AssertionError.class);
    }

    private SecuredNode.Reply askWith(String secret) {
        return secured.http("https", HttpMethod.GET, "/metrics", "Bearer " + secret, "");
    }
}
