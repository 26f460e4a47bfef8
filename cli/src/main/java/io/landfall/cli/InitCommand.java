package io.landfall.cli;

import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import io.landfall.local.ClusterException;
import io.landfall.local.Formation;
import io.landfall.local.Health;
import io.landfall.local.ListedNode;
import io.landfall.local.Resumption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Forms a cluster from running, empty nodes. Harmless to repeat.")
final class InitCommand implements Callable<Integer> {
    @Mixin
    NodeList nodes = new NodeList();

    @Option(names = "--cluster-id", paramLabel = "ID", description = "If the nodes were given one (default: random).")
    String clusterId = UUID.randomUUID().toString();

    @Option(names = "--ledger-shards", paramLabel = "N", description = "Fixed for the life of the cluster.")
    int ledgerShards;

    @Option(names = "--wait", paramLabel = "S", description = "Seconds to wait for the nodes (default: 60).")
    int waitSeconds = 60;

    @Option(names = "--json", description = "Prints the status as JSON.")
    boolean json;

    @Override
    public Integer call() {
        List<String> founders = nodes.addresses("init");
        Duration limit = Duration.ofSeconds(waitSeconds);
        try (Admins admins = new Admins()) {
            var _ = admins.awaitAll(founders, limit, _ -> true);
            Map<String, NodeStatus> statuses = admins.statuses(founders, false);
            for (String founder : founders) {
                if (!statuses.containsKey(founder)) {
                    throw new ClusterException("no node answers at " + founder + "; start it with: landfall node");
                }
            }
            if (statuses.values().stream().map(NodeStatus::getSelf).distinct().count() < founders.size()) {
                throw new ClusterException("one node is named twice; name each once");
            }
            boolean formed = Formation.formIfEmpty(admins, statuses, clusterId, ledgerShards);
            System.err.println(formed ? "Formed a new cluster." : "The cluster was formed already.");
            List<ListedNode> listed = statuses.entrySet().stream()
                    .map(answer -> ListedNode.answering(answer.getKey(), answer.getValue()))
                    .toList();
            // Founders that were rebooted before they first met cannot tell that they are new.
            Resumption anew = new Resumption(admins, listed, true);
            boolean serving = admins.awaitAll(founders, limit, status -> {
                if (status.getAwaitsOrderInRun() != 0) {
                    anew.offer();
                }
                return status.getState() == NodeStatus.State.SERVING;
            });
            new StatusReport(Health.ask(admins, founders)).print(json);
            if (!serving) {
                throw new ClusterException("not every node serves; check that they can reach each other's peer ports."
                        + " An empty node that is no founder can join only through: landfall replace");
            }
            return 0;
        }
    }
}
