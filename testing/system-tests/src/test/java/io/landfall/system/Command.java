package io.landfall.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A running command, usually `./landfall`. Closing it ends it.
final class Command implements AutoCloseable {
    static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    static final String LANDFALL = ROOT.resolve("landfall").toString();

    /// Keeps the nodes that commands start from taking the whole machine.
    static final String SMALL_JVM = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Xms64m";

    private static final Map<String, String> SMALL_NODES = Map.of("LANDFALL_NODE_JAVA_OPTS", SMALL_JVM);

    record Result(int exit, String out, String err) {
        Result succeeded() {
            assertThat(exit).as(out + err).isZero();
            return this;
        }

        /// Asserts a failure, and returns the one line that explains it.
        String error() {
            assertThat(exit).as(out + err).isNotZero();
            assertThat(err).doesNotContain("\tat ", "Exception");
            String line = err.lines().toList().getLast();
            assertThat(line).startsWith("landfall: ");
            return line;
        }

        JsonNode json() {
            return Http.json(out.lines().toList().getLast());
        }
    }

    private final Process process;
    private final boolean isDev;
    private final Path out;
    private final Path err;
    private @Nullable String transcriptAtClose;

    Command(Map<String, String> environment, List<String> command) {
        isDev = Collections.indexOfSubList(command, List.of(LANDFALL, "dev")) >= 0;
        try {
            out = Files.createTempFile("landfall-", ".out");
            err = Files.createTempFile("landfall-", ".err");
            ProcessBuilder builder = new ProcessBuilder(command)
                    .directory(ROOT.toFile())
                    .redirectOutput(out.toFile())
                    .redirectError(err.toFile());
            builder.environment().putAll(environment);
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Starts `./landfall` with these arguments.
    static Command start(Object... arguments) {
        return new Command(
                SMALL_NODES,
                Stream.concat(Stream.of(LANDFALL), Stream.of(arguments).map(String::valueOf))
                        .toList());
    }

    /// Runs `./landfall` with these arguments to its end.
    static Result landfall(Object... arguments) {
        try (Command command = start(arguments)) {
            return command.finish();
        }
    }

    static Result run(Map<String, String> environment, String... words) {
        try (Command command = new Command(environment, List.of(words))) {
            return command.finish();
        }
    }

    /// The first of these programs on the PATH. Without one the test is skipped, except under `.ci/run`.
    static Path installed(String... names) {
        Optional<Path> found = Stream.of(names)
                .flatMap(name -> Stream.of(String.valueOf(System.getenv("PATH")).split(File.pathSeparator))
                        .map(folder -> Path.of(folder, name)))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(found.isPresent() || System.getenv("CI") != null, names[0] + " is not installed");
        return found.orElseThrow();
    }

    Process process() {
        return process;
    }

    String outputSoFar() {
        return read(out);
    }

    String errorsSoFar() {
        return read(err);
    }

    /// Whether it runs, and all that it has printed. Closing it does not erase that.
    String transcript() {
        if (transcriptAtClose != null) {
            return transcriptAtClose;
        }
        String state = process.isAlive() ? "was running" : "had exited with " + process.exitValue();
        return "process " + process.pid() + " " + state + "\n" + readLeniently(out) + readLeniently(err);
    }

    Result finish() {
        try {
            assertThat(process.waitFor(8, MINUTES)).as("the command ends").isTrue();
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
        return new Result(process.exitValue(), read(out), read(err));
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// A running command may have printed half of a character.
    private static String readLeniently(Path file) {
        try {
            return new String(Files.readAllBytes(file), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() {
        transcriptAtClose = transcript();
        if (isDev) {
            NodeLogs.judgeDev(transcriptAtClose.lines().toList());
        }
        process.destroy();
        process.onExit().completeOnTimeout(process, 1, MINUTES).join();
        process.destroyForcibly();
        out.toFile().delete();
        err.toFile().delete();
    }
}
