package io.landfall.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

/// These only parse, so nothing is called or written.
class LocalPathTest {
    private static final String URL = "nosuchstore://user:hidden@bucket/prod";

    @Test
    void everyOptionOfEveryCommandThatTakesAPathRefusesAUrl() {
        List<OptionSpec> paths = withSubcommands(Main.commandLine())
                .flatMap(command -> command.getCommandSpec().options().stream())
                .filter(option ->
                        Stream.of(option.auxiliaryTypes()).anyMatch(List.of(Path.class, BackupPlace.class)::contains))
                .toList();

        assertThat(paths).map(OptionSpec::longestName).contains("--to", "--data", "--dir", "--undone", "--ca");
        paths.forEach(option -> assertRefused(option.command().commandLine(), option.longestName(), URL));
    }

    @ParameterizedTest
    @ValueSource(strings = {"restore", "backup verify", "backup list", "import"})
    void soDoesAParameter(String command) {
        assertRefused(Main.commandLine(), (command + " " + URL).split(" "));
    }

    @Test
    void soDoesAValueFromTheEnvironment() {
        CommandLine node = requireNonNull(Main.commandLine().getSubcommands().get("node"));
        node.setDefaultValueProvider(argument ->
                argument instanceof OptionSpec option && option.longestName().equals("--data") ? URL : null);

        assertRefused(node);
    }

    @ParameterizedTest
    @ValueSource(strings = {"./s3://bucket", "/mnt/s3://bucket", "backup-15:04", "2027-01-08T15:04/prod", "-"})
    void aLocalNameMayHaveAColon(String name) {
        assertThat(new LocalPath().convert(name)).isEqualTo(Path.of(name));
    }

    @ParameterizedTest
    @ValueSource(strings = {"user@host:/backups", "192.0.2.1:/export", "sftp:user:hidden@host:/backups"})
    void aFolderOfAnotherMachineIsRefusedToo(String name) {
        assertThatThrownBy(() -> new LocalPath().convert(name))
                .hasMessageContaining("only local files")
                .hasMessageNotContaining("hidden");
    }

    private static void assertRefused(CommandLine command, String... arguments) {
        assertThatThrownBy(() -> command.parseArgs(arguments), "%s %s", command.getCommandName(), List.of(arguments))
                .hasMessageContaining("nosuchstore://... is a URL")
                .hasMessageNotContaining("hidden");
    }

    private static Stream<CommandLine> withSubcommands(CommandLine command) {
        return Stream.concat(
                Stream.of(command), command.getSubcommands().values().stream().flatMap(LocalPathTest::withSubcommands));
    }
}
