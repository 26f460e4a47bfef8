package io.landfall.bench.verify;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.landfall.api.Change;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/// One collection's changes, in a temporary file that goes with the process.
final class ChangeFile implements AutoCloseable {
    private static final int BUFFER_BYTES = 32 << 10;

    private final FileChannel file;
    private final OutputStream out;

    ChangeFile() throws IOException {
        Path folder = Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
        file = FileChannel.open(
                Files.createTempFile(folder, "landfall-bench-", ".changes"), READ, WRITE, DELETE_ON_CLOSE);
        out = new BufferedOutputStream(Channels.newOutputStream(file), BUFFER_BYTES);
    }

    void add(Change change) {
        try {
            change.writeDelimitedTo(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Call after the last [#add].
    void forEach(Consumer<Change> visitor) {
        try {
            out.flush();
            InputStream in = new BufferedInputStream(Channels.newInputStream(file.position(0)), BUFFER_BYTES);
            for (Change change; (change = Change.parseDelimitedFrom(in)) != null; ) {
                visitor.accept(change);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
