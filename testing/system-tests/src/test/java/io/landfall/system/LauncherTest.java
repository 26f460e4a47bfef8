package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The `./landfall` script, in a copy of the tree that has no `.git`, new timestamps, and a Maven that only fails.
class LauncherTest {
    @Test
    void itBuildsOnlyWhenTheSourcesDifferAndLooksPastAnOldJdk(@TempDir Path temp) throws IOException {
        Command.landfall("--help").succeeded();
        Path tree = Files.createDirectory(temp.resolve("a copy"));
        Command.run(Map.of(), "sh", "-c", """
                find . -name .git -prune -o -name target -prune -o -type f -print | tar -cf - -T - | tar -xmf - -C "$0"
                mkdir "$0/target" && cp -r target/dist "$0/target"
                """, tree.toString()).succeeded();
        Path old = temp.resolve("old-jdk");
        Files.createDirectories(old.resolve("bin"));
        Files.writeString(old.resolve("release"), "JAVA_VERSION=\"17.0.9\"\n");
        for (String tool : new String[] {"java", "mvn"}) {
            failing(old.resolve("bin").resolve(tool));
        }
        // The real JDK may be anywhere, so the script is left one way to find it: the javac on the path.
        Path path = Files.createDirectory(temp.resolve("path"));
        Path javac = Files.createSymbolicLink(
                path.resolve("javac"), Path.of(System.getProperty("java.home"), "bin", "javac"));
        failing(old.resolve("bin/javac"));
        Map<String, String> environment = Map.of(
                "JAVA_HOME", old.toString(), "PATH", path + ":" + old.resolve("bin") + ":" + System.getenv("PATH"));
        String script = tree.resolve("landfall").toString();

        assertThat(Command.run(environment, script, "--help").succeeded().err()).isEmpty();

        Files.writeString(
                tree.resolve("cli/src/main/java/io/landfall/cli/Main.java"), "// changed\n", StandardOpenOption.APPEND);
        Command.Result stale = Command.run(environment, script, "--help");
        assertThat(stale.error()).contains("the build failed");
        assertThat(stale.err()).contains("this is not mvn");
        assertThat(stale.out()).isEmpty();
        Files.delete(javac);
    }

    private static void failing(Path tool) throws IOException {
        Files.writeString(tool, "#!/bin/sh\necho this is not " + tool.getFileName() + "\nexit 1\n");
        assertThat(tool.toFile().setExecutable(true)).isTrue();
    }
}
