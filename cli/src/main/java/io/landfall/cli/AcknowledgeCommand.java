package io.landfall.cli;

import io.landfall.client.Landfall;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "acknowledge",
        aliases = "ack",
        description = "Closes a partial without a repair, and shuts out any later one. Harmless to repeat.",
        footer = "%nExits with 0 once it is closed. The output says whether a repair closed it first.")
final class AcknowledgeCommand implements Runnable {
    @Parameters(paramLabel = "ID", description = "The partial's ID.")
    String id = "";

    @Option(names = "--note", paramLabel = "TEXT", description = "Who dealt with it, and how.")
    String note = "";

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Override
    public void run() {
        try (Landfall landfall = connection.open()) {
            OutcomeReport.print(landfall.acknowledge(id, note), connection.json);
        }
    }
}
