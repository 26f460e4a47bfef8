package io.landfall.cli;

import io.landfall.local.Admins;
import io.landfall.local.Health;
import io.landfall.local.Replacement;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "replace",
        description = {
            "Replaces a dead node for good, with a running, empty one.",
            "Waits until every group has moved. Safe to interrupt, and to repeat."
        })
final class ReplaceCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "NODE", description = "The dead node's ID, as status shows it.")
    int dead;

    @Parameters(index = "1", paramLabel = "HOST:PORT", description = "The empty node's API address.")
    String replacementApi = "";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = "Prints the status as JSON.")
    boolean json;

    @Override
    public void run() {
        try (Admins admins = new Admins()) {
            List<String> seeds = Health.ask(admins, cluster.addresses()).reachable();
            Replacement replacement = new Replacement(admins, seeds, dead);
            replacement.decide(replacementApi);
            int id = replacement.await(replacementApi, MoveProgress.NO_LIMIT, new MoveProgress());
            System.err.println("Node " + id + " has replaced node " + dead + ".");
            new StatusReport(Health.ask(admins, seeds)).print(json);
        }
    }
}
