package io.landfall.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Makes one of the JDK's ahead-of-time caches, from a recording of a JVM at work.
///
/// Invariant: the file is absent, whole, or empty. An empty one says that making it failed, so that no start tries
/// again.
///
/// @param file in a folder of its own. The launcher names it after the JDK and the jars, since it fits no others
/// @param flags of the JVM that is recorded
/// @param passesOn which variables of the environment its JVMs get
public record AotCache(Path file, List<String> flags, Predicate<String> passesOn) {
    private static final Duration LONGEST_STEP = Duration.ofMinutes(3);
    private static final Duration LONGEST_EXIT = Duration.ofSeconds(20);

    public AotCache(Path file, List<String> flags) {
        this(file, flags, _ -> true);
    }

    public interface Training {
        /// Runs a JVM with the flags of [#recordingTo], and returns once that has written the file.
        void record(Path recording) throws IOException, InterruptedException;
    }

    /// Processes that start together all come here at first. One makes it, and the others wait.
    ///
    /// @param notice printed if there is work to do
    public void makeOnce(String notice, Training training) throws IOException, InterruptedException {
        Path folder = Files.createDirectories(requireNonNull(file.getParent()));
        try (FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
                var _ = lock.lock()) {
            if (Files.exists(file)) {
                return;
            }
            System.err.println(notice);
            try (DirectoryStream<Path> outdated = Files.newDirectoryStream(folder, "*.aot")) {
                for (Path each : outdated) {
                    Files.delete(each);
                }
            }
            Path recording = folder.resolve("recording.aot");
            Path draft = folder.resolve("draft.aot");
            try {
                training.record(recording);
                if (!create(recording, draft)) {
                    Files.createFile(file);
                    throw new IOException("this JDK did not write it; delete " + file + " to try again");
                }
                try (FileChannel written = FileChannel.open(draft, WRITE)) {
                    written.force(true);
                }
                Files.move(draft, file, ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(recording);
                Files.deleteIfExists(draft);
            }
        }
    }

    /// The JVM would add machine code for this processor, and use it unchecked on any other. An image or a shared
    /// folder takes the file to machines that lack some of those instructions.
    private boolean create(Path recording, Path draft) throws IOException, InterruptedException {
        Process creating = java(List.of(
                        "-XX:AOTMode=create",
                        "-XX:+UnlockDiagnosticVMOptions",
                        "-XX:-AOTAdapterCaching",
                        "-XX:AOTConfiguration=" + recording,
                        "-XX:AOTCache=" + draft))
                .redirectOutput(Redirect.DISCARD)
                .start();
        if (!creating.waitFor(LONGEST_STEP)) {
            creating.destroyForcibly();
        }
        return creating.waitFor() == 0;
    }

    public ProcessBuilder java(List<String> more) {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        ProcessBuilder builder = new ProcessBuilder(Stream.of(List.of(java, "-Xlog:disable"), flags, more)
                .flatMap(List::stream)
                .toList());
        builder.environment().keySet().removeIf(passesOn.negate());
        return builder.redirectError(Redirect.DISCARD);
    }

    /// The property makes a node end by an ordinary exit, which is when the JVM writes its recording.
    public static List<String> recordingTo(Path recording) {
        return List.of("-XX:AOTMode=record", "-XX:AOTConfiguration=" + recording, "-Dlandfall.recorded=true");
    }

    /// RocksDB's destructors run after the recording is written. They may spoil the exit code, or never end, so the
    /// caller kills the process afterwards.
    public static void awaitRecording(Path recording, BooleanSupplier isRunning) throws InterruptedException {
        long bytes = 0;
        for (long left = LONGEST_STEP.toSeconds(); left > 0 && isRunning.getAsBoolean(); left--) {
            TimeUnit.SECONDS.sleep(1);
            if (recording.toFile().length() > bytes) {
                bytes = recording.toFile().length();
                left = LONGEST_EXIT.toSeconds();
            }
        }
    }
}
