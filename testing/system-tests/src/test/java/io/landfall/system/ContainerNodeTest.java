package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A node as an orchestrator runs it: set up by variables, probed, and asked what it is.
class ContainerNodeTest {
    @Test
    void itTakesItsOptionsFromTheEnvironmentIsLiveBeforeInitAndSaysItsVersion(@TempDir Path data) {
        String printed = landfall("--version").succeeded().out().strip();
        assertThat(printed).matches("landfall \\d+\\.\\d+\\.\\d+ \\(([0-9a-f]{7,}(-dirty)?|unknown)\\)");
        String[] build = printed.split("[ ()]+", -1);
        String api = "127.0.0.1:" + FreePorts.base();
        Map<String, String> environment = Map.of(
                "LANDFALL_NODE_JAVA_OPTS",
                Command.SMALL_JVM,
                "LANDFALL_NODE_DATA",
                data.toString(),
                "LANDFALL_NODE_API",
                api,
                "LANDFALL_NODE_MACHINE",
                "m7",
                "LANDFALL_NODE_ZONE",
                "overridden",
                "LANDFALL_NODE_CLUSTER_ID",
                "");

        try (Command node = new Command(environment, List.of(Command.LANDFALL, "node", "--zone", "west"))) {
            Await.until("it listens", () -> node.errorsSoFar().contains("This node is empty"));
            Http http = new Http(api);

            assertThat(http.get("/livez").code()).isEqualTo(200);
            assertThat(http.get("/healthz").code()).isEqualTo(503);
            assertThat(http.get("/v1/status").body())
                    .contains("\"zone\":\"west\"", "\"machine\":\"m7\"", "\"version\":\"" + build[1] + "\"");
            assertThat(http.get("/metrics").body())
                    .contains("landfall_build_info{commit=\"%s\",version=\"%s\"} 1".formatted(build[2], build[1]));
            assertThat(node.errorsSoFar()).contains(printed.replace("landfall", "Landfall"));
            assertThat(data.resolve("lock")).exists();
        }
    }

    @Test
    void itsStopFileKeepsItFromItsDiskAndSaysWhy(@TempDir Path temp) throws IOException {
        Path file = Files.writeString(temp.resolve("stopped"), "its disk spoils each copy\n");
        Path data = temp.resolve("data");

        Command.Result result = Command.run(
                Map.of("LANDFALL_NODE_JAVA_OPTS", Command.SMALL_JVM, "LANDFALL_NODE_STOP_FILE", file.toString()),
                Command.LANDFALL,
                "node",
                "--api",
                "127.0.0.1:" + FreePorts.base(),
                "--data",
                data.toString());

        assertThat(result.exit()).isEqualTo(74);
        assertThat(result.err()).contains("until " + file + " is deleted, because its disk spoils each copy");
        assertThat(data).doesNotExist();
    }

    @Test
    void aWrongValueIsRefusedAsOnTheCommandLine(@TempDir Path data) {
        Map<String, String> environment = Map.of("LANDFALL_NODE_MAX_HOLD", "long");

        assertThat(Command.run(environment, Command.LANDFALL, "node", "--data", data.toString())
                        .error())
                .contains("--max-hold", "'long'");
    }
}
