package io.landfall.client;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.CallCredentials;
import io.grpc.Metadata;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** gRPC logs the whole of a header that it cannot send, so no such header may reach it. */
@SuppressWarnings("NullAway")
class CredentialsTest {
    private static final String TOKEN = "eyJhbGciOiJFUzI1NiJ9.eyJzdWIiOiJzaG9wIn0.SECRET";

    @TempDir
    Path temp;

    @ParameterizedTest
    @ValueSource(strings = {TOKEN + "\nSECRET", TOKEN + "\n# renewed in January\n", TOKEN + " é", TOKEN + "\0", " \n"})
    void whatIsNoTokenIsRefusedAndNotRepeated(String text) throws IOException {
        assertThat(presented(() -> text)).startsWith("UNAUTHENTICATED: ").doesNotContain("SECRET");

        Path file = Files.writeString(temp.resolve("token"), text);
        assertThatThrownBy(() -> Credentials.fromFiles(null, file))
                .hasMessageContaining(file.toString())
                .hasMessageNotContaining("SECRET");
    }

    @ParameterizedTest
    @ValueSource(strings = {TOKEN, TOKEN + "\r\n", "\uFEFF" + TOKEN + "\r\n", "  " + TOKEN + "\n\n"})
    void whatEditorsPutAroundATokenIsDropped(String text) throws IOException {
        assertThat(presented(() -> text)).isEqualTo("Bearer " + TOKEN);
        Credentials.fromFiles(null, Files.write(temp.resolve("token"), text.getBytes(UTF_8)));
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aPipeIsReadOnceAndARegularFileEachTime() throws Exception {
        Path pipe = temp.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        new ProcessBuilder("sh", "-c", "printf %s \"$1\" > \"$0\"", pipe.toString(), TOKEN).start();
        Supplier<String> piped = Credentials.tokensIn(pipe);
        assertThat(List.of(presented(piped), presented(piped))).containsOnly("Bearer " + TOKEN);

        Path file = Files.writeString(temp.resolve("token"), TOKEN);
        Supplier<String> renewed = Credentials.tokensIn(file);
        Files.writeString(file, "successor");
        assertThat(presented(renewed)).isEqualTo("Bearer successor");
    }

    @Test
    void anotherEncodingIsNamed() throws IOException {
        Path file = Files.write(temp.resolve("token"), TOKEN.getBytes(UTF_16));
        assertThatThrownBy(() -> Credentials.fromFiles(null, file)).hasMessageContaining("UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {TOKEN, "Bearer " + TOKEN, " " + TOKEN, "-----BEGIN PRIVATE KEY-----\nSECRET"})
    void aSecretInPlaceOfAFileIsNotRepeated(String secret) {
        assertThatThrownBy(() -> Credentials.fromFiles(null, Path.of(secret)))
                .hasMessageNotContaining("SECRET")
                .hasNoCause();
        assertThatThrownBy(() -> Credentials.of(Path.of(secret), () -> TOKEN))
                .hasMessageNotContaining("SECRET")
                .hasNoCause();
    }

    private static String presented(Supplier<String> token) {
        List<String> seen = new ArrayList<>();
        new Credentials.Bearer(token).applyRequestMetadata(null, Runnable::run, new CallCredentials.MetadataApplier() {
            @Override
            public void apply(Metadata headers) {
                seen.add(headers.get(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER)));
            }

            @Override
            public void fail(Status status) {
                seen.add(status.getCode() + ": " + status);
            }
        });
        assertThat(seen).hasSize(1);
        return seen.get(0);
    }
}
