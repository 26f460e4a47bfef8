package io.landfall.cli;

import io.landfall.local.Admins;
import io.landfall.local.Health;
import io.landfall.local.Replacement;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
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
    static final Duration NO_LIMIT = Duration.ofDays(365);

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
            int id = replacement.await(replacementApi, NO_LIMIT, progress());
            System.err.println("Node " + id + " has replaced node " + dead + ".");
            new StatusReport(Health.ask(admins, seeds)).print(json);
        }
    }

    /// Prints how many groups are left, once a second.
    static IntConsumer progress() {
        return new IntConsumer() {
            private long nextNanos = System.nanoTime();

            @Override
            public void accept(int groupsLeft) {
                if (System.nanoTime() - nextNanos >= 0) {
                    nextNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
                    System.err.println("Groups left to move: " + groupsLeft);
                }
            }
        };
    }
}
