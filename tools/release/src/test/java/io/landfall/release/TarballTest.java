package io.landfall.release;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.landfall.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/// The tarball, unpacked far from the sources, with nothing in the environment but a JDK and the shell's own tools.
@Timeout(600)
@SuppressWarnings("NullAway.Init")
class TarballTest {
    private final List<Process> nodes = new ArrayList<>();
    private String cluster = "";

    @TempDir
    Path temp;

    private Path home;
    private Map<String, String> environment;

    @BeforeEach
    void unpack() throws Exception {
        home = Files.createDirectory(temp.resolve("opt"));
        environment = Map.of("PATH", System.getenv("PATH"));
        run("tar", "-xzf", System.getProperty("tarball"), "--strip-components=1", "-C", home.toString());
        Path tools = Files.createDirectory(temp.resolve("tools"));
        run("sh", "-c", "for tool in dirname readlink sed awk; do cp $(command -v $tool) $0; done", tools.toString());
        environment = Map.of(
                "PATH", tools + ":" + Path.of(System.getProperty("java.home"), "bin"),
                "LANDFALL_JAVA_OPTS", "-XX:-AlwaysPreTouch -XX:TieredStopAtLevel=1",
                "LANDFALL_NODE_JAVA_OPTS",
                        "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -XX:-AlwaysPreTouch -Xms256m -Xmn128m -Xmx1g",
                "LANDFALL_CA", "keys/ca.crt",
                "LANDFALL_TOKEN_FILE", "keys/admin.token");
    }

    @AfterEach
    void stop() throws IOException {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
        for (int node = 0; node < nodes.size(); node++) {
            Files.deleteIfExists(Path.of("/dev/shm/landfall-" + cluster + "@" + node));
        }
    }

    @Test
    void everyLinkInItsDocumentsLeadsToAFileThatItHas() throws IOException {
        Pattern link = Pattern.compile("]\\(([\\w./-]+)(?:#[\\w-]+)?\\)");
        List<Path> targets = new ArrayList<>();
        try (Stream<Path> files = Files.walk(home)) {
            for (Path page :
                    files.filter(file -> file.toString().endsWith(".md")).toList()) {
                link.matcher(Files.readString(page))
                        .results()
                        .forEach(found -> targets.add(page.resolveSibling(found.group(1))));
            }
        }
        assertThat(targets).hasSizeGreaterThan(100).filteredOn(Files::notExists).isEmpty();
    }

    /// The steps of docs/operating/deploy.md, with one machine for five.
    @Test
    void itRunsASecuredClusterThatCommitsBookings() throws Exception {
        String landfall = Files.createSymbolicLink(temp.resolve("landfall"), home.resolve("bin/landfall"))
                .toString();
        run(landfall, "certs", "--authority", "keys", "localhost");
        int port = FreePorts.base();
        cluster = "tarball-" + port;
        for (int i = 0; i < 5; i++) {
            nodes.add(command(
                            landfall,
                            "node",
                            "--data",
                            "data-" + i,
                            "--api",
                            "localhost:" + (port + i),
                            "--security",
                            "keys/nodes/localhost")
                    .redirectOutput(temp.resolve(i + ".log").toFile())
                    .start());
        }
        String all = IntStream.range(port, port + 5)
                .mapToObj(at -> "localhost:" + at)
                .collect(Collectors.joining(","));
        run(landfall, "init", all, "--cluster-id", cluster, "--wait", "300");

        Files.writeString(temp.resolve("booking.json"), """
                {"id": "booking-1", "parts": [{"collection": "orders", "actions": [{"put": {"key": "k", "text": "2 pallets"}}]}]}
                """);
        run(landfall, "collections", "--create", "orders", "--cluster", all);
        run(landfall, "submit", "--file", "booking.json", "--cluster", all);
        assertThat(run(landfall, "get", "orders", "k", "--cluster", all)).contains("2 pallets", "booking-1");

        nodes.getFirst().destroy();
        assertThat(nodes.getFirst().waitFor())
                .as("SIGTERM reaches the node, as systemd needs")
                .isZero();
    }

    @Test
    void systemdAcceptsItsUnit() throws Exception {
        assumeTrue(Files.exists(Path.of("/usr/bin/systemd-analyze")), "systemd is not installed");
        for (String name : List.of(
                "landfall.service", "landfall-resume.service", "landfall-resume.timer", "landfall-backup.service")) {
            Path unit = home.resolve("systemd").resolve(name);
            Files.writeString(unit, Files.readString(unit).replace("/opt/landfall", home.toString()));
            assertThat(run("/usr/bin/systemd-analyze", "verify", unit.toString()))
                    .doesNotContain("landfall");
        }
    }

    private ProcessBuilder command(String... words) {
        ProcessBuilder builder =
                new ProcessBuilder(words).directory(temp.toFile()).redirectErrorStream(true);
        builder.environment().clear();
        builder.environment().putAll(environment);
        return builder;
    }

    private String run(String... words) throws IOException, InterruptedException {
        Process process = command(words).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as("%s: %s", List.of(words), output).isZero();
        return output;
    }
}
