package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static io.landfall.system.EveryClient.play;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// What every client promises about TLS and tokens. See `clients/conformance.md`.
@SuppressWarnings("NullAway.Init")
class SecuredConformanceTest {
    @RegisterExtension
    static final EveryClient every = new EveryClient();

    @TempDir
    static Path temp;

    private static Path dir;
    private static ClientDriver.Settings plain;

    @BeforeAll
    static void start() {
        dir = temp.resolve("cluster");
        landfall("cluster", "up", "--secure", "--dir", dir, "--base-port", FreePorts.base(), "--", "--loops", 2)
                .succeeded();
        Path authority = LocalCluster.authorityIn(dir);
        landfall("token", "create", "--authority", authority, "--out", dir.resolve("reader.token"), "reader", "read")
                .succeeded();
        landfall("certs", "--authority", dir.resolve("stranger"), "127.0.0.1").succeeded();
        try (LocalCluster cluster = LocalCluster.open(dir)) {
            plain = ClientDriver.Settings.of(String.join(",", cluster.addresses()));
        }
    }

    @AfterAll
    static void stop() {
        NodeLogs.collectAndDestroy(LocalCluster.open(dir));
    }

    @Test
    void aTokenWorksOverTlsWithinItsGrants() throws IOException {
        var reader = plain.withCredentials(caOf("authority"), token("reader.token"));
        play(every.of(plain.withCredentials(caOf("authority"), token("authority/admin.token"))), client -> {
            String own = unique(client.language());
            client.call("create", own);
            assertThat(client.transact(own, "put " + own + " k int:1")).startsWith("COMMITTED");

            assertThat(client.with(reader).list("read", own, "k")).containsExactly("k=int:1@1");
            assertThat(client.with(reader).error("transact", own + "-2", "", "put " + own + " k int:2"))
                    .startsWith("PERMISSION_DENIED");
        });
    }

    @Test
    void wrongCredentialsAreRefusedNotLeftPendingAndNoSecretIsRepeated() throws IOException {
        String admin = token("authority/admin.token");
        Map<String, ClientDriver.Settings> mistakes = Map.of(
                "no TLS", plain,
                "no token", plain.withCredentials(caOf("authority"), null),
                "another cluster's token", plain.withCredentials(caOf("authority"), token("stranger/admin.token")),
                "a token with a line break", plain.withCredentials(caOf("authority"), admin + "\n" + admin),
                "another cluster's authority", plain.withCredentials(caOf("stranger"), admin),
                "the system's authorities", plain.withCredentials(null, admin));

        mistakes.forEach((mistake, settings) -> play(
                every.of(settings),
                client -> assertThat(client.error("transact", "refused", "", "put orders k int:1"))
                        .as(mistake)
                        .startsWith("UNAUTHENTICATED")
                        .doesNotContain("eyJ")));
    }

    /// Here, since it needs the same cluster.
    @Test
    void theNodeClientPassesItsOwnTestsOfSecurity() {
        ClientTools.requireNode();
        NodeClientTest.runTests("security", dir);
    }

    @Test
    void theDebugLogPrintsNoToken() throws IOException {
        String token = Files.readString(LocalCluster.authorityIn(dir).resolve("admin.token"))
                .strip();
        var debug = Map.of("JAVA_TOOL_OPTIONS", "-Dorg.slf4j.simpleLogger.defaultLogLevel=debug");

        String log = Command.run(debug, Command.LANDFALL, "resolve", "logged", "--dir", dir.toString())
                .err();

        assertThat(log).as("the scene").contains("OUTBOUND HEADERS");
        assertThat(log).doesNotContain(token);
    }

    private static String caOf(String authority) {
        return dir.resolve(authority).resolve("ca.crt").toString();
    }

    private static String token(String file) throws IOException {
        return Files.readString(dir.resolve(file)).strip();
    }
}
