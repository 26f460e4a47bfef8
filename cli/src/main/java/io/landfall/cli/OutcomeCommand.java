package io.landfall.cli;

import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "outcome", description = "Shows what has become of a transaction so far. Changes nothing.")
final class OutcomeCommand extends OutcomeReport implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofMillis(100);

    @Parameters(paramLabel = "ID", description = "Such as booking-81, or booking-81~2 for its second attempt.")
    String id = "";

    @Option(names = "--wait", description = "If it is pending, waits for the outcome until the deadline.")
    boolean waits;

    @Override
    public Integer call() {
        try (Landfall landfall = connection.open()) {
            Optional<Outcome> known = landfall.lookup(id);
            if (known.isEmpty()) {
                System.err.println("landfall: the ledger has not seen '" + id
                        + "', but it may still arrive; `landfall resolve` makes it lost for good");
                return UNKNOWN_ID;
            }
            long end = System.nanoTime() + connection.deadline.toNanos();
            Outcome outcome = known.get();
            while (waits && outcome instanceof Outcome.Pending && System.nanoTime() - end < 0) {
                LockSupport.parkNanos(PAUSE.toNanos());
                outcome = landfall.lookup(id).orElse(outcome);
            }
            return report(outcome);
        }
    }
}
