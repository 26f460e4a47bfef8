package io.landfall.cli;

import io.landfall.api.Entry;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.client.Landfall;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "scan",
        description = "Lists a collection's keys in order. Each page of 1,000 is read at its own revision.",
        footer = "%nExample: landfall scan capacity --prefix lane/HAM")
final class ScanCommand implements Runnable {
    private static final int PAGE = 1000;

    @Parameters(paramLabel = "COLLECTION", description = "The collection to read.")
    String collection = "";

    @Option(names = "--prefix", paramLabel = "TEXT", description = "Only keys that start with this.")
    String prefix = "";

    @Option(names = "--start", paramLabel = "KEY", description = "From this key.")
    String start = "";

    @Option(names = "--end", paramLabel = "KEY", description = "Up to this key, and without it.")
    String end = "";

    @Option(names = "--reverse", description = "From the last key to the first.")
    boolean reverse;

    @Mixin
    LimitOption limit = new LimitOption();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        var request = ScanRequest.newBuilder()
                .setCollection(collection)
                .setPrefix(prefix)
                .setStart(start)
                .setEnd(end)
                .setReverse(reverse);
        try (Landfall landfall = connection.open()) {
            long left = limit.get();
            ScanResponse page =
                    landfall.scan(request.setLimit((int) Math.min(left, PAGE)).build());
            try (Listing<Entry> listing = GetCommand.entries(connection.json)) {
                while (true) {
                    page.getEntriesList().forEach(listing::add);
                    left -= page.getEntriesCount();
                    if (left == 0 || page.getNextPageToken().isEmpty()) {
                        return;
                    }
                    request.setLimit((int) Math.min(left, PAGE)).setPageToken(page.getNextPageToken());
                    page = landfall.scan(request.build());
                }
            }
        }
    }
}
