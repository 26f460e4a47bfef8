package io.landfall.cli;

import com.google.protobuf.util.Timestamps;
import io.landfall.api.Attempt;
import io.landfall.api.ChangeCursor;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Fate.State;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.Write;
import io.landfall.client.Fate;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/// Prints an outcome with its name's fate, and turns that fate into an exit code. Commands that do so extend this, for
/// the codes' help.
@Command(
        exitCodeListHeading = "%nExit codes, which speak for the name, whichever attempt decided it:%n",
        exitCodeList = {
            "0:Committed.",
            "1:An error, which never means lost.",
            "2:The command was called wrongly.",
            "3:Lost or declined: nothing of it has landed.",
            "4:Partial: only some parts landed.",
            "5:Pending: not known yet. Ask again, with the same ID.",
            "6:Unknown ID, not yet a loss (only from `outcome`)."
        })
abstract class OutcomeReport {
    static final int PARTIAL = 4;
    static final int PENDING = 5;
    static final int UNKNOWN_ID = 6;
    private static final int ERROR = 1;
    private static final int LOST = 3;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    int report(Outcome outcome) {
        print(outcome, connection.json);
        return outcome.fate().map(OutcomeReport::exitCode).orElseGet(() -> exitCode(outcome));
    }

    /// For a partial, shows what its landed parts wrote, which is what a repair may have to take back.
    void printWhatLanded(Landfall landfall, Outcome outcome) {
        if (connection.json
                || !(outcome.fate().flatMap(Fate::outcome).orElse(outcome) instanceof Outcome.Partial partial)) {
            return;
        }
        System.out.println();
        for (PartOutcome part : partial.landed()) {
            var request = ChangesRequest.newBuilder()
                    .setCollection(part.getCollection())
                    .setAfter(part.getRevision() - 1)
                    .setLimit(1)
                    .setFollowing(true)
                    .setDetail(true);
            try {
                request.setCluster(
                        ChangeCursor.parse(landfall.currentCursor(part.getCollection()), part.getCollection())
                                .cluster());
                for (Write write :
                        landfall.changes(request.build()).getChanges(0).getWritesList()) {
                    System.out.println(Words.printable("Landed in " + part.getCollection() + ": " + write.getKey()
                            + " = " + Words.withCause(write)));
                }
            } catch (LandfallException e) {
                System.err.println("What landed in " + part.getCollection() + " cannot be shown: " + e.getMessage());
            }
        }
    }

    static int exitCode(Fate fate) {
        return fate.outcome().map(OutcomeReport::exitCode).orElse(fate.state() == State.LOST ? LOST : ERROR);
    }

    private static int exitCode(Outcome outcome) {
        return switch (outcome) {
            case Outcome.Committed _ -> 0;
            case Outcome.Lost _ -> LOST;
            case Outcome.Partial _ -> PARTIAL;
            case Outcome.Pending _ -> PENDING;
        };
    }

    /// The outcome that decided the name comes first, so that nobody takes a lost attempt for the end of the story.
    static void print(Outcome outcome, boolean json) {
        if (json) {
            Listing.printJson(outcome.answer());
            return;
        }
        Optional<Fate> fate = outcome.fate();
        Outcome deciding = fate.flatMap(Fate::outcome).orElse(outcome);
        print(deciding);
        if (!deciding.id().equals(outcome.id()) && !outcome.answer().hasDeclined()) {
            System.out.println();
            print(outcome);
        }
        fate.filter(known -> known.attempts().size() + known.answer().getUnlisted() > 1)
                .ifPresent(OutcomeReport::printAttempts);
    }

    /// For an ID that has no outcome itself.
    static void print(Fate fate, boolean json) {
        if (json) {
            Listing.printJson(fate.answer());
        } else {
            fate.outcome().ifPresent(OutcomeReport::print);
            printAttempts(fate);
        }
    }

    private static void print(Outcome outcome) {
        var answer = outcome.answer();
        String detail = switch (outcome) {
            case Outcome.Lost _ -> " (" + Words.of(answer.getReason()) + ")";
            case Outcome.Partial _ -> " (" + Words.of(answer.getClosure()) + ")";
            case Outcome.Committed _, Outcome.Pending _ -> "";
        };
        String id = answer.hasDeclined() && answer.hasFate() ? answer.getFate().getName() : outcome.id();
        System.out.println(Words.printable(id + ": " + answer.getOutcome() + detail));
        if (!outcome.message().isEmpty()) {
            System.out.println(Words.printable(outcome.message()));
        }
        outcome.time()
                .ifPresent(time -> System.out.println(
                        "at " + time + (outcome.replay() ? ", by an earlier call; this one changed nothing" : "")));
        printUnlessEmpty("label", answer.getLabel());
        printUnlessEmpty("context", answer.getContext());
        printUnlessEmpty("result", answer.getResult());
        printUnlessEmpty("actor", answer.getActor());
        printUnlessEmpty("by token", answer.getBy());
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

    private static void printUnlessEmpty(String name, String text) {
        if (!text.isEmpty()) {
            System.out.println(name + ": " + Words.printable(text));
        }
    }

    private static void printAttempts(Fate fate) {
        System.out.println();
        try (var table =
                new Listing<Attempt>(false, List.of("ATTEMPT", "OUTCOME", "TIME", "WHY"), OutcomeReport::row)) {
            fate.attempts().forEach(table::add);
        }
        if (fate.answer().getUnlisted() > 0) {
            System.out.println(
                    "Lost attempts that are not shown: " + fate.answer().getUnlisted());
        }
    }

    private static List<List<String>> row(Attempt attempt) {
        return List.of(List.of(
                attempt.getId(),
                Words.of(attempt.getOutcome()),
                Timestamps.toString(attempt.getTime()),
                attempt.getReason() == Reason.REASON_UNSPECIFIED ? "" : Words.of(attempt.getReason())));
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
}
