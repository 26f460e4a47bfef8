package io.landfall.bench;

import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.landfall.api.AdminGrpc;
import io.landfall.api.GroupStatus;
import io.landfall.api.HopsRequest;
import io.landfall.api.HopsResponse;
import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.StatusRequest;
import io.landfall.bench.team.Team;
import io.landfall.client.Credentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.LongStream;

/// The nodes of a cluster, found through any one of them, and what each has used.
final class NodeMeters implements AutoCloseable {
    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final List<String> addresses;
    /// This generator's share.
    private final List<String> metered;

    NodeMeters(List<String> seeds, Team team) {
        addresses = seeds.stream()
                .flatMap(seed -> status(seed, 10, true).stream())
                .filter(status -> status.getNodesCount() > 0)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("no cluster answers at " + String.join(",", seeds)
                        + ". Start one with ./landfall cluster up, or give its address with --cluster."))
                .getNodesList()
                .stream()
                .filter(node -> !node.getRetired())
                .map(NodeInfo::getApi)
                .toList();
        metered = addresses.stream().filter(team::owns).toList();
    }

    /// One generator's, such that those of all generators are spread evenly over the nodes.
    List<String> gateways(int count, int generator, int generators) {
        if (count >= addresses.size()) {
            return addresses;
        }
        return LongStream.range(0, count)
                .map(nth -> (nth * generators + generator) * addresses.size() / ((long) count * generators))
                .mapToObj(index -> addresses.get((int) index))
                .toList();
    }

    Map<String, NodeStatus> meters() {
        return statuses(metered);
    }

    /// Asks all at once, and leaves out those that do not answer.
    private Map<String, NodeStatus> statuses(List<String> nodes) {
        var statuses = nodes.stream()
                .map(node -> CompletableFuture.supplyAsync(() -> status(node, 2, false), Thread::startVirtualThread))
                .toList();
        Map<String, NodeStatus> used = new HashMap<>();
        for (int i = 0; i < nodes.size(); i++) {
            String node = nodes.get(i);
            statuses.get(i).join().ifPresent(status -> used.put(node, status));
        }
        return used;
    }

    /// The addresses of the nodes that answer and vote in each group, by its name.
    Map<String, List<String>> voters() {
        var request =
                StatusRequest.newBuilder().setGroups(true).setWithoutNodes(true).build();
        var statuses = addresses.stream()
                .map(node -> CompletableFuture.supplyAsync(
                        () -> ask(node, 5, admin -> admin.status(request)), Thread::startVirtualThread))
                .toList();
        Map<String, List<String>> voters = new HashMap<>();
        for (int i = 0; i < addresses.size(); i++) {
            NodeStatus status = statuses.get(i).join().orElse(NodeStatus.getDefaultInstance());
            for (GroupStatus group : status.getGroupsList()) {
                if (!group.getCatchingUp()
                        && group.getVotersList().contains(status.getSelf().getId())) {
                    voters.computeIfAbsent(group.getName(), _ -> new ArrayList<>())
                            .add(addresses.get(i));
                }
            }
        }
        return voters;
    }

    /// For how long the cluster keeps changes, unless for ever. A node's catalog may lag, so any node's word counts.
    Optional<Duration> retentionOfChanges() {
        return statuses(addresses).values().stream()
                .map(status -> status.getRetention().getChanges())
                .map(kept -> Duration.ofSeconds(kept.getSeconds(), kept.getNanos()))
                .filter(Duration::isPositive)
                .min(Duration::compareTo);
    }

    private Optional<NodeStatus> status(String address, int seconds, boolean withNodes) {
        var request = StatusRequest.newBuilder().setWithoutNodes(!withNodes).build();
        return ask(address, seconds, admin -> admin.status(request));
    }

    List<String> addresses() {
        return addresses;
    }

    Optional<HopsResponse> hops(String address, HopsRequest request) {
        return ask(address, 10, admin -> admin.hops(request));
    }

    private <T> Optional<T> ask(String address, int seconds, Function<AdminGrpc.AdminBlockingStub, T> call) {
        ManagedChannel channel = channels.computeIfAbsent(
                address, _ -> Credentials.defaults().channelTo(address).build());
        try {
            return Optional.of(
                    call.apply(AdminGrpc.newBlockingStub(channel).withDeadlineAfter(seconds, TimeUnit.SECONDS)));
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
