package io.landfall.bench.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/// A [HostileClient] in a JVM of its own, so that its garbage and its thousands of threads do not delay the honest
/// clients whose waits are being measured. It stops when its input is closed, and so also if its parent dies.
public final class HostileProcess implements AutoCloseable {
    private static final String READY = "ready";
    private static final String ANSWER = "answer ";

    private final Process process;
    private final Thread reader;
    private final Map<String, Long> answers = new ConcurrentSkipListMap<>();

    /// Returns once the client has set up its collections and begun.
    public HostileProcess(List<String> addresses, long seed, Consumer<String> progress) throws IOException {
        process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--enable-native-access=ALL-UNNAMED",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-Xmx2g",
                        // It abandons streams that hold buffers, on purpose.
                        "-Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled",
                        "-XX:ActiveProcessorCount=4",
                        "-cp",
                        System.getProperty("java.class.path"),
                        HostileProcess.class.getName(),
                        String.join(",", addresses),
                        Long.toString(seed))
                .redirectErrorStream(true)
                .start();
        BufferedReader lines = process.inputReader(UTF_8);
        StringBuilder said = new StringBuilder();
        for (String line = lines.readLine(); !READY.equals(line); line = lines.readLine()) {
            if (line == null) {
                throw new IOException("the hostile client could not start: " + said);
            }
            said.append(line).append('\n');
        }
        reader = Thread.ofPlatform().daemon().start(() -> lines.lines().forEach(line -> hear(line, progress)));
    }

    public static void main(String[] args) throws IOException {
        PrintStream out = System.out;
        String prefix = "hostile-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);
        var client = new HostileClient(List.of(args[0].split(",", -1)), prefix, Long.parseLong(args[1]), out::println);
        out.println(READY);
        client.start();
        System.in.transferTo(OutputStream.nullOutputStream());
        client.close();
        client.answers().forEach((answer, count) -> out.println(ANSWER + answer + " " + count));
        System.exit(0);
    }

    /// How often it had each HTTP status and gRPC code. Empty until it is closed, and if it failed.
    public Map<String, Long> answers() {
        return answers;
    }

    private void hear(String line, Consumer<String> progress) {
        if (line.startsWith(ANSWER)) {
            String[] words = line.split(" ", -1);
            answers.put(words[1], Long.parseLong(words[2]));
        } else {
            progress.accept(line);
        }
    }

    @Override
    public void close() throws IOException {
        process.getOutputStream().close();
        try {
            reader.join();
        } catch (InterruptedException _) {
            process.destroyForcibly();
            Thread.currentThread().interrupt();
        }
    }
}
