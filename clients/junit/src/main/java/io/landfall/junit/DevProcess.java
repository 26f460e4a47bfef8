package io.landfall.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A running {@code landfall dev}. It stops when its input ends, so it cannot outlive this JVM. */
final class DevProcess implements AutoCloseable {
    private static final Pattern SERVING = Pattern.compile("^Landfall serves at (127\\.0\\.0\\.1:\\d+)");
    /** The command of a checkout may have to build first. */
    private static final long LONGEST_START_MINUTES = 10;

    private static final long LONGEST_STOP_SECONDS = 30;

    private final Process process;
    private final CompletableFuture<String> address = new CompletableFuture<>();

    DevProcess(String command, List<String> collections) {
        List<String> words = new ArrayList<>(List.of(command, "dev", "--port=0", "--until-eof"));
        collections.forEach(name -> words.add("--collections=" + name));
        try {
            process = new ProcessBuilder(words).redirectErrorStream(true).start();
        } catch (IOException e) {
            throw new IllegalStateException(
                    "Cannot run '" + command + "'. Put landfall on the PATH, or name it in LANDFALL_COMMAND.", e);
        }
        Thread reader = new Thread(this::read, "landfall-dev-output");
        reader.setDaemon(true);
        reader.start();
        try {
            address.orTimeout(LONGEST_START_MINUTES, TimeUnit.MINUTES).join();
        } catch (CompletionException e) {
            close();
            String why = e.getCause() instanceof TimeoutException ? "it took too long" : e.getMessage();
            throw new IllegalStateException("landfall dev did not start: " + why, e.getCause());
        }
    }

    String address() {
        return address.join();
    }

    /** What it prints after its start goes to the test's log. */
    private void read() {
        StringBuilder early = new StringBuilder();
        try (BufferedReader output = process.inputReader(UTF_8)) {
            for (String line = output.readLine(); line != null; line = output.readLine()) {
                Matcher serving = SERVING.matcher(line);
                if (address.isDone()) {
                    System.err.println("landfall dev: " + line);
                } else if (serving.find()) {
                    address.complete(serving.group(1));
                } else {
                    early.append('\n').append(line);
                }
            }
            address.completeExceptionally(new IOException("it ended, and said:" + early));
        } catch (IOException e) {
            address.completeExceptionally(e);
        }
    }

    @Override
    public void close() {
        try {
            process.getOutputStream().close();
            process.onExit()
                    .completeOnTimeout(process, LONGEST_STOP_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            process.destroyForcibly();
        }
    }
}
