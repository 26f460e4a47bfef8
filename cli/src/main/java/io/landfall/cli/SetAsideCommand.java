package io.landfall.cli;

import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import io.landfall.server.process.SetAsideCopy;
import io.landfall.server.process.SetAsideOutcomes;
import io.landfall.server.process.SetAsideOutcomes.Kind;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

@Command(
        name = "set-aside",
        description = "Shows the changes or the transactions in a copy that a node has set aside. Needs no cluster.",
        footer = "%nExample: landfall set-aside /var/lib/landfall/set-aside/group-23.1.rows")
final class SetAsideCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            arity = "1..*",
            description = "The .rows files of one copy, or files of a damaged log.")
    List<Path> files = new ArrayList<>();

    @Option(names = "--json", description = "Prints one JSON object for each.")
    boolean json;

    /// Shows confirmed writes that no saved change has. Off, since its lines have another form than changes. Turn it on
    /// after more than two bad disks. See journal/bugs/set-aside-entries-unreadable.md.
    @Option(
            names = "--transactions",
            description =
                    "Lists a ledger shard's outcomes, or the parts that a collection had open or only in its log.")
    boolean transactions;

    @Option(
            names = "--kind",
            paramLabel = "KIND",
            converter = KindParser.class,
            description = "collection or ledger, for the transactions of a file that has only log entries.")
    Kind kind = Kind.UNKNOWN;

    @Option(
            names = "--group",
            paramLabel = "G",
            description = "The group whose transactions to list from a log's files.")
    int group;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    static final class KindParser implements ITypeConverter<Kind> {
        @Override
        public Kind convert(String word) {
            return switch (word) {
                case "collection" -> Kind.COLLECTION;
                case "ledger" -> Kind.LEDGER;
                default -> throw new TypeConversionException("give collection or ledger");
            };
        }
    }

    @Override
    public Integer call() throws IOException {
        boolean isLog = files.stream().allMatch(SetAsideOutcomes::isSegment);
        if (isLog) {
            require(
                    group > 0 && kind != Kind.UNKNOWN,
                    "a log's files hold every group: add --group, from 1 on, and --kind");
        } else {
            require(group == 0, "--group is for a log's files alone, under the names that the node gave them");
            require(
                    files.stream().map(SetAsideCommand::groupInName).distinct().count() == 1,
                    "the files must be of one group");
        }
        if (!transactions && kind == Kind.UNKNOWN) {
            require(files.size() == 1, "a copy's changes are all in its first file: name that, or add --transactions");
            return listChanges(files.getFirst());
        }
        try (var listing = new Listing<>(json, List.of("TRANSACTION", "OUTCOME", "PART"), SetAsideCommand::rows)) {
            if (isLog) {
                for (Path empty : SetAsideOutcomes.readSegments(files, group, kind, listing::add)) {
                    command.commandLine().getErr().println("landfall: " + empty + " has no intact block.");
                }
            } else {
                SetAsideOutcomes.read(files, kind, listing::add);
            }
        }
        return 0;
    }

    private static String groupInName(Path file) {
        return String.valueOf(file.getFileName()).replaceFirst("\\..*", "");
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new ParameterException(command.commandLine(), otherwise);
        }
    }

    private static List<List<String>> rows(Outcome outcome) {
        String end = (outcome.getOutcomeValue() == 0 ? "" : outcome.getOutcome().name())
                + (outcome.getReasonValue() == 0 ? "" : " " + outcome.getReason());
        List<List<String>> rows = new ArrayList<>();
        try {
            for (PartOutcome part : outcome.getPartsList()) {
                rows.add(List.of(outcome.getId(), end, ExportLines.print(part)));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return rows.isEmpty() ? List.of(List.of(outcome.getId(), end, "")) : rows;
    }

    private int listChanges(Path file) throws IOException {
        try (var listing = new Listing<>(json, ChangesCommand.HEADINGS, ChangesCommand::rows)) {
            SetAsideCopy copy = SetAsideCopy.read(file, listing::add);
            PrintWriter errors = command.commandLine().getErr();
            if (!copy.hasRows() && copy.hasLaterEntries()) {
                errors.println("landfall: the file has no rows, as after a damaged state, so it does not show whether"
                        + " its group is a collection.");
            } else if (!copy.isCollection()) {
                errors.println(
                        "landfall: this is not a copy of a collection, so it has no changes to show. For a ledger shard, add --transactions");
            } else if (copy.prunedThrough() > 0) {
                errors.println("landfall: the changes up to revision " + copy.prunedThrough()
                        + " had been pruned, and are not shown. The file still holds the keys that they wrote.");
            }
            copy.holes().forEach(hole -> errors.println("landfall: this copy is damaged, and lacks " + hole));
            if (copy.hasLaterEntries()) {
                errors.println("landfall: the file holds later log entries that had not been applied."
                        + " They may have been confirmed, and --transactions shows them.");
            }
            return copy.isCollection() && copy.holes().isEmpty() ? 0 : 1;
        }
    }
}
