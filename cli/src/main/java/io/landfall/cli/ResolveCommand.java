package io.landfall.cli;

import io.landfall.client.Landfall;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "resolve",
        description = "Waits for a transaction's outcome. An ID that the ledger has not seen becomes lost for good.")
final class ResolveCommand extends OutcomeReport implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "Such as booking-81, or booking-81~2 for its second attempt.")
    String id = "";

    @Override
    public Integer call() {
        try (Landfall landfall = connection.open()) {
            return report(landfall.resolve(id));
        }
    }
}
