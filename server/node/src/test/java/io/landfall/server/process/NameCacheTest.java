package io.landfall.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A pod keeps its name, has none while it is replaced, and then has a new address. The JVM would remember the
/// first for 30 s and the second for 10 s.
class NameCacheTest {
    @Test
    void aNodeFindsANameThatAppearsOrMovesAndKeepsOneThatFails(@TempDir Path folder) throws IOException {
        Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.1.1 moves.test\n");
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djdk.net.hosts.file=" + hosts,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        hosts.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();

        assertThat(child.inputReader().lines())
                .containsExactly("127.0.1.1 none", "127.0.2.1 127.0.2.2", "127.0.2.1 127.0.2.2", "127.0.3.1 127.0.2.2");
    }

    static final class Child {
        private Child() {}

        public static void main(String[] args) throws IOException, InterruptedException {
            Libraries.configure(false);
            System.out.println(find("moves.test") + " " + find("appears.test"));
            for (String hosts :
                    List.of("127.0.2.1 moves.test\n127.0.2.2 appears.test\n", "", "127.0.3.1 moves.test\n")) {
                Files.writeString(Path.of(args[0]), hosts);
                Thread.sleep(1500);
                System.out.println(find("moves.test") + " " + find("appears.test"));
            }
        }

        private static String find(String name) {
            try {
                return InetAddress.getByName(name).getHostAddress();
            } catch (UnknownHostException _) {
                return "none";
            }
        }
    }
}
