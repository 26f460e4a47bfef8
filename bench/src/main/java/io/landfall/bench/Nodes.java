package io.landfall.bench;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.landfall.api.AdminGrpc;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.StatusRequest;
import io.landfall.client.Credentials;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/// The nodes of a cluster, found through any one of them, and the CPU time that each has used.
final class Nodes implements AutoCloseable {
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final List<String> addresses;

    Nodes(List<String> seeds) {
        addresses = seeds.stream()
                .flatMap(seed -> status(seed, 10).stream())
                .filter(status -> status.getNodesCount() > 0)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no cluster answers at " + String.join(",", seeds)
                        + ". Start one with ./landfall cluster up, or give its address with --cluster."))
                .getNodesList()
                .stream()
                .filter(node -> !node.getRetired())
                .map(NodeInfo::getApi)
                .toList();
    }

    List<String> addresses() {
        return addresses;
    }

    /// Asks all at once, and leaves out those that do not answer.
    Map<String, Long> cpuMillis() {
        var statuses = addresses.stream()
                .map(node -> CompletableFuture.supplyAsync(() -> status(node, 2), Thread::startVirtualThread))
                .toList();
        Map<String, Long> used = new HashMap<>();
        for (int i = 0; i < addresses.size(); i++) {
            String node = addresses.get(i);
            statuses.get(i).join().ifPresent(status -> used.put(node, status.getCpuMillis()));
        }
        return used;
    }

    private Optional<NodeStatus> status(String address, int seconds) {
        ManagedChannel channel = channels.computeIfAbsent(
                address, _ -> Credentials.defaults().channelTo(address).build());
        try {
            return Optional.of(AdminGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(seconds, TimeUnit.SECONDS)
                    .status(StatusRequest.getDefaultInstance()));
        } catch (StatusRuntimeException e) {
            Optional<String> refusal = Credentials.refusalIn(e.getStatus());
            if (refusal.isPresent()) {
                throw new IllegalStateException(address + ": " + refusal.get(), e);
            }
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
    }
}
