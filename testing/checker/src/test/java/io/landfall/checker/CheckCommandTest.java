package io.landfall.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CheckCommandTest {
    private final StringWriter printed = new StringWriter();

    @Test
    void aHistorySurvivesItsFile(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("history.jsonl");
        HistoryFile.write(new Story().history(), file);
        assertThat(HistoryFile.read(file)).isEqualTo(new Story().history());
        assertThat(run(file.toString())).isZero();
        assertThat(printed.toString()).contains("Every promise was kept.");
    }

    @Test
    void aBrokenPromiseFailsTheCommand(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("history.jsonl");
        HistoryFile.write(new Story().moveAfter("resend", "early read").history(), file);
        assertThat(run(file.toString(), "--json")).isOne();
        assertThat(printed.toString()).contains("\"passed\":false", "met revision 1");
    }

    @Test
    void anythingElseGetsAClearError(@TempDir Path folder) throws IOException {
        assertThat(run(Files.writeString(folder.resolve("empty"), "").toString()))
                .isEqualTo(2);
        assertThat(printed.toString()).contains("The first line must");
    }

    private int run(String... arguments) {
        var out = new PrintWriter(printed, true);
        return new CommandLine(new CheckCommand()).setOut(out).setErr(out).execute(arguments);
    }
}
