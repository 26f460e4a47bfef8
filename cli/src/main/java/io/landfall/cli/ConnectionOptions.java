package io.landfall.cli;

import io.landfall.client.Landfall;
import io.landfall.client.Settings;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// What every command that calls the cluster as an application takes.
final class ConnectionOptions {
    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(
            names = "--deadline",
            paramLabel = "TIME",
            defaultValue = "15s",
            converter = Times.class,
            description = "How long to keep trying for an answer (default: ${DEFAULT-VALUE}).")
    Duration deadline = Duration.ZERO;

    @Option(names = "--json", description = "Prints the API's JSON, one object to a line.")
    boolean json;

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    Landfall open() {
        // It would go to `partials` itself, and leave this command to act on the default cluster.
        if (command.parent().userObject() instanceof PartialsCommand
                && command.parent().commandLine().getParseResult().matchedOptions().stream()
                        .anyMatch(option -> !option.inherited())) {
            throw new ParameterException(command.commandLine(), "put the options after '" + command.name() + "'");
        }
        return Landfall.connect(cluster.addresses(), Settings.defaults().withDiscovery(false))
                .withDeadline(deadline);
    }
}
