package io.landfall.cli;

import io.landfall.api.Fate.State;
import io.landfall.client.Fate;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "outcome", description = "Shows what has become of a name so far, with its attempts. Changes nothing.")
final class OutcomeCommand extends OutcomeReport implements Callable<Integer> {
    private static final Duration PAUSE = Duration.ofMillis(100);

    @Parameters(paramLabel = "ID", description = "Such as booking-81, or booking-81~2 for its second attempt.")
    String id = "";

    @Option(names = "--wait", description = "If the name is pending, waits for the outcome until the deadline.")
    boolean waits;

    @Override
    public Integer call() {
        try (Landfall landfall = connection.open()) {
            long end = System.nanoTime() + connection.deadline.toNanos();
            Optional<Fate> fate = landfall.fate(id);
            while (waits && fate.isPresent() && fate.get().state() == State.PENDING && System.nanoTime() - end < 0) {
                LockSupport.parkNanos(PAUSE.toNanos());
                fate = landfall.fate(id);
            }
            if (fate.isEmpty()) {
                return reportUnknown();
            }
            Optional<Outcome> own = fate.get().asked();
            if (own.isPresent()) {
                int code = report(own.get());
                printWhatLanded(landfall, own.get());
                return code;
            }
            print(fate.get(), connection.json);
            if (fate.get().state() == State.LOST) {
                return reportUnknown();
            }
            System.err.println("landfall: '" + id + "' has no outcome itself, but another attempt holds its name");
            return exitCode(fate.get());
        }
    }

    private int reportUnknown() {
        System.err.println("landfall: the ledger has not seen '" + id
                + "', but it may still arrive; `landfall resolve` makes it lost for good");
        return UNKNOWN_ID;
    }
}
