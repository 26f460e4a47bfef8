package io.landfall.replication.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/// Tells a bad sector of one file from storage that falters for a moment. Shared storage can do that to every node at
/// once, and if each took it for damage, its groups would refuse work for good.
///
/// The pauses are for the whole file, so that one with many bad sectors is still read in good time. Any thread may
/// call.
public final class FileReadRetries {
    public interface Read<T> {
        T run() throws IOException;
    }

    interface Source {
        int read(ByteBuffer into, long offset) throws IOException;
    }

    /// Throws if the disk also fails a read of some other file.
    interface DiskCheck {
        void run() throws IOException;
    }

    private static final int SECTOR_BYTES = 4096;
    private static final int LEAST_TRIES = 2;
    /// Each is twice as long as the last, and together they take 2.5 s.
    private static final int PAUSES = 8;

    private static final long FIRST_PAUSE_MILLIS = 10;

    private final AtomicInteger paused = new AtomicInteger();

    /// Returns nothing if the read goes on failing.
    public <T> Optional<T> attempt(Read<T> read) throws IOException {
        return attempt(read, failure -> !(failure instanceof ClosedChannelException));
    }

    /// The same, but throws any failure that is not of the kind that damage causes.
    <T> Optional<T> attempt(Read<T> read, Predicate<IOException> mayBeDamage) throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                return Optional.of(read.run());
            } catch (IOException e) {
                if (!mayBeDamage.test(e)) {
                    throw e;
                }
                if (!pause() && tries >= LEAST_TRIES) {
                    return Optional.empty();
                }
            }
        }
    }

    /// A sector that cannot be read is given as zeros, so that the checksums find it as they find any other damage.
    /// It must fail both before and after the disk has passed its check, or an outage that just ended would count.
    int readOrZero(Source source, ByteBuffer piece, long at, DiskCheck disk) throws IOException {
        try {
            return source.read(piece, at);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException _) {
            ByteBuffer sector = piece.slice(0, Math.min(piece.remaining(), (int) (SECTOR_BYTES - at % SECTOR_BYTES)));
            Read<Integer> read = () -> source.read(sector, at);
            Optional<Integer> count = attempt(read);
            if (count.isEmpty()) {
                disk.run();
                count = attempt(read);
            }
            return count.orElseGet(() -> {
                sector.put(0, new byte[sector.remaining()]);
                return sector.remaining();
            });
        }
    }

    private boolean pause() {
        int before = paused.getAndUpdate(count -> Math.min(count + 1, PAUSES));
        if (before < PAUSES) {
            try {
                Thread.sleep(FIRST_PAUSE_MILLIS << before);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
        return before < PAUSES;
    }
}
