package io.landfall.torture;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Runs the `landfall` command against the cluster, as a process of its own, just as an operator would.
final class Commands {
    /// @param output what it printed, on both streams
    record Result(int exit, String output) {
        boolean succeeded() {
            return exit == 0;
        }

        String lastLine() {
            return output.lines().reduce("", (_, line) -> line);
        }
    }

    private static final List<String> JVM_FLAGS = List.of(
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xmx256m");

    private final Run run;
    private final Nodes nodes;

    Commands(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
    }

    /// Runs the command to its end, or until the plan's patience has run out.
    Result run(Object... words) {
        return runUntil(() -> false, words);
    }

    /// Repeats the command until it succeeds, since faults can get it refused. Returns the last result.
    Result repeat(Object... words) {
        var results = new ArrayList<Result>();
        var _ = run.await(() -> results.add(run(words)) && results.getLast().succeeded());
        return results.getLast();
    }

    /// Kills the command as soon as the condition holds, which the manual says is safe.
    Result runUntil(BooleanSupplier interrupt, Object... words) {
        List<String> arguments = Stream.of(words).map(String::valueOf).toList();
        run.note("landfall " + String.join(" ", arguments));
        run.count("command_" + arguments.getFirst().replace('-', '_'), 1);
        try {
            Path output = Files.createTempFile(nodes.cluster().dir(), "command", ".out");
            Process process = start(arguments, output);
            BooleanSupplier isOver = () -> !process.isAlive() || interrupt.getAsBoolean();
            var _ = run.await(isOver);
            int exit = process.destroyForcibly().onExit().join().exitValue();
            var result = new Result(exit, Files.readString(output));
            Files.delete(output);
            if (!result.succeeded()) {
                run.note("landfall %s exited with %d: %s".formatted(arguments.getFirst(), exit, result.lastLine()));
            }
            return result;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Process start(List<String> arguments, Path output) throws IOException {
        var command = new ArrayList<String>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JVM_FLAGS);
        command.add("io.landfall.cli.Main");
        command.addAll(arguments);
        command.add("--cluster");
        command.add(nodes.awake().stream()
                .map(node -> nodes.cluster().node(node).api())
                .collect(Collectors.joining(",")));
        var builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(output.toFile())
                .redirectErrorStream(true);
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        return builder.start();
    }
}
