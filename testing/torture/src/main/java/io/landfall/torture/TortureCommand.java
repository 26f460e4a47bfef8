package io.landfall.torture;

import io.landfall.checker.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "torture",
        description = "Breaks real nodes under load, and judges each promise by what clients were told.")
@SuppressWarnings("NullAway.Init")
public final class TortureCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Option(names = "--scenario", description = "One of ${COMPLETION-CANDIDATES}. The default is the first.")
    private @Nullable Scenario scenario;

    @Option(
            names = "--cluster",
            split = ",",
            paramLabel = "HOST:PORT",
            description = "Every node of a running cluster. It gets the load, in new collections, but no faults.")
    private @Nullable List<String> cluster;

    @Option(names = "--seed", description = "Decides the faults and the traffic. Random by default.")
    private long seed = ThreadLocalRandom.current().nextLong(1_000_000);

    @Option(
            names = "--rate",
            defaultValue = "" + TorturePlan.DEFAULT_RATE,
            description = "Clients started each second. Default: ${DEFAULT-VALUE}.")
    private int rate;

    @Option(
            names = "--seconds",
            defaultValue = "60",
            description = "Of load and faults, where a scenario has no end of its own. Default: ${DEFAULT-VALUE}.")
    private int seconds;

    @Option(
            names = "--nodes",
            description = "The founders of lifetime and disasters, from 5 to 30. By default the seed decides.")
    private int nodes;

    @Option(
            names = "--episodes",
            split = ",",
            paramLabel = "NAME",
            description = "Makes lifetime or disasters play only these, as their progress names them.")
    private Set<String> episodes = new HashSet<>();

    @Option(
            names = "--heal-seconds",
            defaultValue = "" + TorturePlan.DEFAULT_PATIENCE_SECONDS,
            description = "How long the cluster may take to recover. Default: ${DEFAULT-VALUE}.")
    private int healSeconds;

    @Option(
            names = "--dir",
            description = "Keeps the history and the nodes' logs here. Without it, they are kept only after a failure.")
    private @Nullable Path dir;

    @Option(
            names = "--convoys",
            negatable = true,
            description = "Gives the nodes this option. Default: only in the scenario of that name.")
    private @Nullable Boolean convoys;

    @Option(names = "--json", description = "Prints the verdicts as JSON.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        if (rate < 1 || seconds < 1 || healSeconds < 1) {
            throw new ParameterException(spec.commandLine(), "--rate, --seconds and --heal-seconds must be at least 1");
        }
        if (nodes != 0 && (nodes < Lifetime.MIN_NODES || nodes > Lifetime.MAX_NODES)) {
            throw new ParameterException(spec.commandLine(), "--nodes must be from 5 to 30");
        }
        if (cluster != null && scenario != null) {
            throw new ParameterException(
                    spec.commandLine(), "a scenario needs a cluster of its own; leave out --cluster");
        }
        if (convoys != null && cluster != null) {
            throw new ParameterException(spec.commandLine(), "the nodes of --cluster have their own options");
        }
        boolean withConvoys = Objects.requireNonNullElse(convoys, scenario == Scenario.CONVOYS);
        if (!withConvoys && scenario == Scenario.CONVOYS) {
            throw new ParameterException(spec.commandLine(), "this scenario needs convoys; leave out --no-convoys");
        }
        var plan = new TorturePlan(
                seed, rate, Duration.ofSeconds(seconds), Duration.ofSeconds(healSeconds), nodes, episodes, withConvoys);
        Path evidence = dir != null ? dir : Files.createTempDirectory("landfall-torture");
        var torture =
                new Torture(plan, evidence, dir != null, spec.commandLine().getErr()::println);
        Report report = cluster != null
                ? torture.existing(cluster)
                : torture.local(Objects.requireNonNullElse(scenario, Scenario.MIXED));
        if (dir == null && report.passed()) {
            Files.delete(evidence);
        }
        spec.commandLine().getOut().println(json ? report.toJson() : report.toString());
        return report.passed() ? 0 : 1;
    }
}
