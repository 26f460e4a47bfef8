package io.landfall.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// A machine that its hypervisor restores with its memory. A file stands in for the hypervisor's page.
class MemorySnapshotTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void itsNodeStopsAndThenCountsAsRebooted(@TempDir Path folder) throws IOException {
        Path device = folder.resolve("vmclock");
        setGeneration(device, 0);
        nodes.launchWithEnvironment(
                index -> index == 2 ? Map.of("JAVA_TOOL_OPTIONS", "-Dlandfall.vmclock=" + device) : Map.of());
        nodes.kill(2);
        nodes.start(2);
        cluster.awaitFullStrength();

        nodes.expectDamage(2);
        setGeneration(device, 1);
        Await.until("it stops", () -> !nodes.isRunning(2));
        assertThat(nodes.node(2).logLines()).anyMatch(line -> line.contains("restored from a snapshot"));

        // With its note it would vote at once, and make a majority with the two that are left.
        List.of(0, 1).forEach(nodes::kill);
        nodes.launch(2);
        Await.until(
                "it waits for the two that may know more",
                () -> nodes.status(2)
                        .filter(status -> status.getState() == NodeStatus.State.UNCONFIRMED
                                && status.getWaitingForList().containsAll(List.of(0, 1)))
                        .isPresent());

        cluster.start(List.of(0, 1));
        cluster.awaitFullStrength();
    }

    private static void setGeneration(Path device, long generation) throws IOException {
        ByteBuffer page = ByteBuffer.allocate(4096).order(ByteOrder.LITTLE_ENDIAN);
        page.put("VCLK".getBytes(US_ASCII)).putInt(4096).putLong(24, 1 << 8).putLong(104, generation);
        Files.write(device, page.array(), CREATE);
    }
}
