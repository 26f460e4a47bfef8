package io.landfall.cli;

import io.landfall.client.Credentials;
import io.landfall.local.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/// `--ca` and `--token-file`, for every command that takes `--cluster` or `--join`. No option takes the token
/// itself, because other users can read a process's arguments.
final class CredentialOptions {
    private CredentialOptions() {}

    static CommandLine addTo(CommandLine command) {
        CommandSpec spec = command.getCommandSpec();
        boolean calls = spec.findOption("--cluster") != null || spec.findOption("--join") != null;
        if (calls && spec.findOption("--ca") == null) {
            spec.addOption(file("--ca", "A secured cluster's ca.crt (or LANDFALL_CA)."));
            spec.addOption(file("--token-file", "Holds your token (or LANDFALL_TOKEN_FILE, or LANDFALL_TOKEN)."));
        }
        command.getSubcommands().values().forEach(CredentialOptions::addTo);
        return command;
    }

    private static OptionSpec file(String name, String description) {
        return OptionSpec.builder(name)
                .type(Path.class)
                .paramLabel("FILE")
                .description(description)
                .build();
    }

    /// A node reads them only if it has to join, since a member's token may have been taken away long ago.
    static void apply(ParseResult parsed) {
        List<CommandLine> path = parsed.asCommandLineList();
        ParseResult command = path.getLast().getParseResult();
        if (command.commandSpec().findOption("--ca") != null
                && command.commandSpec().findOption("--join") == null) {
            read(command);
        }
    }

    /// A local cluster that is named by its folder is called as its administrator, unless a token is given.
    static void read(ParseResult command) {
        Path ca = command.matchedOptionValue("--ca", null);
        Path token = command.matchedOptionValue("--token-file", null);
        Path dir = command.matchedOptionValue("--dir", null);
        // Not every command means a cluster by it.
        if (dir == null || ca != null || !LocalCluster.exists(dir)) {
            Credentials.setDefaults(Credentials.fromEnvironment(
                    orVariable(ca, "LANDFALL_CA"), orVariable(token, "LANDFALL_TOKEN_FILE")));
        } else if (token != null) {
            Credentials.setDefaults(
                    Credentials.fromFiles(LocalCluster.authorityIn(dir).resolve("ca.crt"), token));
        } else {
            try (LocalCluster cluster = LocalCluster.open(dir)) {
                Credentials.setDefaults(cluster.credentials());
            }
        }
    }

    private static @Nullable Path orVariable(@Nullable Path given, String variable) {
        String value = System.getenv(variable);
        try {
            return given != null || value == null || value.isBlank() ? given : new LocalPath().convert(value);
        } catch (CommandLine.TypeConversionException refusal) {
            throw new IllegalArgumentException(variable + ": " + refusal.getMessage(), refusal);
        }
    }
}
