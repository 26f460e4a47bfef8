package io.landfall.cli;

import static java.util.Objects.requireNonNull;

import io.landfall.api.NodeInfo;
import io.landfall.local.Admins;
import io.landfall.local.Poll;
import io.landfall.local.Resizing;
import io.landfall.server.process.EnvironmentDefaults;
import io.landfall.server.process.NodeCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/// `landfall node`, with the one option that makes it a client of other nodes.
@Command(
        name = "node",
        defaultValueProvider = EnvironmentDefaults.class,
        footer = "%nLANDFALL_NODE_MAX_HOLD sets --max-hold, and so on. The command line wins.")
final class JoiningNodeCommand extends NodeCommand {
    private static final int TRIES_BETWEEN_COMPLAINTS = 15;
    private static final Duration PAUSE = Duration.ofSeconds(2);
    private static final Duration FOR_PEERS_TO_CALL = Duration.ofSeconds(5);

    @Spec
    @Nullable
    CommandSpec spec;

    @Option(
            names = "--join",
            split = ",",
            converter = Address.class,
            paramLabel = "HOST:PORT",
            description = "If this node is empty, it joins the cluster of any of these nodes.")
    List<String> seeds = new ArrayList<>();

    /// The directory answers by inviting the node, as peers invite any that is empty.
    @Override
    protected void started(NodeInfo self, BooleanSupplier isEmpty) {
        if (seeds.isEmpty() || !isEmpty.getAsBoolean()) {
            return;
        }
        try {
            CredentialOptions.read(requireNonNull(spec).commandLine().getParseResult());
            join(self, isEmpty);
        } catch (RuntimeException refused) {
            // A member that has lost its disk needs no token, since its peers invite it.
            if (!Poll.until(FOR_PEERS_TO_CALL, () -> !isEmpty.getAsBoolean())) {
                throw refused;
            }
        }
    }

    private void join(NodeInfo self, BooleanSupplier isEmpty) {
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
