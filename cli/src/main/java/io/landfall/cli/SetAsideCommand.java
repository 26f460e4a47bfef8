package io.landfall.cli;

import io.landfall.server.process.SetAsideCopy;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "set-aside",
        description = "Shows the changes in a copy of a collection that a node has set aside. Needs no cluster.",
        footer = "%nExample: landfall set-aside /var/lib/landfall/set-aside/group-23.1.rows")
final class SetAsideCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FILE", description = "A file whose name ends in .rows.")
    Path file = Path.of("");

    @Option(names = "--json", description = "Prints one JSON object for each change.")
    boolean json;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Override
    public Integer call() throws IOException {
        try (var listing = new Listing<>(json, ChangesCommand.HEADINGS, ChangesCommand::rows)) {
            SetAsideCopy copy = SetAsideCopy.read(file, listing::add);
            PrintWriter errors = command.commandLine().getErr();
            if (!copy.hasRows() && copy.hasLaterEntries()) {
                errors.println("landfall: the file has no rows, as after a damaged state, so it does not show whether"
                        + " its group is a collection.");
            } else if (!copy.isCollection()) {
                errors.println("landfall: this is not a copy of a collection, so it has no changes to show");
            } else if (copy.prunedThrough() > 0) {
                errors.println("landfall: the changes up to revision " + copy.prunedThrough()
                        + " had been pruned, and are not shown. The file still holds the keys that they wrote.");
            }
            copy.holes().forEach(hole -> errors.println("landfall: this copy is damaged, and lacks " + hole));
            if (copy.hasLaterEntries()) {
                errors.println("landfall: the file holds later log entries that had not been applied."
                        + " They are not shown, and may have been confirmed.");
            }
            return copy.isCollection() && copy.holes().isEmpty() ? 0 : 1;
        }
    }
}
