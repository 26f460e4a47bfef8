package io.landfall.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A newcomer's first minutes: the demo, and the README's examples against it.
class DemoTest {
    private static final String TIME = "\\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z";
    private static final Pattern BLOCK = Pattern.compile("^```(\\w*)\n(.*?)^```$", Pattern.DOTALL | Pattern.MULTILINE);
    private static final String BOOKINGS_FLOW = "(?s).* [1-9][\\d,]* committed.*";

    private final int port = FreePorts.base();

    @Test
    void theReadmesExamplesWorkAgainstTheDemoAndASignalStopsItAll(@TempDir Path temp) throws IOException {
        try (Command demo = Command.start("demo", "--base-port", port, "--collections", 15, "--rate", 50)) {
            Await.until(
                    "bookings flow",
                    Duration.ofMinutes(5),
                    () -> demo.outputSoFar().matches(BOOKINGS_FLOW)
                            || !demo.process().isAlive());
            String banner = demo.outputSoFar();
            assertThat(new Http(find("Console: +http://(\\S+)/", banner))
                            .get("/")
                            .code())
                    .isEqualTo(200);
            assertThat(shell(find("(curl .*)", banner))).contains("lane/0", "transaction");

            runReadme(temp);

            Path dir = Path.of(find("five nodes in (.*)", banner));
            List<ProcessHandle> nodes;
            try (LocalCluster cluster = LocalCluster.open(dir)) {
                nodes = cluster.nodes().stream()
                        .map(node -> ProcessHandle.of(node.pid()).orElseThrow())
                        .toList();
            }
            // TERM takes the same path as Ctrl-C's INT, which a build that runs in the background ignores.
            demo.process().destroy();
            assertThat(demo.finish().err()).doesNotContain("Exception", "landfall: ");
            assertThat(nodes).noneMatch(ProcessHandle::isAlive);
            assertThat(dir).doesNotExist();
        }
    }

    @Test
    void onRequestItShowsARecoveryAndATruePartial() throws IOException {
        try (Command demo = Command.start("demo", "--base-port", port, "--collections", 15, "--rate", 50)) {
            Await.until(
                    "bookings flow",
                    Duration.ofMinutes(5),
                    () -> demo.outputSoFar().matches(BOOKINGS_FLOW)
                            || !demo.process().isAlive());
            String console = find("Console: +(\\S+)/", demo.outputSoFar());
            for (String stranger : List.of("Origin: http://evil.example", "Host: evil.example:80")) {
                assertThat(shell("curl -s -X POST -H '%s' %s/demo/kill-a-coordinator".formatted(stranger, console)))
                        .contains("only the demo's own page");
            }
            try (Tab tab = new Tab(console).open()) {
                tab.find("text=Kill a coordinator").click();
                tab.awaitText("#demo", "finished it: committed");
                tab.awaitText("#nodes", "1 more may fail");
                tab.awaitText("#demo:not(:has(button:disabled))", "any two nodes may fail again");

                demo.process().getOutputStream().write("c\n".getBytes(UTF_8));
                demo.process().getOutputStream().flush();
                tab.awaitText("#demo", "freight-82 is partial");
                tab.find("#partials a:text-is('freight-82')").click();
                tab.awaitText(".part.committed", "invoice/freight-82");
                tab.awaitText(".part.partial", "is now 0, written by rival-82");

                tab.open().awaitText("#whose", "as seen from node");
                int frozen =
                        Integer.parseInt(find("node (\\d)$", tab.find("#whose").innerText()));
                try (LocalCluster cluster =
                        LocalCluster.open(Path.of(find("five nodes in (.*)", demo.outputSoFar())))) {
                    cluster.pause(frozen);
                    try {
                        tab.awaitText("#nodes tr", cluster.node(frozen).api() + "no answer");
                    } finally {
                        cluster.resume(frozen);
                    }
                }
            }
        }
    }

    @Test
    void itRunsOnTwoCores() {
        Command.landfall("--help").succeeded();

        String output = Command.run(
                        Map.of(),
                        "taskset",
                        "-c",
                        twoCores(),
                        Command.LANDFALL,
                        "demo",
                        "--seconds=5",
                        "--base-port=" + port)
                .succeeded()
                .out();

        assertThat(output).matches(BOOKINGS_FLOW).contains("0 refused, 0 not served\n\nStopped");
        assertThat(Path.of(find("five nodes in (.*)", output))).doesNotExist();
    }

    /// Runs each `sh` and `java` block, and compares its output with the `json` or `text` block after it.
    private void runReadme(Path temp) throws IOException {
        String readme = Files.readString(Command.ROOT.resolve("README.md")).replace(":7400", ":" + port);
        String output = "";
        int compared = 0;
        for (MatchResult block : BLOCK.matcher(readme).results().toList()) {
            String text = block.group(2);
            switch (block.group(1)) {
                case "sh" -> output = shell(text.replace("curl -s", "curl -sS --fail"));
                case "java" -> {
                    Path source = Files.writeString(temp.resolve("Booking.java"), text);
                    String command =
                            find("`(./landfall java .*?)`", readme).replace("Booking.java", "'" + source + "'");
                    output = shell(command);
                }
                case "json" -> {
                    assertThat(((ObjectNode) Http.json(output.replaceAll(TIME, "TIME"))).<ObjectNode>without("message"))
                            .isEqualTo(Http.json(text.replaceAll(TIME, "TIME")));
                    compared++;
                }
                case "text" -> {
                    assertThat(output).isEqualTo(text);
                    compared++;
                }
                default -> {}
            }
        }
        assertThat(compared).isEqualTo(3);
    }

    /// The first two that this process may use, which in a container need not be 0 and 1.
    private static String twoCores() {
        return shell("""
                sed -n 's/^Cpus_allowed_list:\\s*//p' /proc/self/status | tr , '\\n' |
                  while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done | sed -n 1,2p | paste -sd,
                """).strip();
    }

    private static String shell(String script) {
        return Command.run(Map.of(), "bash", "-ec", script).succeeded().out();
    }

    private static String find(String regex, String text) {
        assertThat(text).containsPattern(regex);
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
    }
}
