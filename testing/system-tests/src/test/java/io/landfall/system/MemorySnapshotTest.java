package io.landfall.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.landfall.api.NodeStatus;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// A machine that its hypervisor restores with its memory. A file stands in for the hypervisor's page.
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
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
        assertItWaitsForTheFirstTwoAndThenServes();
    }

    /// It goes first, since the other test leaves node 2 with a note that its next process will not take.
    @Test
    @Order(1)
    void withoutThatPageItsPeersRemindItOfItsLog(@TempDir Path folder) throws IOException {
        String orders = cluster.newCollection("orders");
        nodes.kill(2);
        Snapshot snapshot = Snapshot.of(nodes, folder);
        nodes.start(2);
        cluster.awaitFullStrength();
        for (int order = 0; order < 200; order++) {
            var _ = Retrying.commit(cluster.client(), TestCluster.unique("order"), new Draft().put(orders, "k", order));
        }
        List.of(0, 1, 2).forEach(nodes::kill);

        snapshot.restore(nodes);
        nodes.expectDamage(2);
        nodes.launch(2);
        Await.until("it stops", () -> !nodes.isRunning(2));
        assertThat(nodes.node(2).logLines()).anyMatch(line -> line.contains("a peer remembers more of its log"));

        assertItWaitsForTheFirstTwoAndThenServes();
        assertThat(cluster.client().read(orders, "k").getInt()).isEqualTo(199);
    }

    /// See "One machine that is restored from a snapshot of its memory" among the known issues.
    @Test
    void knownIssuePeersThatWereDownMeanwhileServeWithoutAConfirmedWrite(@TempDir Path folder) throws IOException {
        LocalCluster own = LocalCluster.up(folder.resolve("cluster"), TestCluster.settings(5));
        try (Landfall client = Landfall.connect(own.addresses()).withDeadline(Await.LIMIT)) {
            client.createCollection("orders");
            CaughtUp.awaitInEveryFolder(own, client);
            List.of(2, 3, 4).forEach(own::kill);
            Snapshot snapshot = Snapshot.of(own, folder);
            own.start(2);
            var _ = Retrying.commit(client, "late", new Draft().put("orders", "k", 1));
            List.of(0, 1, 2).forEach(own::kill);

            snapshot.restore(own);
            List.of(2, 3, 4).forEach(own::launch);
            long found = client.read("orders", "k").getInt();

            assertThatThrownBy(() -> assertThat(found).isEqualTo(1)).isInstanceOf(AssertionError.class);
        } finally {
            NodeLogs.collectAndDestroy(own);
        }
    }

    /// Of node 2, which must be stopped.
    private record Snapshot(Path disk, ByteString note) {
        static Snapshot of(LocalCluster nodes, Path folder) throws IOException {
            Path disk = folder.resolve("disk");
            nodes.copyData(2, disk);
            return new Snapshot(disk, ByteString.copyFrom(Files.readAllBytes(nodes.positionNote(2))));
        }

        void restore(LocalCluster nodes) throws IOException {
            nodes.restoreData(2, disk);
            Files.write(nodes.positionNote(2), note.toByteArray());
        }
    }

    private void assertItWaitsForTheFirstTwoAndThenServes() {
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
