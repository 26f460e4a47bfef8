package io.landfall.cli;

import io.landfall.api.Entry;
import io.landfall.api.ReadResponse;
import io.landfall.client.Landfall;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Reads some keys of a collection, up to date and at one revision.",
        footer = "%nExample: landfall get capacity lane/HAM-LIS lane/HAM-OSL")
final class GetCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "COLLECTION", description = "The collection to read.")
    String collection = "";

    @Parameters(index = "1..*", arity = "1..*", paramLabel = "KEY", description = "An absent key has revision 0.")
    List<String> keys = new ArrayList<>();

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        try (Landfall landfall = connection.open()) {
            ReadResponse read = landfall.read(collection, keys);
            if (connection.json) {
                Listing.printJson(read);
                return;
            }
            try (Listing<Entry> table = entries(false)) {
                read.getEntriesList().forEach(table::add);
            }
        }
    }

    static Listing<Entry> entries(boolean json) {
        return new Listing<>(
                json,
                List.of("KEY", "REVISION", "WRITTEN BY", "VALUE"),
                entry -> List.of(List.of(
                        entry.getKey(), Long.toString(entry.getRevision()), entry.getTransaction(), Words.of(entry))));
    }
}
