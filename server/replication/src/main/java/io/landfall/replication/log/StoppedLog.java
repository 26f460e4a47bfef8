package io.landfall.replication.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Reads again the blocks that [FileSharedLog#inspect] has shown, and changes nothing.
public final class StoppedLog implements AutoCloseable {
    private final Path folder;
    private final NavigableSet<Long> unopened = new TreeSet<>();
    private @Nullable Segments segments;
    private long lastPosition = -1;
    private byte[] lastBlock = {};

    public StoppedLog(Path folder) {
        this.folder = folder;
    }

    public byte[] blockAt(long position) {
        if (position != lastPosition) {
            try {
                lastBlock = holding(position).readBlock(position);
                lastPosition = position;
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read the log in " + folder + ": " + e.getMessage(), e);
            }
        }
        return lastBlock;
    }

    private Segment holding(long position) throws IOException {
        if (segments == null) {
            segments = new Segments(RealDisk.readOnly(LogFolder.find(folder)));
            unopened.addAll(segments.find());
        }
        while (!unopened.isEmpty() && unopened.first() <= position) {
            var _ = segments.open(unopened.removeFirst());
        }
        Segment segment = segments.holding(position);
        if (segment == null) {
            throw new IOException("position " + position + " is not in the log");
        }
        return segment;
    }

    @Override
    public void close() throws IOException {
        if (segments != null) {
            segments.close();
        }
    }
}
