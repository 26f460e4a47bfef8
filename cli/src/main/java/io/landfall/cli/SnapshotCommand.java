package io.landfall.cli;

import io.landfall.api.SnapshotEntries;
import io.landfall.api.SnapshotScan;
import io.landfall.client.Landfall;
import io.landfall.client.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "snapshot",
        description =
                "Lists the keys of several collections at one cut, which holds each transaction wholly or not at all.",
        footer = "%nExample: landfall snapshot orders invoices:owed/")
final class SnapshotCommand implements Runnable {
    private static final List<String> HEADINGS = List.of("COLLECTION", "KEY", "VALUE", "REVISION", "TRANSACTION");

    @Parameters(paramLabel = "COLLECTION[:PREFIX]", arity = "1..*", description = "What to read.")
    List<String> ranges = new ArrayList<>();

    @Option(names = "--cursor", description = "Also prints the cursor from which `changes --all` goes on.")
    boolean cursor;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        List<SnapshotScan> scans = ranges.stream()
                .map(range -> range.split(":", 2))
                .map(parts -> SnapshotScan.newBuilder()
                        .setCollection(parts[0])
                        .setPrefix(parts.length > 1 ? parts[1] : "")
                        .build())
                .toList();
        try (Landfall landfall = connection.open();
                Snapshot snapshot = cursor ? landfall.snapshotToFollow(scans) : landfall.snapshot(scans)) {
            try (var table = new Listing<SnapshotEntries>(connection.json, HEADINGS, SnapshotCommand::rows)) {
                for (int i = 0; i < scans.size(); i++) {
                    String collection = scans.get(i).getCollection();
                    snapshot.entries(i).forEach(entry -> {
                        if (connection.json) {
                            Listing.printJson(Map.of("collection", collection), entry);
                        } else {
                            table.add(SnapshotEntries.newBuilder()
                                    .setCollection(collection)
                                    .addEntries(entry)
                                    .build());
                        }
                    });
                }
            }
            System.err.println("At " + snapshot.time() + (cursor ? ", cursor " + snapshot.cursor() : ""));
        }
    }

    private static List<List<String>> rows(SnapshotEntries found) {
        return found.getEntriesList().stream()
                .map(entry -> List.of(
                        found.getCollection(),
                        entry.getKey(),
                        Words.of(entry),
                        Long.toString(entry.getRevision()),
                        entry.getTransaction()))
                .toList();
    }
}
