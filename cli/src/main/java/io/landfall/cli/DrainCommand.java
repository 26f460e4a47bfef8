package io.landfall.cli;

import io.landfall.api.DrainRequest;
import io.landfall.api.NodeInfo;
import io.landfall.local.Admins;
import io.landfall.local.Health;
import io.landfall.local.Resizing;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "drain",
        description = {
            "Moves every group off a node, running or dead, and retires it for good.",
            "Waits until it is safe to remove. Safe to interrupt, and to repeat."
        })
final class DrainCommand implements Runnable {
    @Parameters(paramLabel = "NODE", description = "Its ID, as status shows it.")
    int id;

    @Option(names = "--cancel", description = "Ends an unfinished drain. The node gets its share again.")
    boolean cancel;

    /// Lets a drain end where the remaining nodes cannot keep groups spread over zones. There is no gain to
    /// measure. Off, because the loss of one zone could then stop those groups. Turn it on when a zone is gone
    /// for good. See journal/bugs/drain-waits-in-silence.md and journal/bugs/small-zone.md.
    @Option(names = "--force", description = "Even if groups would then no longer survive the loss of a zone.")
    boolean force;

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--json", description = "Prints the status as JSON.")
    boolean json;

    @Override
    public void run() {
        try (Admins admins = new Admins()) {
            List<String> seeds = Health.ask(admins, cluster.addresses()).reachable();
            Resizing resizing = new Resizing(admins, seeds);
            NodeInfo node = resizing.drain(DrainRequest.newBuilder()
                    .setNode(id)
                    .setCancel(cancel)
                    .setForce(force)
                    .build());
            if (!cancel) {
                resizing.awaitDrained(node, MoveProgress.NO_LIMIT, new MoveProgress());
            }
            System.err.println("Node " + id + (cancel ? " stays." : " is drained. It is safe to stop and remove."));
            new StatusReport(Health.ask(admins, seeds)).print(json);
        }
    }
}
