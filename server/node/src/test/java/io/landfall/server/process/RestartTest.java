package io.landfall.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.loop.Halt;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class RestartTest {
    @Test
    void aRestartKeepsThePidArgumentsAndCoresLetsGoOfSocketsAndTheLockAndDoesNotLoop(
            @TempDir Path data, @TempDir Path temp) throws Exception {
        Path errors = temp.resolve("errors");
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Doomed.class.getName(),
                        data.toString(),
                        "two words",
                        "")
                .redirectError(errors.toFile())
                .start();
        try {
            List<String> lines = child.inputReader().lines().limit(20).toList();

            assertThat(lines)
                    .isEqualTo(Collections.nCopies(
                            Restart.MOST_IN_A_ROW + 1, child.pid() + " [two words, ] 0 " + CpuAffinity.ofProcess()));
            assertThat(Files.readAllLines(errors).getLast()).contains("3 times in a row");
            assertThat(Path.of("../../tools/release/src/main/systemd/landfall.service"))
                    .content()
                    .as("systemd leaves it stopped, but not after other stops")
                    .contains("\nRestartPreventExitStatus=2 " + child.waitFor() + "\n");
            assertThat(child.exitValue()).isNotEqualTo(Halt.EXIT_CODE);
        } finally {
            child.destroyForcibly();
        }
    }

    /// A merge that meets damage runs at nice 19, and no process without privileges can get back from there.
    @Test
    void aRestartFromAThreadThatGivesWayKeepsTheNodesPriority() throws Exception {
        Process child = start(Nice.class);
        try {
            List<String> values = child.inputReader().lines().toList();

            assertThat(values).hasSize(Restart.MOST_IN_A_ROW + 1).containsOnly(values.getFirst());
        } finally {
            child.destroyForcibly();
        }
    }

    /// A container engine starts it again whatever its exit code, and the count of restarts is then gone.
    @Test
    void aStopFileKeepsItDownAfterTooManyRestarts(@TempDir Path temp) throws Exception {
        Path file = temp.resolve("stopped");

        assertThat(runsUnder(file)).isEqualTo(Restart.MOST_IN_A_ROW + 1);
        assertThat(runsUnder(file)).isZero();
        assertThat(file).content().contains("3 times in a row");
        Files.delete(file);
        assertThat(runsUnder(file)).isEqualTo(Restart.MOST_IN_A_ROW + 1);
    }

    private static long runsUnder(Path stopFile) throws Exception {
        Process child = start(Supervised.class, stopFile.toString());
        try {
            long runs = child.inputReader().lines().count();
            assertThat(child.waitFor()).isEqualTo(Halt.STAY_DOWN_EXIT_CODE);
            return runs;
        } finally {
            child.destroyForcibly();
        }
    }

    private static Process start(Class<?> main, String... arguments) throws IOException {
        Stream<String> java = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName());
        return new ProcessBuilder(Stream.concat(java, Stream.of(arguments)).toList())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    static final class Supervised {
        private Supervised() {}

        public static void main(String[] args) throws IOException {
            StopFile.obey(Path.of(args[0]));
            System.out.println("running");
            System.out.println(Restart.because("it is a test"));
        }
    }

    static final class Nice {
        private Nice() {}

        public static void main(String[] args) throws Throwable {
            Restart.prepare();
            MethodHandle nice = Libc.function("nice", JAVA_INT);
            System.out.println((int) nice.invokeExact(0));
            var _ = (int) nice.invokeExact(19);
            System.out.println(Restart.because("it is a test"));
        }
    }

    static final class Doomed {
        private Doomed() {}

        public static void main(String[] args) throws IOException {
            Restart.prepare();
            long inherited = inherited(args[0]);
            try (var _ = DataFolder.lock(Path.of(args[0]));
                    var _ = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                BitSet cores = CpuAffinity.ofProcess();
                System.out.println(ProcessHandle.current().pid() + " " + List.of(args[1], args[2]) + " " + inherited
                        + " " + cores);
                // A loop that finds the damage has one core, and may be given it again at any moment.
                BitSet one = cores.get(0, cores.nextSetBit(0) + 1);
                CpuAffinity.set(CpuAffinity.THIS_THREAD, one);
                int loop = Integer.parseInt(
                        Path.of("/proc/thread-self").toRealPath().getFileName().toString());
                Thread.ofPlatform().daemon().start(() -> {
                    while (true) {
                        CpuAffinity.set(loop, one);
                    }
                });
                System.out.println(Restart.because("it is a test"));
            }
        }

        /// Counts the open sockets, and the files open in the folder.
        private static long inherited(String folder) throws IOException {
            try (Stream<Path> open = Files.list(Path.of("/proc/self/fd"))) {
                return open.map(Doomed::target)
                        .filter(target -> target.startsWith("socket:") || target.startsWith(folder))
                        .count();
            }
        }

        private static String target(Path link) {
            try {
                return Files.readSymbolicLink(link).toString();
            } catch (IOException _) {
                return "";
            }
        }
    }
}
