package io.landfall.local;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.api.ReplaceRequest;
import io.landfall.api.StatusRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/// Replaces a dead node with an empty one. The cluster finishes by itself once it has decided, so it is safe to
/// interrupt this and to run it again.
public final class Replacement {
    private final Admins admins;
    private final List<String> cluster;
    private final int dead;

    public Replacement(Admins admins, List<String> cluster, int dead) {
        this.admins = admins;
        this.cluster = cluster;
        this.dead = dead;
    }

    /// Fails unless the node exists and does not answer.
    public NodeInfo requireDead() {
        Health health = Health.ask(admins, cluster);
        NodeInfo node = health.nodes().stream()
                .filter(known -> known.getId() == dead)
                .findFirst()
                .orElseThrow(() -> new ClusterException("the cluster has no node " + dead + "; status lists them"));
        if (!isLeaving(node) && health.statusOf(node).isPresent()) {
            throw new ClusterException("node " + dead + " is running at " + node.getApi() + "; stop it first");
        }
        return node;
    }

    /// Returns once the directory has decided.
    public void decide(String replacementApi) {
        NodeInfo old = requireDead();
        NodeStatus replacement = admins.status(replacementApi, false)
                .orElseThrow(() -> new ClusterException(
                        "no node answers at " + replacementApi + "; start one there with an empty data folder"));
        Health health = Health.ask(admins, cluster);
        boolean mayBeARepeat = isLeaving(old) && health.cluster().equals(Optional.of(replacement.getCluster()));
        if (replacement.getState() != NodeStatus.State.EMPTY && !mayBeARepeat) {
            throw new ClusterException("the node at " + replacementApi
                    + " already belongs to a cluster; start one with an empty data folder");
        }
        Resizing resizing = new Resizing(admins, health.reachable());
        ReplaceRequest.Builder request =
                ReplaceRequest.newBuilder().setDead(dead).setReplacement(replacement.getSelf());
        request.setCatalogVersion(resizing.catalogVersion());
        var _ = resizing.askAny(admin -> admin.replace(request.build())).orElseThrow(Resizing::noDirectory);
    }

    /// Returns the new node's ID once no group is moving, and the old node is retired.
    public int await(String replacementApi, Duration limit, Resizing.Progress progress) {
        Set<String> said = new HashSet<>();
        boolean done = Poll.until(limit, () -> {
            Health health = Health.ask(admins, cluster);
            requireNotCancelled(health, replacementApi);
            List<NodeStatus> statuses = health.nodes().stream()
                    .filter(node -> !node.getRetired())
                    .flatMap(node -> health.statusOf(node).stream())
                    .toList();
            int moving = statuses.stream()
                    .mapToInt(NodeStatus::getGroupsMoving)
                    .max()
                    .orElse(0);
            int counting = (int) health.groups().stream()
                    .filter(group -> group.voters().contains(dead))
                    .count();
            progress.groupsLeft(Math.max(moving, counting));
            health.unreached().filter(said::add).ifPresent(progress::stalled);
            boolean retired = health.nodes().stream().anyMatch(node -> node.getId() == dead && node.getRetired());
            return retired && moving + counting == 0 && serving(replacementApi).isPresent();
        });
        if (!done) {
            throw new ClusterException(
                    "groups are still moving off node " + dead + "; they go on, and status shows it");
        }
        return admins.at(replacementApi)
                .status(StatusRequest.getDefaultInstance())
                .getSelf()
                .getId();
    }

    /// The old node begins to drain before the new one is added, so a catalog that has the new one is late enough.
    private void requireNotCancelled(Health health, String replacementApi) {
        boolean isAdded = admins.status(replacementApi, false)
                .filter(fresh -> health.nodes().stream()
                        .anyMatch(node -> node.getId() > dead
                                && !node.getRetired()
                                && node.getPeer().equals(fresh.getSelf().getPeer())))
                .isPresent();
        if (isAdded && health.nodes().stream().anyMatch(node -> node.getId() == dead && !isLeaving(node))) {
            throw Resizing.cancelled(dead);
        }
    }

    private static boolean isLeaving(NodeInfo node) {
        return node.getRetired() || node.getDraining();
    }

    private Optional<NodeStatus> serving(String address) {
        return admins.status(address, false)
                .filter(status -> status.getState() == NodeStatus.State.SERVING && status.getGroupsCatchingUp() == 0);
    }
}
