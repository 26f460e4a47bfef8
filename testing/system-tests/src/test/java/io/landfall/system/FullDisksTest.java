package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A full disk is a limit on the size of a node's files here, set with util-linux's `prlimit`.
class FullDisksTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private static final int LAST_WORDS_BYTES = 32 << 10;

    @Test
    void nothingIsLostWhenAllFiveDisksFillAtOnce() throws Exception {
        Path prlimit = Command.installed("prlimit");
        List<Integer> all = cluster.nodes().members();
        try (Load load = new Load(cluster, 4)) {
            load.awaitMore(500);
            all.forEach(cluster.nodes()::pause);
            for (LocalNode node : cluster.nodes().nodes()) {
                fillDisk(prlimit, node);
            }
            all.forEach(cluster.nodes()::resume);

            // A node that is left without a majority may have nothing more to write.
            Await.until("most nodes stop", () -> cluster.running().size() <= 2);
            List<Integer> left = cluster.running();
            for (int node : all) {
                if (!left.contains(node)) {
                    assertThat(Files.readString(
                                    Path.of(cluster.nodes().node(node).log())))
                            .contains("this node is stopping", "File too large");
                }
            }
            cluster.nodes().killAll();
            cluster.nodes().up();

            load.awaitMore(100);
            load.verify();
        }
    }

    private static void fillDisk(Path prlimit, LocalNode node) throws IOException, InterruptedException {
        long room = Files.size(Path.of(node.log())) + LAST_WORDS_BYTES;
        Process limit = new ProcessBuilder(prlimit.toString(), "--pid=" + node.pid(), "--fsize=" + room).start();
        assertThat(limit.waitFor()).isZero();
    }
}
