package io.landfall.replication.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/// Tries a file's failed reads again, until they work or may be given up. Shared storage can falter under every node at
/// once, and if each took that for damage, its groups would refuse work for good.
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

    /// Asked again and again while a read goes on failing.
    public interface Consent {
        /// For a reader that changes nothing on the disk for what it could not read.
        Consent ALWAYS = _ -> true;

        boolean mayGiveUp(IOException failure) throws IOException;
    }

    private static final int SECTOR_BYTES = 4096;
    private static final int LEAST_TRIES = 2;
    /// Each is twice as long as the last, and together they take 2.5 s. They only spare a copy after a short error.
    private static final int PAUSES = 8;

    private static final long FIRST_PAUSE_MILLIS = 10;
    private static final long POLL_MILLIS = 200;

    private final AtomicInteger paused = new AtomicInteger();
    private final Consent consent;

    public FileReadRetries(Consent consent) {
        this.consent = consent;
    }

    /// Returns nothing if the read has been given up.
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
                    if (consent.mayGiveUp(e)) {
                        return Optional.empty();
                    }
                    sleep(POLL_MILLIS);
                }
            }
        }
    }

    /// A sector that has been given up reads as zeros, so that the checksums find it as they find any other damage.
    int readOrZero(Source source, ByteBuffer piece, long at) throws IOException {
        try {
            return source.read(piece, at);
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException _) {
            ByteBuffer sector = piece.slice(0, Math.min(piece.remaining(), (int) (SECTOR_BYTES - at % SECTOR_BYTES)));
            return attempt(() -> source.read(sector, at)).orElseGet(() -> {
                sector.put(0, new byte[sector.remaining()]);
                return sector.remaining();
            });
        }
    }

    private boolean pause() {
        int before = paused.getAndUpdate(count -> Math.min(count + 1, PAUSES));
        if (before < PAUSES) {
            sleep(FIRST_PAUSE_MILLIS << before);
        }
        return before < PAUSES;
    }

    private static void sleep(long millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
