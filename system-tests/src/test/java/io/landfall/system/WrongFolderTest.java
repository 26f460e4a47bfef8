package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// `--dir` names a cluster, and not whatever has its ports.
class WrongFolderTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    @Test
    void aStoppedClustersFolderDoesNotReachTheClusterThatHasItsPorts(@TempDir Path dir) throws IOException {
        LocalCluster.create(dir, cluster.nodes().settings()).close();
        String described = Files.readString(dir.resolve("cluster.json"));

        assertRefused("resolve", "booking-81", "--dir", dir);
        assertRefused("cluster", "drain", 2, "--dir", dir);
        assertRefused("cluster", "replace", 2, "--dir", dir);
        assertRefused("cluster", "add", "--dir", dir);

        assertThat(cluster.client().lookup("booking-81")).isEmpty();
        assertThat(dir.resolve("cluster.json")).hasContent(described);
    }

    @Test
    void aCopyOfTheFolderDoesNotReachTheOriginal(@TempDir Path dir) throws IOException {
        Files.copy(cluster.nodes().dir().resolve("cluster.json"), dir.resolve("cluster.json"));

        assertRefused("status", "--dir", dir);
    }

    private static void assertRefused(Object... command) {
        assertThat(landfall(command).error()).contains("is not running, and another node answers");
    }
}
