package io.landfall.cli;

import io.landfall.backup.BackedUpValues;
import io.landfall.client.Landfall;
import io.landfall.undo.Names;
import io.landfall.undo.OldValues;
import io.landfall.undo.Undo;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
            List<String> chosen = since == null ? ids : labelled(landfall, since);
            if (chosen.isEmpty()) {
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
            System.err.println(report.summary(apply));
            return report.anyRefused() ? 1 : 0;
        }
    }

    private List<String> labelled(Landfall landfall, Instant since) {
        return landed.read(landfall, since)
                .map(each -> Names.withoutRepairs(each.getOutcome().getId()))
                .toList();
    }

    private ParameterException misused(String why) {
        return new ParameterException(connection.command.commandLine(), why);
    }
}
