package io.landfall.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "check",
        description = "Judges a recorded history against each promise. Exits with 1 if one was broken.")
@SuppressWarnings("NullAway.Init")
public final class CheckCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "HISTORY", description = "A JSON Lines file, as torture writes it.")
    private Path file;

    @Option(names = "--json", description = "Prints the verdicts as JSON.")
    private boolean json;

    @Override
    public Integer call() {
        History history;
        try {
            history = HistoryFile.read(file);
        } catch (IOException | IllegalArgumentException e) {
            spec.commandLine()
                    .getErr()
                    .printf("Cannot read a history from %s (%s). Its form is in docs/verification.md.%n", file, e);
            return 2;
        }
        Report report = Checker.check(history);
        spec.commandLine().getOut().println(json ? report.toJson() : report.toString());
        return report.passed() ? 0 : 1;
    }
}
