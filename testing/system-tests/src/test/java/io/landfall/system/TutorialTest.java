package io.landfall.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.FreePorts;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Follows `docs/tutorial.md` in one shell, as its reader does.
///
/// The page itself must leave nothing to chance: it writes only through `transact`, and waits for conditions.
class TutorialTest {
    private static final Pattern BLOCK = Pattern.compile("^```(\\w*)\n(.*?)^```$", Pattern.DOTALL | Pattern.MULTILINE);
    private static final Pattern FILE_NAME = Pattern.compile("as `(\\w+\\.java)`:");

    /// @param page a `text` block, in which an ellipsis stands for anything
    private record Output(Path printed, String page) {
        void check() throws IOException {
            assertThat(Files.readString(printed))
                    .matches(Stream.of(page.split("…", -1)).map(Pattern::quote).collect(joining(".*", "(?s)", "")));
        }
    }

    private final List<Output> outputs = new ArrayList<>();

    @Test
    void aBookingSurvivesAKilledNodeAndAPartialIsRepaired(@TempDir Path temp) throws IOException {
        int base = FreePorts.base();
        String page = Pattern.compile("\\b740(\\d)\\b")
                .matcher(Files.readString(Command.ROOT.resolve("docs/tutorial.md")))
                .replaceAll(port -> String.valueOf(base + Integer.parseInt(port.group(1))))
                .replace("$(mktemp -d)", temp.toString());
        Path script = Files.writeString(temp.resolve("tutorial.sh"), script(page, temp));

        try (Command shell = new Command(
                Map.of("LANDFALL_NODE_JAVA_OPTS", Command.SMALL_JVM), List.of("bash", "-ex", script.toString()))) {
            try {
                shell.finish().succeeded();
            } finally {
                shell.process().descendants().forEach(ProcessHandle::destroyForcibly);
                NodeLogs.add("tutorial.log", shell.transcript().lines().toList());
            }
        } finally {
            if (LocalCluster.exists(temp.resolve("data"))) {
                NodeLogs.collectAndDestroy(LocalCluster.open(temp.resolve("data")));
            }
        }

        assertThat(outputs).hasSize(6);
        for (Output output : outputs) {
            output.check();
        }
    }

    /// Saves each `java` block, runs each `sh` block, and notes which output each `text` block shows.
    private String script(String page, Path folder) throws IOException {
        var fileNames = FILE_NAME.matcher(page).results().iterator();
        StringBuilder script = new StringBuilder();
        int commands = 0;
        for (MatchResult block : BLOCK.matcher(page).results().toList()) {
            String text = block.group(2);
            switch (block.group(1)) {
                case "java" -> Files.writeString(folder.resolve(fileNames.next().group(1)), text);
                case "sh" -> script.append("{\n%s} >'%s'\n".formatted(text, folder.resolve(++commands + ".out")));
                case "text" -> outputs.add(new Output(folder.resolve(commands + ".out"), text));
                default -> throw new AssertionError("A block that nothing checks: " + text);
            }
        }
        return script.toString();
    }
}
