package io.landfall.cli;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/// Ends a listing early.
final class LimitOption {
    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    private long most = Long.MAX_VALUE;

    @Option(names = "--limit", paramLabel = "N", description = "Stops after this many (default: all).")
    void set(long given) {
        if (given < 1) {
            throw new ParameterException(command.commandLine(), "--limit must be at least 1");
        }
        most = given;
    }

    long get() {
        return most;
    }
}
