package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class SettingsOptionsTest {
    @ParameterizedTest
    @CsvSource({
        ", , false",
        "--convoys, , true",
        "--no-convoys, , false",
        ", false, false",
        ", true, true",
        "--convoys, false, true",
        "--convoys, true, true",
        "--no-convoys, false, false",
        "--no-convoys, true, false"
    })
    void convoysAreOffUnlessTurnedOnAndTheCommandLineWins(
            @Nullable String word, @Nullable String variable, boolean expected) {
        SettingsOptions options = new SettingsOptions();

        new CommandLine(options)
                .setDefaultValueProvider(argument -> argument instanceof OptionSpec option
                                && option.longestName().equals("--convoys")
                        ? variable
                        : null)
                .parseArgs(word == null ? new String[0] : new String[] {word});

        assertThat(options.toSettings("127.0.0.1:0").protocol().convoys()).isEqualTo(expected);
    }
}
