package io.landfall.local;

import io.landfall.api.NodeInfo;
import io.landfall.api.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/// Brings a local cluster's launched nodes to serve, and notes in `cluster.json` what they say of themselves.
/// Every wait fails at once if the node dies.
record Startup(ClusterFile file, NodeProcesses processes, Admins admins) {
    /// Generous, because five JVMs may be starting on two busy cores.
    private static final Duration LIMIT = Duration.ofMinutes(3);

    /// Forms the cluster only the first time. Later, five empty folders mean that the data is gone.
    void awaitFormed() {
        file.read().members().forEach(node -> awaitAnswer(node.index()));
        ClusterFile.Content content = file.read();
        Map<String, NodeStatus> statuses = statuses();
        if (statuses.size() < content.members().size()
                || statuses.values().stream().anyMatch(status -> status.getState() != NodeStatus.State.EMPTY)) {
            return;
        }
        if (content.formed()) {
            throw new ClusterException("every data folder is empty; restore them, or use another --dir to start anew");
        }
        Formation.formIfEmpty(
                admins, statuses, content.cluster(), content.settings().ledgerShards());
    }

    /// Not for a node that was added and has yet to replace one, nor for one that was replaced behind our back.
    void awaitAllServing() {
        List<NodeInfo> known = statuses().values().stream()
                .flatMap(status -> status.getNodesList().stream())
                .toList();
        for (LocalNode node : file.read().members()) {
            List<NodeInfo> mentions = known.stream()
                    .filter(info -> info.getApi().equals(node.api()))
                    .toList();
            if (mentions.stream().anyMatch(NodeInfo::getRetired)) {
                processes.kill(List.of(node));
                file.update(content -> content.with(node.asRetired()));
            } else if (node.index() < file.read().settings().nodes() || !mentions.isEmpty()) {
                awaitServing(node.index());
            }
        }
    }

    /// Does what a deployment's timer does, and returns any refusal. `cluster.json` is on no node's disk.
    Optional<String> offerTheList() {
        Map<String, NodeStatus> statuses = statuses();
        if (statuses.values().stream().allMatch(status -> status.getAwaitsOrderInRun() == 0)) {
            return Optional.empty();
        }
        // IDs are given in order, so the first that a node lacks is the count of those that it knows.
        if (statuses.values().stream()
                .anyMatch(status -> status.getAwaitsOrderInRun() != 0
                        && file.hasJoined(status.getFounding(), status.getNodesCount()))) {
            return Optional.of(
                    "these data folders are older than a node that has joined; start every node that you run,"
                            + " and give `landfall resume` the whole list");
        }
        List<ListedNode> listed = file.read().members().stream()
                .map(LocalNode::api)
                .filter(api -> !hasYetToJoin(api, statuses))
                .map(ListedNode::parse)
                .toList();
        if (!file.read().formed()) {
            // No node has been seen to serve, so this is still the first `up`.
            new Resumption(admins, listed, true).offer();
        }
        Resumption resumption = new Resumption(admins, listed, false);
        resumption.offer();
        return resumption.refusal();
    }

    private static boolean hasYetToJoin(String api, Map<String, NodeStatus> statuses) {
        return statuses.get(api) instanceof NodeStatus own
                && own.getState() == NodeStatus.State.EMPTY
                && statuses.values().stream()
                        .flatMap(status -> status.getNodesList().stream())
                        .noneMatch(node -> !node.getRetired() && node.getApi().equals(api));
    }

    void awaitAnswer(int index) {
        await(index, "answer", _ -> true);
    }

    void awaitServing(int index) {
        await(index, "serve", status -> {
            boolean serves = status.getState() == NodeStatus.State.SERVING;
            if (!serves) {
                var _ = offerTheList();
            }
            return serves;
        });
    }

    private void await(int index, String verb, Predicate<NodeStatus> wanted) {
        LocalNode node = file.read().node(index);
        boolean reached = Poll.until(LIMIT, () -> {
            Optional<NodeStatus> status = admins.status(node.api(), false);
            processes.requireRunning(node);
            status.ifPresent(answer -> noteIdentity(index, answer));
            return status.filter(wanted).isPresent();
        });
        if (!reached) {
            String state =
                    admins.status(node.api(), false).map(Startup::describe).orElse("silent")
                            + offerTheList().map(why -> ", and " + why).orElse("");
            throw new ClusterException("node %d did not %s within %d minutes: it is %s (see %s)"
                    .formatted(index, verb, LIMIT.toMinutes(), state, node.log()));
        }
    }

    private void noteIdentity(int index, NodeStatus status) {
        int id = status.getSelf().getId();
        ClusterFile.Content noted = file.read();
        if (status.getState() != NodeStatus.State.EMPTY && noted.node(index).id() != id) {
            file.update(content -> content.with(content.node(index).withId(id)));
        }
        boolean wasLed = status.getState() == NodeStatus.State.SERVING || status.getCatalogVersion() > 0;
        if (wasLed && !noted.formed()) {
            file.update(ClusterFile.Content::asFormed);
        }
    }

    private Map<String, NodeStatus> statuses() {
        return admins.statuses(
                file.read().members().stream().map(LocalNode::api).toList(), false);
    }

    private static String describe(NodeStatus status) {
        return status.getState()
                + (status.getWaitingForCount() > 0 ? ", waiting for " + status.getWaitingForList() : "");
    }
}
