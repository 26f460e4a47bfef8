package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static io.landfall.system.EveryClient.play;
import static io.landfall.system.TestCluster.unique;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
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
    void anOutcomeNamesTheTokenThatSubmittedItWhoeverReplaysIt() throws IOException {
        Path file = dir.resolve("writer.token");
        landfall("token", "create", "--authority", LocalCluster.authorityIn(dir), "--out", file, "writer", "write")
                .succeeded();
        String claims = token("writer.token").split("\\.", -1)[1];
        String id = Http.json(new String(Base64.getUrlDecoder().decode(claims), UTF_8))
                .get("jti")
                .asText();
        var writer = plain.withCredentials(caOf("authority"), token("writer.token"));
        play(every.of(plain.withCredentials(caOf("authority"), token("authority/admin.token"))), admin -> {
            String own = unique(admin.language());
            admin.call("create", own);
            String put = "put " + own + " k int:1";

            assertThat(admin.with(writer)
                            .call("transact", own, "", put)
                            .get("by")
                            .asText())
                    .isEqualTo(id);

            assertThat(admin.call("transact", own, "", put).get("by").asText()).isEqualTo(id);
            assertThat(admin.call("lookup", own).get("by").asText()).isEqualTo(id);
            assertThat(admin.call("transact", own + "-2", "", put).get("by").asText())
                    .hasSize(16)
                    .isNotEqualTo(id);
        });
    }

    @Test
    void aTenantFollowsItsOwnShareOfTheClustersStreamAndSeesNoMore() throws IOException {
        Path file = dir.resolve("tenant.token");
        landfall("token", "create", "--authority", LocalCluster.authorityIn(dir), "--out", file, "tenant", "read:acme.")
                .succeeded();
        var tenant = plain.withCredentials(caOf("authority"), token("tenant.token"));
        List<DrivenClient> admins = every.of(plain.withCredentials(caOf("authority"), token("authority/admin.token")));
        admins.getFirst().call("create", "other");
        assertThat(admins.getFirst().with(tenant).error("followShare", 0, "acme.*"))
                .startsWith("FAILED_PRECONDITION")
                .contains("landfall retention --feed");
        admins.getFirst().call("snapshot", "", "other");
        long since = System.currentTimeMillis();

        play(admins, admin -> {
            String own = "acme." + admin.language();
            admin.call("create", own);
            admin.transact(unique("elsewhere"), "put other k int:1");
            String id = admin.call(
                            "transact", own, "", "label both", "put " + own + " k int:1", "put other " + own + " int:1")
                    .get("id")
                    .asText();

            assertThat(admin.with(tenant).list("followShare", since, own + "*")).containsExactly(id, "", "1", own);
            assertThat(admin.list("followShare", since, own)).containsExactly(id, "both", "0", own);
            assertThat(admin.with(tenant).list("snapshot", "", own)).hasSize(2);
            for (String wider : List.of("other", "acme*", "*")) {
                assertThat(admin.with(tenant).error("followShare", since, own, wider))
                        .startsWith("PERMISSION_DENIED");
            }
            assertThat(admin.with(tenant).error("followCluster", "", id)).startsWith("PERMISSION_DENIED");
        });

        String shown = landfall(
                        "changes",
                        "--all",
                        "--collections",
                        "acme.java,acme.none*",
                        "--since",
                        Instant.ofEpochMilli(since),
                        "--dir",
                        dir,
                        "--token-file",
                        file)
                .succeeded()
                .out();
        assertThat(shown).contains("acme.java").doesNotContain("other");
    }

    @Test
    void aTenantsConsumerNeedsOnlyItsOwnGrantsAndNamesAndIsListedToNoOther() throws IOException {
        Path authority = LocalCluster.authorityIn(dir);
        landfall(
                        "token",
                        "create",
                        "--authority",
                        authority,
                        "--out",
                        dir.resolve("own.token"),
                        "--ids",
                        "own.",
                        "own",
                        "write:own.")
                .succeeded();
        landfall("token", "create", "--authority", authority, "--out", dir.resolve("next.token"), "next", "write:next.")
                .succeeded();
        DrivenClient admin = every.of(plain.withCredentials(caOf("authority"), token("authority/admin.token")))
                .getFirst();
        DrivenClient own = admin.with(plain.withCredentials(caOf("authority"), token("own.token")));
        DrivenClient next = admin.with(plain.withCredentials(caOf("authority"), token("next.token")));
        admin.call("create", "own.orders");
        own.transact("own.1", "put own.orders todo/1 text:atomic");
        assertThat(own.error("consume", "own.worker", "own.orders", "todo/"))
                .contains("collections --create own.landfall-consumers");
        admin.call("create", "own.landfall-consumers");

        var running = own.start("consume", "own.worker", "own.orders", "todo/");
        Await.until(
                "it has caught up",
                () -> consumersSeenBy("own.token").matches("(?s).*own.worker +own.orders:todo/ +0 .* ok.*"));

        assertThat(consumersSeenBy("next.token")).doesNotContain("own.");
        assertThat(next.error("consume", "own.worker", "own.orders", "todo/")).startsWith("PERMISSION_DENIED");
        assertThat(next.error("consume", "next.worker", "own.orders", "todo/")).startsWith("PERMISSION_DENIED");
        own.call("close");
        assertThat(own.resultOf(running).asText()).isEqualTo("ended");
    }

    private static String consumersSeenBy(String token) {
        return landfall("consumers", "--dir", dir, "--token-file", dir.resolve(token))
                .succeeded()
                .out();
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

    @Test
    void aRevokedCertificateIsRefusedAndALaterOneOfItsHostIsNot() throws Exception {
        X509Certificate served;
        try (var files = Files.walk(LocalCluster.authorityIn(dir).resolve("nodes"));
                var in = Files.newInputStream(files.filter(file -> file.endsWith("node.crt"))
                        .findFirst()
                        .orElseThrow())) {
            served = (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
        Object host = served.getSubjectAlternativeNames().iterator().next().get(1);
        Instant start = served.getNotBefore().toInstant();
        String admin = token("authority/admin.token");
        String earlier = caBeside("earlier", "gone.example " + start + "\r\n" + host + " " + start.minusSeconds(1));
        String revoked = caBeside("revoked", "gone.example " + start + "\n" + host + " " + start + "\n");

        play(every.of(plain.withCredentials(earlier, admin)), client -> client.call("create", unique("vetted")));
        var hasty = new ClientDriver.Settings(plain.nodes(), 15_000, null, null);
        play(
                every.of(hasty.withCredentials(revoked, admin)),
                client -> assertThat(client.error("create", "never")).contains("revoked"));
        Path adminFile = dir.resolve("authority/admin.token");
        var status = landfall("status", "--cluster", plain.nodes(), "--ca", revoked, "--token-file", adminFile);
        assertThat(status.out() + status.err()).contains("is revoked in");
        var damaged = landfall(
                "status", "--cluster", plain.nodes(), "--ca", caBeside("cut", host + " 20"), "--token-file", adminFile);
        assertThat(damaged.err()).contains("revoked.txt is damaged");
    }

    private static String caBeside(String folder, String revoked) throws IOException {
        Path own = Files.createDirectories(dir.resolve(folder));
        Files.writeString(own.resolve("revoked.txt"), revoked);
        return Files.copy(Path.of(caOf("authority")), own.resolve("ca.crt")).toString();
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
