package io.landfall.backup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/// Brings a [BucketChain]'s pages into a [Spool]. Checking and restoring read them a dozen times, mostly in part, and
/// the store is asked only once.
final class ChainDownload {
    private static final long BETWEEN_LINES_NANOS = SECONDS.toNanos(5);

    private final ChainObjects objects;
    private final Path scratch;
    private final Reporter reporter;

    private @Nullable Spool spool;

    /// The newest object in the spool.
    private long reached;

    private byte[] reachedSalt = new byte[BackupKey.SALT_BYTES];

    ChainDownload(ChainObjects objects, Path scratch, Reporter reporter) {
        this.objects = objects;
        this.scratch = scratch;
        this.reporter = reporter;
    }

    /// Throws unless the objects up to that one are all there, and each follows the one before it.
    synchronized StoredChain.DataFile through(long newest, byte[] newestSalt) {
        try {
            Spool into = spool == null ? new Spool(scratch) : spool;
            spool = into;
            if (reached < newest) {
                download(into, newest, newestSalt);
            }
            return into.reader(objects);
        } catch (IOException e) {
            throw noRoom(e);
        }
    }

    private void download(Spool into, long newest, byte[] newestSalt) {
        List<ChainObjects.Listed> wanted = objects.list().reversed().stream()
                .filter(object -> object.number() > reached && object.number() <= newest)
                .toList();
        for (int i = 0; i < newest - reached; i++) {
            if (i == wanted.size() || wanted.get(i).number() != reached + 1 + i) {
                throw objects.damaged(reached + 1 + i, "is missing");
            }
        }
        byte[][] salts = new byte[wanted.size() + 1][];
        byte[][] previous = new byte[salts.length][];
        salts[0] = reachedSalt;
        previous[wanted.size()] = newestSalt;
        long first = reached + 1;
        Progress progress = new Progress(
                wanted.stream().mapToLong(ChainObjects.Listed::bytes).sum());
        ChainObjects.forEach(wanted, object -> {
            ChainObjects.Found found = objects.read(object.number());
            int index = Math.toIntExact(object.number() - first);
            salts[index + 1] = found.salt();
            previous[index] = found.segment().previous();
            try {
                if (found.pages().hasRemaining()) {
                    into.write(found.segment().end() - found.pages().remaining(), found.pages());
                }
            } catch (IOException e) {
                throw noRoom(e);
            }
            progress.advance(object.bytes());
        });
        for (int i = 0; i < salts.length; i++) {
            if (!Arrays.equals(salts[i], previous[i])) {
                throw objects.damaged(
                        Math.min(newest, first + i),
                        "does not follow the object before it, so one is from another backup");
            }
        }
        reached = newest;
        reachedSalt = newestSalt;
    }

    private StoreException noRoom(IOException cause) {
        return new StoreException("cannot keep a copy of " + objects + " in " + scratch + " while reading it: "
                + cause.getMessage() + ". Set TMPDIR to a folder with room for it");
    }

    synchronized void release() {
        try {
            if (spool != null) {
                spool.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        spool = null;
        reached = 0;
        reachedSalt = new byte[BackupKey.SALT_BYTES];
    }

    /// It only says, since a download happens within any stage.
    private final class Progress {
        private final long total;
        private long done;
        private long saidNanos = System.nanoTime();

        Progress(long total) {
            this.total = total;
        }

        synchronized void advance(long bytes) {
            done += bytes;
            if (System.nanoTime() - saidNanos >= BETWEEN_LINES_NANOS) {
                saidNanos = System.nanoTime();
                reporter.say(String.format(
                        Locale.ROOT, "Downloaded %,.1f MB of %,.1f MB of %s", done / 1e6, total / 1e6, objects.chain));
            }
        }
    }
}
