package io.landfall.cli;

import io.landfall.client.Landfall;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "decline",
        description = {
            "Ends a name without a transaction, so that no attempt of it can ever land.",
            "It waits for an attempt that is open, and shows the one that landed if it comes too late."
        })
final class DeclineCommand extends OutcomeReport implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "Such as booking-81.")
    String name = "";

    @Option(names = "--note", paramLabel = "TEXT", required = true, description = "Why. Every later lookup shows it.")
    String note = "";

    @Override
    public Integer call() {
        try (Landfall landfall = connection.open()) {
            return report(landfall.decline(name, note));
        }
    }
}
