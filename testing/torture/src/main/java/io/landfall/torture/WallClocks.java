package io.landfall.torture;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.landfall.local.ClusterException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/// Gives processes wall clocks of their own, which can be set while they run.
record WallClocks(Path dir) {
    private static final String SOURCE = "wall-clock.c";
    private static final String LIBRARY = "wall-clock.so";

    void compile() throws IOException {
        try (InputStream source = requireNonNull(WallClocks.class.getResourceAsStream(SOURCE))) {
            Files.copy(source, dir.resolve(SOURCE));
        }
        Process compiler = new ProcessBuilder("cc", "-O1", "-shared", "-fPIC", "-o", LIBRARY, SOURCE)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .start();
        String said = compiler.inputReader().readAllAsString();
        if (compiler.onExit().join().exitValue() != 0) {
            throw new ClusterException("this scenario needs a C compiler and glibc: " + said);
        }
    }

    /// The owner's clock is right at first, and a restart does not change it.
    Map<String, String> environmentOf(String owner) {
        if (!Files.exists(file(owner))) {
            set(owner, Duration.ZERO);
        }
        return Map.of(
                "LD_PRELOAD",
                dir.resolve(LIBRARY).toString(),
                "WALL_CLOCK",
                file(owner).toString());
    }

    /// The file is mapped, so it must never be truncated.
    void set(String owner, Duration ahead) {
        var seconds = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
        try {
            Files.write(file(owner), seconds.putLong(ahead.toSeconds()).array(), CREATE, WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String node(int index) {
        return "node-" + index;
    }

    private Path file(String owner) {
        return dir.resolve("clock-of-" + owner);
    }
}
