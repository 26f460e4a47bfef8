package io.landfall.cli;

import io.landfall.api.NodeStatus;
import io.landfall.local.Admins;
import io.landfall.local.ClusterException;
import io.landfall.local.Formation;
import io.landfall.local.Health;
import io.landfall.local.Hosts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "init", description = "Forms a cluster from running, empty nodes. Harmless to repeat.")
final class InitCommand implements Callable<Integer> {
    @Parameters(
            split = ",",
            converter = Address.class,
            paramLabel = "HOST:PORT",
            description = "Every node's API address.")
    List<String> listed = new ArrayList<>();

    @Option(
            names = "--cluster",
            split = ",",
            converter = Address.class,
            paramLabel = "HOST:PORT",
            description = "The same, as an option.")
    List<String> named = new ArrayList<>();

    @Option(names = "--hosts", paramLabel = "FILE", description = "The same, from the file of `landfall host up`.")
    @Nullable
    Path hosts;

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
        List<String> founders = Stream.of(
                        named,
                        listed,
                        hosts == null ? List.<String>of() : Hosts.read(hosts).apis())
                .flatMap(List::stream)
                .toList();
        if (founders.isEmpty()) {
            throw new ClusterException("name every node's API address, as in: init a:7400 b:7400 c:7400 d:7400 e:7400");
        }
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
            boolean serving = admins.awaitAll(founders, limit, status -> status.getState() == NodeStatus.State.SERVING);
            new StatusReport(Health.ask(admins, founders)).print(json);
            if (!serving) {
                throw new ClusterException("not every node serves; check that they can reach each other's peer ports."
                        + " An empty node that is no founder can join only through: landfall replace");
            }
            return 0;
        }
    }
}
