package io.landfall.cli;

import io.landfall.api.Outcome.Kind;
import io.landfall.api.PartOutcome;
import io.landfall.client.Outcome;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// Prints an outcome, and turns it into an exit code. Commands that do so extend this, for the codes' help.
@Command(
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:Committed.",
            "1:An error, which never means lost.",
            "2:The command was called wrongly.",
            "3:Lost: nothing of it will ever appear.",
            "4:Partial: only some parts landed.",
            "5:Pending: not known yet. Ask again.",
            "6:Unknown ID, not yet a loss (only from `outcome`)."
        })
abstract class OutcomeReport {
    static final int UNKNOWN_ID = 6;

    @Mixin
    Connection connection = new Connection();

    int report(Outcome outcome) {
        print(outcome, connection.json);
        return switch (outcome) {
            case Outcome.Committed _ -> 0;
            case Outcome.Lost _ -> 3;
            case Outcome.Partial _ -> 4;
            case Outcome.Pending _ -> 5;
        };
    }

    static void print(Outcome outcome, boolean json) {
        var message = toMessage(outcome);
        if (json) {
            Listing.printJson(message);
            return;
        }
        String detail = switch (outcome) {
            case Outcome.Lost lost -> " (" + Words.of(lost.reason()) + ")";
            case Outcome.Partial _ -> " (" + Words.of(message.getClosure()) + ")";
            case Outcome.Committed _, Outcome.Pending _ -> "";
        };
        System.out.println(Words.printable(outcome.id() + ": " + message.getOutcome() + detail));
        if (!message.getMessage().isEmpty()) {
            System.out.println(Words.printable(message.getMessage()));
        }
        if (!outcome.parts().isEmpty()) {
            System.out.println();
            List<String> headings = outcome instanceof Outcome.Partial
                    ? List.of("COLLECTION", "STATE", "REVISION", "WHY", "MISSING")
                    : List.of("COLLECTION", "STATE", "REVISION", outcome instanceof Outcome.Committed ? "" : "WHY");
            try (var table = new Listing<>(false, headings, OutcomeReport::rows)) {
                outcome.parts().forEach(table::add);
            }
        }
    }

    private static List<List<String>> rows(PartOutcome part) {
        String revision = part.getRevision() == 0 ? "-" : Long.toString(part.getRevision());
        List<String> first =
                new ArrayList<>(List.of(part.getCollection(), Words.of(part.getState()), revision, Words.why(part)));
        List<List<String>> rows = new ArrayList<>(List.of(first));
        part.getActionsList().stream().limit(1).map(Words::of).forEach(first::add);
        part.getActionsList().stream().skip(1).forEach(action -> rows.add(List.of("", "", "", "", Words.of(action))));
        return rows;
    }

    private static io.landfall.api.Outcome toMessage(Outcome outcome) {
        var message = io.landfall.api.Outcome.newBuilder().setId(outcome.id()).addAllParts(outcome.parts());
        switch (outcome) {
            case Outcome.Committed _ -> message.setOutcome(Kind.COMMITTED);
            case Outcome.Lost lost ->
                message.setOutcome(Kind.LOST)
                        .setReason(lost.reason())
                        .setRetryable(lost.retryable())
                        .setOtherAttempt(lost.otherAttempt())
                        .setMessage(lost.message());
            case Outcome.Partial partial -> {
                message.setOutcome(Kind.PARTIAL)
                        .setRepairName(partial.repairName())
                        .setMessage(partial.message());
                partial.closure().ifPresent(message::setClosure);
            }
            case Outcome.Pending pending -> message.setOutcome(Kind.PENDING).setMessage(pending.message());
        }
        return message.build();
    }
}
