package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeInfo;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// Nodes that join a local cluster with `node --join` are no members in its `cluster.json`.
class JoinedByHandTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5, settings -> settings.withLedgerShards(1));

    private final LocalCluster nodes = cluster.nodes();

    /// Only two of the five old disks are present members'.
    @Test
    void upStartsNoFormerClusterFromDisksThatPredateThem(@TempDir Path copies) {
        String orders = cluster.newCollection("orders");
        List<Integer> founders = nodes.members();
        ConfirmedWrite.to(orders, cluster.client()).assertServed(cluster.client());
        cluster.awaitFullStrength();
        nodes.down();
        founders.forEach(node -> nodes.copyData(node, copies.resolve("node-" + node)));
        nodes.up();
        List<Integer> leaving = founders.subList(0, 3);
        List<Integer> successors = replaceByHand(leaving);
        ConfirmedWrite write = ConfirmedWrite.to(orders, cluster.clientOf(3));

        nodes.killAll();
        founders.forEach(nodes::forgetPosition);
        founders.forEach(node -> nodes.restoreData(node, copies.resolve("node-" + node)));
        // These are the steps of `up`, which would wait for three minutes before it gave up.
        cluster.start(founders);
        cluster.runTheTimer();
        Await.until("the list is taken or refused", () -> nodes.health().isServing() || isRefusedAsOld());

        write.assertNotDenied(cluster.clientOf(4), Await.LIMIT);
        assertThat(nodes.health().isServing()).isFalse();

        leaving.forEach(nodes::kill);
        cluster.start(successors);
        successors.forEach(nodes::enrol);
        leaving.forEach(nodes::retire);
        nodes.up();
        write.assertServed(cluster.clientOf(4));
    }

    private boolean isRefusedAsOld() {
        return nodes.offerTheList().orElse("").contains("older than a node that has joined");
    }

    private List<Integer> replaceByHand(List<Integer> leaving) {
        List<Integer> successors =
                Stream.generate(nodes::addSpare).limit(leaving.size()).toList();
        successors.forEach(
                node -> nodes.launchWith(node, List.of("--join", nodes.node(0).api())));
        successors.forEach(nodes::awaitServing);
        Await.until(
                "the directory has heard from all",
                () -> cluster.statuses()
                        .allMatch(status ->
                                status.getNodesCount() == nodes.nodes().size()
                                        && status.getNodesList().stream().noneMatch(NodeInfo::getAbsent)));
        leaving.stream()
                .map(node -> CompletableFuture.runAsync(
                        () -> nodes.drain(node, Await.LIMIT, _ -> {}), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        return successors;
    }
}
