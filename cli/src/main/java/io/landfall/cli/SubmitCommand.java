package io.landfall.cli;

import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "submit",
        description = "Submits one transaction, and waits for its outcome. Safe to repeat with the same ID.",
        abbreviateSynopsis = true,
        sortOptions = false,
        footer = {
            "%nExample:",
            "  landfall submit --id booking-81 --check orders/order/81=0 \\",
            "    --put 'orders/order/81=2 pallets' --add capacity/lane/HAM-LIS=-2,min=0"
        })
final class SubmitCommand extends OutcomeReport implements Callable<Integer> {
    @Option(
            names = "--id",
            converter = NotEmpty.class,
            paramLabel = "ID",
            description = "Its ID (default: the file's, or else a new one on each run). After a loss, retry as ID~2.")
    String id = "";

    @Option(
            names = "--fingerprint",
            converter = NotEmpty.class,
            paramLabel = "TEXT",
            description = "Stands for the request. A name that was used with another is an error.")
    String fingerprint = "";

    @Option(
            names = "--label",
            converter = NotEmpty.class,
            paramLabel = "TEXT",
            description = "What kind of step it is. Its outcome keeps that.")
    String label = "";

    @Option(
            names = "--actor",
            converter = NotEmpty.class,
            paramLabel = "TEXT",
            description = "For whom you act. Its outcome keeps that.")
    String actor = "";

    @Mixin
    Content content = new Content();

    @Override
    public Integer call() throws IOException {
        Transaction.Builder transaction = content.build(new Draft());
        PrintWriter errors = connection.command.commandLine().getErr();
        boolean makesItsId = id.isEmpty() && transaction.getId().isEmpty();
        if (!id.isEmpty()) {
            transaction.setId(id);
        } else if (makesItsId) {
            transaction.setId(UUID.randomUUID().toString());
            // Before it is sent, so that it can be resolved even after Ctrl-C.
            errors.println("Submitting as " + transaction.getId());
        }
        if (!fingerprint.isEmpty()) {
            transaction.setFingerprint(fingerprint);
        }
        if (!label.isEmpty()) {
            transaction.setLabel(label);
        }
        if (!actor.isEmpty()) {
            transaction.setActor(actor);
        }
        try (Landfall landfall = connection.open()) {
            int code = report(landfall.submit(transaction.build()));
            if (code == PENDING && makesItsId) {
                errors.println("landfall: the same command would take a new ID, and could apply it twice."
                        + " Repeat it only with --id " + transaction.getId());
            }
            return code;
        }
    }
}
