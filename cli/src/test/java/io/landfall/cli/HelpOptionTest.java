package io.landfall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Help exits with 0, which otherwise means committed, declined or done.
class HelpOptionTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "outcome -hQ3kT9z",
                "decline -hQ3kT9z --note n",
                "submit --id x --put a/y=1 -hold 5s",
                "get c -hk"
            })
    void anArgumentThatOnlyStartsLikeItIsAMistake(String command) {
        assertThat(Main.commandLine().execute(command.split(" "))).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"outcome -h", "outcome --help"})
    void helpIsStillGiven(String command) {
        assertThat(Main.commandLine().execute(command.split(" "))).isZero();
    }
}
