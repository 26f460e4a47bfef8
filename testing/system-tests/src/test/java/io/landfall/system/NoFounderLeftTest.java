package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// All five founders have been drained, so their addresses lead to no member.
class NoFounderLeftTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5, settings -> settings.withLedgerShards(2));

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void aWipedNodeFindsTheClusterAndEmptyRetiredMachinesFormNoOther() {
        ConfirmedWrite write = ConfirmedWrite.to(cluster.newCollection("orders"), cluster.client());
        List<Integer> founders = nodes.members();
        List<Integer> successors = Stream.generate(nodes::addSpare).limit(5).toList();
        successors.forEach(
                node -> nodes.launchWith(node, List.of("--join", nodes.node(0).api())));
        successors.forEach(nodes::awaitServing);
        successors.forEach(nodes::enrol);
        Await.until(
                "the directory has heard from all ten",
                () -> cluster.statuses()
                        .allMatch(status -> status.getNodesCount() == 10
                                && status.getNodesList().stream().noneMatch(NodeInfo::getAbsent)));
        founders.stream()
                .map(node -> CompletableFuture.runAsync(
                        () -> nodes.drain(node, Await.LIMIT, _ -> {}), Thread::startVirtualThread))
                .toList()
                .forEach(CompletableFuture::join);
        for (int node : founders) {
            nodes.kill(node);
            nodes.retire(node);
            nodes.wipe(node);
        }
        cluster.awaitFullStrength();
        int leader = cluster.leaderOf("directory/0");
        int victim = successors.stream()
                .filter(node -> nodes.node(node).id() != leader)
                .findFirst()
                .orElseThrow();
        int id = nodes.node(victim).id();
        nodes.kill(victim);
        nodes.wipe(victim);

        // The retired machines are there first, so they could take the empty node for one of their own.
        cluster.start(founders);
        nodes.start(victim);

        Await.during(
                "no retired machine serves",
                Duration.ofSeconds(6),
                () -> founders.stream()
                        .flatMap(node -> nodes.status(node).stream())
                        .noneMatch(
                                status -> status.getState() == NodeStatus.State.SERVING || status.getGroupsHeld() > 0));
        write.assertNotDenied(cluster.clientOf(founders.getFirst()), Duration.ofSeconds(1));
        write.assertServed(cluster.clientOf(victim));
        // This one was given only the founders.
        write.assertServed(cluster.client());
        cluster.awaitFullStrength();
        assertThat(cluster.status(victim).getSelf().getId()).isEqualTo(id);
    }
}
