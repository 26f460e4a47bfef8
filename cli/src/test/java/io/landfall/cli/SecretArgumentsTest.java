package io.landfall.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Errors quote what was wrong, and end up in the logs of build servers.
class SecretArgumentsTest {
    private static final String TOKEN = "eyJhbGciOiJFUzI1NiJ9.eyJzdWIiOiJzaG9wIn0.SECRET";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "status --token TOKEN",
                "status --token=TOKEN",
                "status --ca TOKEN",
                "status --ca KEY",
                "status --token-file KEY",
                "status --deadline TOKEN",
                "token list --authority TOKEN",
                "token list --authority KEY",
                "init --hosts FILE",
                "status --cluster TOKEN:7400",
                "submit --file TOKEN",
                "TOKEN"
            })
    void aSecretInTheWrongPlaceIsNotPrinted(String command, @TempDir Path temp) throws IOException {
        Path file = Files.writeString(temp.resolve("token"), TOKEN + "\n");
        String[] arguments = Stream.of(command.split(" "))
                .map(word -> word.replace("TOKEN", TOKEN)
                        .replace("KEY", "-----BEGIN PRIVATE KEY-----\nSECRET\n-----END PRIVATE KEY-----")
                        .replace("FILE", file.toString()))
                .toArray(String[]::new);
        PrintStream before = System.err;
        ByteArrayOutputStream said = new ByteArrayOutputStream();
        System.setErr(new PrintStream(said, true, UTF_8));
        try {
            assertThat(Main.commandLine().execute(arguments)).isNotZero();
        } finally {
            System.setErr(before);
        }
        assertThat(said.toString(UTF_8)).startsWith("landfall: ").doesNotContain("SECRET");
    }
}
