package io.landfall.cli;

import io.landfall.api.Reason;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "decline",
        description = {
            "Ends a name without a transaction, so that no attempt of it can ever land.",
            "It waits for an attempt that is open, and shows the one that landed if it comes too late."
        },
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:The name is declined, by this call or an earlier one.",
            "1:An error.",
            "2:The command was called wrongly.",
            "4:Too late: it has landed in part.",
            "5:Pending: not known yet. Run it again.",
            "7:Too late: it has committed."
        })
final class DeclineCommand implements Callable<Integer> {
    private static final int COMMITTED = 7;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Parameters(paramLabel = "NAME", description = "Such as booking-81.")
    String name = "";

    @Option(names = "--note", paramLabel = "TEXT", required = true, description = "Why. Every later lookup shows it.")
    String note = "";

    @Override
    public Integer call() {
        try (Landfall landfall = connection.open()) {
            Outcome outcome = landfall.decline(name, note);
            OutcomeReport.print(outcome, connection.json);
            return switch (outcome) {
                case Outcome.Lost lost when lost.answer().getReason() == Reason.DECLINED -> 0;
                case Outcome.Lost lost -> throw new IllegalStateException("nothing was declined: " + lost.message());
                case Outcome.Committed _ -> tooLate(COMMITTED);
                case Outcome.Partial _ -> tooLate(OutcomeReport.PARTIAL);
                case Outcome.Pending _ -> OutcomeReport.PENDING;
            };
        }
    }

    private int tooLate(int exitCode) {
        System.err.println("landfall: nothing was declined, because '" + Words.printable(name) + "' has landed");
        return exitCode;
    }
}
