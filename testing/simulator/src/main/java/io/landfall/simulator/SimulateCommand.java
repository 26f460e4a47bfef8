package io.landfall.simulator;

import com.google.gson.Gson;
import io.landfall.checker.HistoryFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
        name = "simulate",
        description = "Runs whole nodes on a simulated clock, network and disk, with faults, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    @Nullable
    CommandSpec spec;

    @Option(names = "--seed", paramLabel = "N", description = "Runs this seed alone.")
    @Nullable
    Long seed;

    @Option(names = "--seeds", paramLabel = "COUNT", description = "How many seeds to run (default: 200).")
    int seeds = 200;

    @Option(names = "--from", paramLabel = "N", description = "The first seed (default: 0).")
    long from;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds to run at once (default: half the cores).")
    int threads = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    @Option(names = "--verbose", description = "With --seed: prints every fault, call and answer.")
    boolean verbose;

    @Option(names = "--history", paramLabel = "FILE", description = "With --seed: saves it for `landfall check`.")
    @Nullable
    Path historyFile;

    @Option(names = "--json", description = "Prints the result as JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        if (seeds < 1 || threads < 1 || (seed == null && (verbose || historyFile != null))) {
            throw new ParameterException(
                    Objects.requireNonNull(spec).commandLine(),
                    "--seeds and --threads must be positive, and --verbose and --history need --seed");
        }
        if (!verbose) {
            // Thousands of simulated nodes would log their simulated troubles.
            System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        }
        Campaign campaign = new Campaign(System.err);
        if (seed == null) {
            campaign.run(from, seeds, threads);
        } else {
            Simulation.Result result = Simulation.run(seed, verbose ? System.err : null);
            campaign.add(result);
            if (result.failure() != null) {
                result.failure().printStackTrace(System.err);
            }
            if (historyFile != null) {
                HistoryFile.write(result.history(), historyFile);
            }
        }
        List<Long> failed = campaign.failedSeeds();
        System.out.println(
                json
                        ? new Gson()
                                .toJson(Map.of("seeds", campaign.seeds(), "failed", failed, "paths", campaign.paths()))
                        : campaign);
        return failed.isEmpty() ? 0 : 1;
    }
}
