package io.landfall.cli;

import io.landfall.api.Change;
import io.landfall.api.Write;
import io.landfall.client.Landfall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "changes",
        description = "Shows a collection's commit order: which transaction wrote what, at each revision.",
        footer = "%nExample: landfall changes invoices --after 41 --follow")
final class ChangesCommand implements Runnable {
    static final List<String> HEADINGS = List.of("REVISION", "TRANSACTION", "KEY", "VALUE");

    @Parameters(paramLabel = "COLLECTION", description = "The collection to read.")
    String collection = "";

    @Option(names = "--after", paramLabel = "REVISION", description = "Starts after this one (default: 0).")
    long after;

    @Option(
            names = {"-f", "--follow"},
            description = "Goes on with new changes as they commit, until Ctrl-C.")
    boolean follow;

    @Mixin
    LimitOption limit = new LimitOption();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        try (Landfall landfall = connection.open()) {
            Stream<Change> changes =
                    follow ? landfall.followChanges(collection, after) : landfall.changes(collection, after);

            try (var listing = new Listing<>(connection.json, HEADINGS, ChangesCommand::rows)) {
                changes.limit(limit.get()).forEach(follow ? listing::addNow : listing::add);
            }
        }
    }

    static List<List<String>> rows(Change change) {
        List<List<String>> rows = new ArrayList<>();
        for (Write write : change.getWritesList()) {
            rows.add(List.of(
                    Long.toString(change.getRevision()), change.getTransaction(), write.getKey(), Words.of(write)));
        }
        return rows;
    }
}
