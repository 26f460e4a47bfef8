package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.local.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostsCommandTest {
    private static final List<String> HOSTS = List.of("127.0.0.1", "localhost");

    @Test
    void oneCommandOnEachHostAndOneMoreFormACluster(@TempDir Path dir) throws IOException {
        int port = FreePorts.base();
        Path file = Files.writeString(
                dir.resolve("hosts"), "127.0.0.1:%d east 3\nlocalhost:%d west 2\n".formatted(port, port + 3));
        try {
            HOSTS.forEach(host -> up(file, dir, host));
            String pid = Files.readString(dir.resolve("localhost/node-1/pid"));
            up(file, dir, "localhost");
            JsonNode status =
                    landfall("init", "--hosts", file, "--json").succeeded().json();

            assertThat(status.path("serving").asBoolean()).isTrue();
            assertThat(status.path("nodes"))
                    .extracting(node -> node.path("zone").asText())
                    .containsExactly("east", "east", "east", "west", "west");
            assertThat(dir.resolve("localhost/node-1/pid"))
                    .as("a running node is left alone")
                    .hasContent(pid);
        } finally {
            HOSTS.forEach(host -> landfall("host", "down", "--dir", dir.resolve(host)));
        }
        assertThat(landfall("status", "--cluster", "127.0.0.1:" + port).error()).contains("no node answers");
    }

    private static void up(Path file, Path dir, String host) {
        landfall("host", "up", "--hosts", file, "--name", host, "--dir", dir.resolve(host))
                .succeeded();
    }
}
