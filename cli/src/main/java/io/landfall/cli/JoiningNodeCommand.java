package io.landfall.cli;

import io.landfall.api.NodeInfo;
import io.landfall.local.Admins;
import io.landfall.local.Resizing;
import io.landfall.server.process.NodeCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// `landfall node`, with the one option that makes it a client of other nodes.
@Command(name = "node")
final class JoiningNodeCommand extends NodeCommand {
    private static final int TRIES_BETWEEN_COMPLAINTS = 15;
    private static final Duration PAUSE = Duration.ofSeconds(2);

    @Option(
            names = "--join",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "If this node is empty, it joins the cluster of any of these nodes.")
    List<String> seeds = new ArrayList<>();

    /// The directory answers by inviting the node, as peers invite any that is empty.
    @Override
    protected void started(NodeInfo self, BooleanSupplier isEmpty) {
        if (seeds.isEmpty()) {
            return;
        }
        try (Admins admins = new Admins()) {
            for (int tries = 0; isEmpty.getAsBoolean(); tries++) {
                boolean asked = new Resizing(admins, seeds).tryToJoin(self).isPresent();
                if (tries % TRIES_BETWEEN_COMPLAINTS == (asked ? TRIES_BETWEEN_COMPLAINTS - 1 : 0)
                        && isEmpty.getAsBoolean()) {
                    System.err.println(
                            asked
                                    ? "landfall: this node has joined, but its peers have not reached it at "
                                            + self.getPeer()
                                    : "landfall: no cluster answers at " + String.join(", ", seeds)
                                            + "; still trying to join");
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }
}
