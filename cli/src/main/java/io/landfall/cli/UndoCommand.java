package io.landfall.cli;

import io.landfall.api.LandedTransaction;
import io.landfall.backup.BackedUpValues;
import io.landfall.client.Landfall;
import io.landfall.undo.Names;
import io.landfall.undo.OldValues;
import io.landfall.undo.Undo;
import io.landfall.undo.Verdict;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
        name = "undo",
        description = {
            "Reverses transactions that have landed, each by a new atomic one. Without --apply, it only shows the plan.",
            "A transaction is undone exactly and at most once, or refused whole. It exits with 1 if any is refused."
        },
        footer = "%nExample: landfall undo --label surcharge --since 2027-01-08T15:00:00Z --apply")
final class UndoCommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID", description = "The transactions to undo.")
    List<String> ids = new ArrayList<>();

    @Mixin
    LandedSince landed = new LandedSince();

    @Option(names = "--apply", description = "Runs the plan.")
    boolean apply;

    // Lets an undo take back a credit that has been spent. Off, since it could oversell. Turn it on for counters
    // that may be negative, such as debts. See journal/undo.md.
    @Option(names = "--allow-negative", description = "Lets it take a counter below 0.")
    boolean allowNegative;

    @Option(
            names = "--backup",
            paramLabel = "D",
            description = "A backup to take old values from, if the cluster no longer has them.")
    @Nullable
    BackupPlace backup;

    @Mixin
    StoreOptions store = new StoreOptions();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException {
        Instant since = landed.since;
        if (ids.isEmpty() ? landed.label.isEmpty() || since == null : landed.isGiven()) {
            throw misused("name the transactions to undo, or give --label with --since");
        }
        if (backup == null && (store.keyFile != null || store.endpoint != null)) {
            throw misused("--key-file and --endpoint go with --backup");
        }
        try (Landfall landfall = connection.open()) {
            Set<String> hidden = new LinkedHashSet<>();
            List<String> chosen = since == null ? ids : labelled(landfall, since, hidden);
            if (chosen.isEmpty() && hidden.isEmpty()) {
                throw new IllegalStateException("no transaction with that label has landed in that time");
            }
            OldValues oldValues = backup == null
                    ? OldValues.NONE
                    : new BackedUpValues(
                            store.open(backup, StoreOptions.USUAL_PATIENCE, new BackupProgress()),
                            landfall.clusterId());
            Undo undo = new Undo(
                    new ClientCalls(landfall), chosen, new Undo.Options(oldValues, allowNegative, connection.deadline));
            UndoReport report = new UndoReport(connection.json);
            if (apply) {
                undo.apply(report);
            } else {
                undo.plan(report);
            }
            hidden.forEach(name -> report.accept(new Verdict.Refused(name, LandedSince.WHY_HIDDEN)));
            System.err.println(report.summary(apply));
            return report.anyRefused() ? 1 : 0;
        }
    }

    /// @param hidden gets the names of those that may have the label
    private List<String> labelled(Landfall landfall, Instant since, Set<String> hidden) {
        List<String> names = new ArrayList<>();
        Optional<String> doubt =
                landed.read(landfall, since, "", each -> names.add(nameOf(each)), each -> hidden.add(nameOf(each)));
        if (doubt.isPresent()) {
            throw new IllegalStateException(
                    doubt.get() + ". Nothing has been undone. You can also name the transactions");
        }
        return names;
    }

    private static String nameOf(LandedTransaction landed) {
        return Names.withoutRepairs(landed.getOutcome().getId());
    }

    private ParameterException misused(String why) {
        return new ParameterException(connection.command.commandLine(), why);
    }
}
