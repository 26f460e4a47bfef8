package io.landfall.torture;

import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/// An application in a process of its own, which keeps changing one key through the Java client's `transact`.
final class RivalProcess implements AutoCloseable {
    private static final int CALLERS = 4;
    private static final String KEY = "hot";

    private final Process process;
    private final AtomicLong commits = new AtomicLong();
    private volatile long secondsAhead;

    RivalProcess(String name, List<String> addresses, String collection, Map<String, String> environment) {
        var builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Xmx256m",
                        "-XX:ActiveProcessorCount=2",
                        "-cp",
                        System.getProperty("java.class.path"),
                        RivalProcess.class.getName(),
                        String.join(",", addresses),
                        collection,
                        name)
                .redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().putAll(environment);
        try {
            process = builder.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Thread.ofPlatform().daemon().start(this::listen);
    }

    long commits() {
        return commits.get();
    }

    /// How wrong its clock was at its last commit, to about a second.
    long secondsAhead() {
        return secondsAhead;
    }

    private void listen() {
        try {
            for (String line; (line = process.inputReader().readLine()) != null; ) {
                if (line.matches("\\d+")) {
                    secondsAhead = (Long.parseLong(line) - System.currentTimeMillis()) / 1000;
                    commits.incrementAndGet();
                }
            }
        } catch (IOException _) {
            // It has been stopped.
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    /// Prints its time at each commit, and ends when its parent does.
    public static void main(String[] arguments) throws IOException {
        Landfall landfall = Landfall.connect(arguments[0]);
        var names = new AtomicLong();
        for (int i = 0; i < CALLERS; i++) {
            Thread.ofPlatform().daemon().start(() -> {
                while (true) {
                    increment(landfall, arguments[1], arguments[2] + "-" + names.incrementAndGet());
                }
            });
        }
        var _ = System.in.read();
    }

    private static void increment(Landfall landfall, String collection, String name) {
        try {
            Outcome outcome = landfall.transact(name, tx -> tx.put(collection, KEY, tx.readInt(collection, KEY) + 1));
            if (outcome instanceof Outcome.Committed) {
                System.out.println(System.currentTimeMillis());
            }
        } catch (LandfallException _) {
            Crowd.sleepMillis(100);
        }
    }
}
