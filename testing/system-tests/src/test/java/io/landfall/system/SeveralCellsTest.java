package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeStatus;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// Disks are lost in a cell that does not hold the directory, so an empty node hears of its groups from elsewhere.
@SuppressWarnings("NullAway.Init")
class SeveralCellsTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(() ->
            TestCluster.settings(15, 4).withLedgerShards(12).withNodeOptions("--replace-after", "0", "--ignore-load"));

    private static final Duration SILENCE = Duration.ofSeconds(6);

    private static List<Integer> directory;
    private static List<Integer> cell;
    private static List<String> inCell;
    private static List<String> collections;
    /// A node of the third cell.
    private static int bystander;

    private final LocalCluster nodes = cluster.nodes();

    @BeforeAll
    static void findTheCells() {
        collections = cluster.newCollections("c", 48);
        cluster.awaitFullStrength();
        var voters = cluster.voters();
        directory = voters.getOrDefault("directory/0", List.of());
        cell = voters.values().stream()
                .filter(group -> !group.equals(directory))
                .findFirst()
                .orElseThrow();
        inCell = collections.stream()
                .filter(name -> cell.equals(voters.get(name)))
                .toList();
        bystander = cluster.nodes().members().stream()
                .filter(node -> !directory.contains(node) && !cell.contains(node))
                .findFirst()
                .orElseThrow();
        assertThat(inCell).isNotEmpty();
    }

    /// Three nodes commit alone, and one of them loses its disk. It restarts beside the two that lag, while the
    /// directory is frozen and clients ask it for outcomes.
    @Test
    void aWipedNodeDoesNotVoteInWhateverOrderItLearnsOfItsGroups() {
        List<Integer> intact = cell.subList(0, 2);
        int wiped = cell.get(2);
        List<Integer> behind = cell.subList(3, 5);
        var client = cluster.clientOf(bystander);
        List<ConfirmedWrite> earlier = ConfirmedWrite.toEach(collections, client);
        behind.forEach(nodes::kill);
        List<ConfirmedWrite> writes = ConfirmedWrite.toEach(inCell, client);
        cell.subList(0, 3).forEach(nodes::kill);
        nodes.wipe(wiped);
        cluster.start(behind);

        directory.forEach(nodes::pause);
        nodes.start(wiped);
        Await.until("it knows who it is", () -> cluster.status(wiped).getState() != NodeStatus.State.EMPTY);
        pester(wiped, earlier, Duration.ofSeconds(2));
        directory.forEach(nodes::resume);
        pester(wiped, earlier, Duration.ofSeconds(1));

        ConfirmedWrite.assertNoneDenied(writes, client, SILENCE);
        cluster.start(intact);
        writes.forEach(write -> write.assertServed(client));
        cluster.awaitFullStrength();
    }

    @Test
    void aCellThatLosesEveryDiskRefusesWorkAndStatusSaysSo(@TempDir Path lost) {
        var client = cluster.clientOf(bystander);
        // The names are spread over the ledger's shards, a third of which are in the cell.
        List<ConfirmedWrite> writes = ConfirmedWrite.toEach(collections, client);
        cell.forEach(nodes::kill);
        for (int node : cell) {
            nodes.forgetPosition(node);
            nodes.copyData(node, lost.resolve("node-" + node));
            nodes.wipe(node);
        }

        cluster.start(cell);
        Await.until(
                "they know their groups",
                () -> cell.stream().allMatch(node -> cluster.status(node).getGroupsHeld() > inCell.size()));

        ConfirmedWrite.assertNoneDenied(writes, client, SILENCE);
        Command.Result status = landfall("status", "--cluster", cluster.addresses());
        assertThat(status.exit()).as(status.out()).isEqualTo(1);
        assertThat(status.out()).contains("No member of", "with the disks that they had");

        cell.forEach(nodes::kill);
        cell.forEach(node -> nodes.restoreData(node, lost.resolve("node-" + node)));
        cluster.start(cell);
        writes.forEach(write -> write.assertServed(client));
    }

    @Test
    void resumeDoesNotSayThatAClusterServesWhileTheDirectorysCellIsOff() {
        directory.forEach(nodes::kill);

        Command.Result resume = landfall("resume", cluster.addresses(), "--wait", 0);

        assertThat(resume.exit()).as(resume.out()).isEqualTo(1);
        assertThat(resume.out()).contains("UNREACHABLE");
    }

    /// An outcome names collections that the empty node does not know, so it fetches the catalog on the loop of that
    /// ledger shard. With the directory frozen, such fetches pile up on every loop and are then answered at once.
    private static void pester(int node, List<ConfirmedWrite> writes, Duration time) {
        Http http = cluster.http(node);
        Await.during("the node runs", time, () -> {
            for (ConfirmedWrite write : writes) {
                var _ = http.send("GET", "/v1/transactions/" + write.id(), "");
            }
            return cluster.nodes().isRunning(node);
        });
    }
}
