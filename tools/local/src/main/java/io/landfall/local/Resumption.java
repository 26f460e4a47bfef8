package io.landfall.local;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.landfall.api.NodeStatus;
import io.landfall.api.ResumeRequest;
import io.landfall.api.SeenStatus;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/// Gives a cold start the operator's list of nodes. Each waiting member of the directory checks it for itself.
public final class Resumption {
    /// Long enough for nodes that have just started to exchange catalogs, and to tell an empty one who it is.
    private static final Duration REFUSAL_STANDS_AFTER = Duration.ofSeconds(15);

    private final Admins admins;
    private final List<ListedNode> nodes;
    private final List<String> addresses;
    private final boolean isNew;
    private Optional<String> refusal = Optional.empty();
    private long refusedSinceNanos;

    /// @param isNew whether the operator says that the cluster has never served
    public Resumption(Admins admins, List<ListedNode> nodes, boolean isNew) {
        this.admins = admins;
        this.nodes = nodes.stream().distinct().toList();
        addresses = nodes.stream().map(ListedNode::reachedAt).distinct().toList();
        this.isNew = isNew;
    }

    /// Gives the order to each node that waits for one now. Harmless at any time.
    public void offer() {
        Map<String, NodeStatus> waiting = new LinkedHashMap<>(admins.statuses(addresses, false));
        waiting.values().removeIf(status -> status.getAwaitsOrderInRun() == 0);
        refusedSinceNanos = refusal.isPresent() ? refusedSinceNanos : System.nanoTime();
        refusal = Optional.empty();
        if (!waiting.isEmpty()) {
            // What a node held before one of those runs began would prove nothing, so all are asked again.
            ResumeRequest.Builder order = orderWith(admins.statuses(addresses, false));
            waiting.forEach((address, status) ->
                    give(address, order.setRun(status.getAwaitsOrderInRun()).build()));
        }
    }

    /// Offers it again and again, and returns whether the wait ended in time. Fails if the order stays refused.
    public boolean offerUntil(Duration limit, BooleanSupplier done) {
        boolean ended = Poll.until(limit, () -> {
            if (done.getAsBoolean()) {
                return true;
            }
            offer();
            if (System.nanoTime() - refusedSinceNanos > REFUSAL_STANDS_AFTER.toNanos()) {
                requireNoRefusal();
            }
            return false;
        });
        if (!ended) {
            requireNoRefusal();
        }
        return ended;
    }

    /// Why the last offer was refused, if it was.
    Optional<String> refusal() {
        return refusal;
    }

    private void requireNoRefusal() {
        if (refusal.isPresent()) {
            throw new ClusterException(refusal.get() + ". See \"A refused list\" in docs/operating/failures.md");
        }
    }

    private ResumeRequest.Builder orderWith(Map<String, NodeStatus> answers) {
        ResumeRequest.Builder order = ResumeRequest.newBuilder().setIsNew(isNew);
        for (ListedNode node : nodes) {
            ResumeRequest.Listed.Builder listed = order.addNodesBuilder().setAddress(node.address());
            if (answers.get(node.reachedAt()) instanceof NodeStatus status) {
                listed.setStatus(SeenStatus.of(status));
            }
        }
        return order;
    }

    private void give(String address, ResumeRequest order) {
        try {
            var _ = admins.at(address).resume(order);
        } catch (StatusRuntimeException e) {
            Status status = e.getStatus();
            switch (status.getCode()) {
                case FAILED_PRECONDITION -> refusal = Optional.of(String.valueOf(status.getDescription()));
                case UNAUTHENTICATED, PERMISSION_DENIED, INVALID_ARGUMENT -> throw e;
                // If the others cannot go on without this one, it is still waiting at the next offer.
                default -> {}
            }
        }
    }
}
