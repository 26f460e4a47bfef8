package io.landfall.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MishapsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "landfall: this node is restarting: its disk failed a read for a moment",
                "WARN The log in /data/log is damaged; it is read up to position 7. Peers will restore the rest.",
                "WARN The log in /data/log has lost its beginning. The rest is copied to files named *.damaged."
            })
    void aMishapIsFoundUnlessThatNodesDiskWasSpoiled(String line, @TempDir Path dir) throws Exception {
        try (LocalCluster cluster = LocalCluster.create(dir, LocalSettings.of(5, 7400))) {
            Files.writeString(Path.of(cluster.node(0).log()), "INFO This node is empty.\n");
            assertThat(Mishaps.of(cluster)).isEmpty();
            assertThat(script(dir)).isZero();

            Files.writeString(Path.of(cluster.node(3).log()), line + "\n");
            cluster.expectDamage(0);
            assertThat(Mishaps.of(cluster)).containsExactly("node 3: " + line);
            assertThat(script(dir)).isOne();

            cluster.expectDamage(3);
            assertThat(Mishaps.of(cluster)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "# A fatal error has been detected by the Java Runtime Environment:",
                "landfall: this node is stopping: its thread loop-1 failed. This is a bug; restart the node",
                "Terminating due to java.lang.OutOfMemoryError: Java heap space"
            })
    void aSpoiledDiskExcusesNoCrash(String line, @TempDir Path dir) throws Exception {
        try (LocalCluster cluster = LocalCluster.create(dir, LocalSettings.of(5, 7400))) {
            Files.writeString(Path.of(cluster.node(3).log()), line + "\n");
            assertThat(Mishaps.of(cluster)).containsExactly("node 3: " + line);
            assertThat(script(dir)).isOne();

            cluster.expectDamage(3);
            assertThat(Mishaps.of(cluster)).containsExactly("node 3: " + line);
        }
    }

    private static int script(Path dir) throws Exception {
        return new ProcessBuilder("../mishaps", dir.toString()).start().waitFor();
    }
}
