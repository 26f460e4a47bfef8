package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/// Left out, each of these options allows more: a second landing, a reused name, or a token for every ID.
class EmptyOptionsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "submit --put c/k=v --id",
                "submit --put c/k=v --fingerprint",
                "token create shop write --authority a --out f --ids"
            })
    void anEmptyValueIsNotTakenForNone(String command) {
        parse(command, "x");
        assertThatThrownBy(() -> parse(command, ""))
                .isInstanceOf(CommandLine.ParameterException.class)
                .hasMessageContaining("must not be empty");
    }

    private static void parse(String command, String value) {
        Main.commandLine()
                .parseArgs(Stream.concat(Stream.of(command.split(" ")), Stream.of(value))
                        .toArray(String[]::new));
    }
}
