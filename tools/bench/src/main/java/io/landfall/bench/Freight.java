package io.landfall.bench;

import io.landfall.bench.team.Team;
import io.landfall.bench.traffic.Arrivals;
import io.landfall.bench.traffic.Op;
import io.landfall.bench.traffic.Tidewell;
import io.landfall.bench.verify.Witness;
import io.landfall.client.Landfall;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/// Tidewell's traffic without an end and without the check, in constant memory. For the demo.
public final class Freight {
    private static final int MAX_IN_FLIGHT = 10_000;

    private final Landfall landfall;
    private final Tidewell workload;

    private Freight(Landfall landfall, Tidewell workload) {
        this.landfall = landfall;
        this.workload = workload;
    }

    /// Creates the collections, a multiple of 5 and at least 15, and loads 20,000 lanes into every fifth.
    public static Freight prepare(Landfall landfall, int collections, double bookingsPerSecond) {
        var arrivals = new Arrivals(bookingsPerSecond, new SecureRandom().nextLong());
        var workload = new Tidewell(arrivals, collections, new Tidewell.Heat.Fixed(), Op.Kind.RMW);
        Setup.create(landfall, workload, Team.alone());
        Setup.load(landfall, workload, Team.alone(), (_, _) -> {}, _ -> {});
        return new Freight(landfall, workload);
    }

    /// Books until this thread is interrupted, and reports once a second from another. Call it once.
    @SuppressWarnings("FutureReturnValueIgnored")
    public void bookUntilInterrupted(Consumer<Progress> progress) throws InterruptedException {
        var timer = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().daemon().factory());
        try (ReadAhead lines = new ReadAhead(workload)) {
            Tally tally = new Tally(0, false);
            timer.scheduleAtFixedRate(() -> progress.accept(tally.progress()), 1, 1, TimeUnit.SECONDS);
            new Driver(List.of(landfall.async()), Witness.NONE, tally, MAX_IN_FLIGHT, null)
                    .openLoop(lines, Double.POSITIVE_INFINITY);
        } finally {
            timer.shutdownNow();
        }
    }
}
