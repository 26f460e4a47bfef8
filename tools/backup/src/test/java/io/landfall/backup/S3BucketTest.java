package io.landfall.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A store on loopback that fails as the fronts of real ones do.
class S3BucketTest {
    private static final String CREDENTIALS = "[default]\naws_access_key_id=id\naws_secret_access_key=secret\n";
    private static final byte[] CONTENT = {1};

    private final Map<String, byte[]> objects = new ConcurrentHashMap<>();

    /// The statuses of the next answers, which have no body that S3 would write.
    private final Queue<Integer> failures = new ConcurrentLinkedQueue<>();

    private final HttpServer store;
    private final Path credentials;
    private final S3Bucket bucket;

    private volatile boolean ignoresConditions;
    private volatile int statusIfMissing = 404;

    S3BucketTest(@TempDir Path temp) throws IOException {
        store = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0, "/", this::answer);
        store.start();
        credentials = Files.writeString(temp.resolve("credentials"), CREDENTIALS);
        S3Access access = new S3Access(
                Map.of("AWS_SHARED_CREDENTIALS_FILE", credentials.toString()),
                "http://127.0.0.1:" + store.getAddress().getPort());
        bucket = new S3Bucket(BucketUrl.parse("s3://backups/prod"), access, Duration.ofDays(1), BucketInputTest.SILENT);
    }

    @AfterEach
    void stop() {
        store.stop(0);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403, 404, 503})
    void aStoreThatHasTakenAWriteIsAskedAgainWhateverItSays(int status) {
        assertThat(bucket.create("first", CONTENT)).isTrue();

        failures.addAll(List.of(status, status));
        assertThat(bucket.create("second", CONTENT)).isTrue();
        failures.addAll(List.of(status, status));
        assertThat(bucket.has("first")).isTrue();
        failures.addAll(List.of(status, status));
        assertThat(bucket.get("first")).contains(CONTENT);
        assertThat(bucket.has("third")).isFalse();
    }

    @Test
    void credentialsThatMayOnlyReadAreNamedAtTheFirstWrite() {
        assertThat(bucket.get("first")).isEmpty();
        failures.add(403);

        assertThatThrownBy(() -> bucket.create("first", CONTENT)).hasMessageContaining("check the credentials");
    }

    @Test
    void aCredentialsFileThatIsBeingWrittenIsWaitedFor() throws IOException, InterruptedException {
        assertThat(bucket.create("first", CONTENT)).isTrue();
        Files.writeString(credentials, "");
        CompletableFuture<Boolean> created = CompletableFuture.supplyAsync(() -> bucket.create("second", CONTENT));
        Thread.sleep(300);
        Files.writeString(credentials, CREDENTIALS);

        assertThat(created.join()).isTrue();
    }

    @Test
    void aWriteIsRepeatedThoughTheStoreWillNotSayWhatIsMissing() {
        statusIfMissing = 403;
        failures.add(503);

        assertThat(bucket.create("first", CONTENT)).isTrue();
    }

    @Test
    void oneFailureDoesNotHideThatTheStoreIgnoresConditions() {
        ignoresConditions = true;
        assertThat(bucket.create("first", CONTENT)).isTrue();
        failures.add(503);

        assertThat(bucket.create("first", CONTENT)).isTrue();
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            byte[] sent = exchange.getRequestBody().readAllBytes();
            String name = exchange.getRequestURI().getPath();
            if (failures.poll() instanceof Integer status) {
                send(exchange, status, "not today".getBytes(UTF_8));
            } else if (exchange.getRequestMethod().equals("PUT")) {
                send(exchange, objects.putIfAbsent(name, sent) == null || ignoresConditions ? 200 : 412, new byte[0]);
            } else if (objects.get(name) instanceof byte[] object) {
                send(exchange, 200, object);
            } else {
                String code = statusIfMissing == 404 ? "NoSuchKey" : "AccessDenied";
                send(exchange, statusIfMissing, ("<Error><Code>" + code + "</Code></Error>").getBytes(UTF_8));
            }
        }
    }

    private static void send(HttpExchange exchange, int status, byte[] body) throws IOException {
        boolean hasBody = body.length > 0 && !exchange.getRequestMethod().equals("HEAD");
        exchange.sendResponseHeaders(status, hasBody ? body.length : -1);
        if (hasBody) {
            exchange.getResponseBody().write(body);
        }
    }
}
