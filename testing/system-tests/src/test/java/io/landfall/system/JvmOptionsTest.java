package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Hosts, images and monitoring agents set options for every JVM.
class JvmOptionsTest {
    @ParameterizedTest
    @CsvSource({
        "JAVA_TOOL_OPTIONS, -Xlog:gc",
        "JAVA_TOOL_OPTIONS, -XX:+PrintCommandLineFlags",
        "JDK_JAVA_OPTIONS, -XX:+UseParallelGC",
        "_JAVA_OPTIONS, -Xmx300m"
    })
    void theCommandAndANodeStartAllTheSame(String variable, String options) {
        Map<String, String> environment = Map.of(variable, options, "LANDFALL_NODE_JAVA_OPTS", "-XX:-AlwaysPreTouch");
        Command.landfall("--help").succeeded();

        assertThat(Command.run(environment, Command.LANDFALL, "node", "--help")
                        .succeeded()
                        .out())
                .contains("Runs one node");
        assertThat(Command.run(environment, Command.LANDFALL, "get", "--help")
                        .succeeded()
                        .out())
                .contains("Usage: landfall get");
    }

    @Test
    void aWarningOfTheJvmDoesNotSpoilWhatACommandPrints(@TempDir Path keys) {
        Command.landfall("certs", "--authority", keys, "127.0.0.1").succeeded();
        // No class is logged under these tags, and the JVM warns of that.
        Map<String, String> warning = Map.of("LANDFALL_JAVA_OPTS", "-Xlog:gc+jni+os+cds");

        Command.Result listed = Command.run(
                        warning, Command.LANDFALL, "token", "list", "--json", "--authority", keys.toString())
                .succeeded();

        assertThat(listed.err()).contains("[warning]");
        assertThat(listed.out()).startsWith("[{");
    }
}
