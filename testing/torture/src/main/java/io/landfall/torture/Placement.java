package io.landfall.torture;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import io.landfall.local.ClusterException;
import io.landfall.local.Health;
import io.landfall.local.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/// Which nodes hold which groups, as an operator learns it from `status`. Nodes are named by their index.
final class Placement {
    /// The directory starts to move groups a few seconds after the nodes have changed.
    private static final Duration QUIET = Duration.ofSeconds(7);

    private final Run run;
    private final Nodes nodes;
    private String lastSeen = "";
    private long lastChangeNanos;

    Placement(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
    }

    /// Waits until `status` says that any two nodes may fail, which the manual asks for before a disk is risked.
    void awaitFullStrength() {
        if (!run.await(() -> isAtFullStrength(run.watch().health()))) {
            throw stuck("the cluster cannot take two failures again");
        }
    }

    /// Waits for full strength, and until no group has moved for a while.
    void awaitSettled() {
        if (!run.await(this::isSettled)) {
            throw stuck("the cluster does not settle at full strength");
        }
    }

    /// The voters of each group of which a member answers, by the group's name.
    Map<String, List<Integer>> voters() {
        return votersIn(run.watch().health());
    }

    List<Integer> votersOf(String group) {
        return voters().getOrDefault(group, List.of());
    }

    /// The voters of a random group, in a random order.
    List<Integer> votersOfAnyGroup(RandomGenerator random) {
        List<List<Integer>> all = List.copyOf(voters().values());
        var voters = new ArrayList<>(all.get(random.nextInt(all.size())));
        Collections.shuffle(voters, random);
        return voters;
    }

    boolean isAnyGroupMoving() {
        return run.watch().statuses().stream().anyMatch(status -> status.getGroupsMoving() > 0);
    }

    /// What the directory has on record about the node.
    Optional<NodeInfo> recordOf(int node) {
        int id = nodes.cluster().node(node).id();
        return run.watch().health().nodes().stream()
                .filter(known -> known.getId() == id)
                .findFirst();
    }

    private boolean isAtFullStrength(Health health) {
        nodes.noticeExits();
        List<NodeStatus> statuses = run.watch().statuses();
        return health.failuresTolerated() >= 2
                && statuses.size() >= nodes.all().size()
                && statuses.stream().allMatch(Watch::serves);
    }

    private boolean isSettled() {
        Health health = run.watch().health();
        String seen = health.nodes() + " " + votersIn(health);
        long nowNanos = run.recorder().nowNanos();
        if (!seen.equals(lastSeen) || isAnyGroupMoving()) {
            lastSeen = seen;
            lastChangeNanos = nowNanos;
        }
        return nowNanos - lastChangeNanos >= QUIET.toNanos() && isAtFullStrength(health);
    }

    private Map<String, List<Integer>> votersIn(Health health) {
        Map<Integer, Integer> indexes = nodes.cluster().nodes().stream()
                .filter(node -> !node.retired())
                .collect(Collectors.toMap(LocalNode::id, LocalNode::index));
        var voters = new TreeMap<String, List<Integer>>();
        for (Health.Group group : health.groups()) {
            voters.put(
                    group.name(),
                    group.voters().stream()
                            .filter(indexes::containsKey)
                            .map(indexes::get)
                            .sorted()
                            .toList());
        }
        return voters;
    }

    private ClusterException stuck(String what) {
        List<Health.Group> weak = run.watch().health().groups().stream()
                .filter(group -> !group.led() || group.spare() < 2)
                .limit(3)
                .toList();
        return new ClusterException(what + ": " + weak + "; " + run.watch().describe());
    }
}
