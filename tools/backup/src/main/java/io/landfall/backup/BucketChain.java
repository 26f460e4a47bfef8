package io.landfall.backup;

import io.landfall.backup.Segment.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// A chain in a bucket. Each save is one more object, which has both the new pages and their manifest.
///
/// Invariant: it adds only straight after the newest object that it has read or written itself. If another backup has
/// been there first, or a save has failed, it adds nothing more.
final class BucketChain implements StoredChain {
    /// The newest object that is no mark.
    private record Head(long number, byte[] salt, Segment segment) {}

    private final ChainObjects objects;
    private final ChainDownload download;
    private final boolean isClosed;

    private volatile Head head;
    private volatile @Nullable RuntimeException failure;

    private BucketChain(ChainObjects objects, ChainDownload download, Head head, boolean isClosed) {
        this.objects = objects;
        this.download = download;
        this.head = head;
        this.isClosed = isClosed;
    }

    static BucketChain open(ChainObjects objects, ChainDownload download) {
        ChainObjects.Found newest = objects.read(Math.max(1, objects.newest()));
        if (newest.segment().kind().isHidden()) {
            throw new BackupException(objects + " is being deleted, or has yet to be copied");
        }
        boolean isClosed = newest.segment().kind() == Kind.CLOSED;
        ChainObjects.Found saved = isClosed ? objects.read(newest.number() - 1) : newest;
        return new BucketChain(objects, download, new Head(saved.number(), saved.salt(), saved.segment()), isClosed);
    }

    static BucketChain begin(ChainObjects objects, ChainDownload download, byte[] manifest, boolean isDraft) {
        Segment first = new Segment(isDraft ? Kind.DRAFT : Kind.SAVED, new byte[BackupKey.SALT_BYTES], 0, manifest);
        byte[] salt =
                objects.create(1, first, List.of()).orElseThrow(() -> BackupException.Displaced.byAWriter(objects));
        if (!isDraft) {
            objects.requireConditionalWrites();
        }
        return new BucketChain(objects, download, new Head(1, salt, first), false);
    }

    @Override
    public String name() {
        return objects.chain;
    }

    @Override
    public byte[] manifest() {
        return head.segment.manifest();
    }

    @Override
    public boolean isClosed() {
        return isClosed;
    }

    @Override
    public DataFile open(int file) {
        Head known = head;
        return download.through(known.number, known.salt);
    }

    @Override
    public void release() {
        download.release();
    }

    @Override
    public StoredChain publish(StoredChain predecessor) {
        ((BucketChain) predecessor).add(Segment.mark(Kind.CLOSED), List.of());
        add(new Segment(Kind.SAVED, head.salt, head.segment.end(), manifest()), List.of());
        return this;
    }

    private synchronized void add(Segment segment, List<byte[]> pages) {
        requireNoFailure();
        try {
            long number = head.number + 1;
            byte[] salt = objects.create(number, segment, pages)
                    .orElseThrow(() -> BackupException.Displaced.byAWriter(objects));
            // The name is free again if the chain has been deleted, as it may be while this process is paused.
            if (!objects.hasTheFirst()) {
                objects.delete(number);
                throw BackupException.Displaced.byDeletion(objects);
            }
            if (segment.kind() != Kind.CLOSED) {
                head = new Head(number, salt, segment);
            }
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
    }

    private void requireNoFailure() {
        if (failure instanceof RuntimeException earlier) {
            throw earlier;
        }
    }

    @Override
    public Appender appender(List<Long> files) {
        return new Appender() {
            private List<byte[]> pages = new ArrayList<>();
            private long end = head.segment.end();

            @Override
            public void append(ByteBuffer frame, byte[] records) {
                requireNoFailure();
                pages.add(frame.array());
                pages.add(records);
                end += Frame.HEAD_BYTES + records.length;
                if (files.isEmpty()) {
                    files.add(end);
                }
                files.set(0, end);
            }

            @Override
            public Save prepare(Supplier<byte[]> manifest) {
                List<byte[]> added = pages;
                long reached = end;
                byte[] encoded = manifest.get();
                pages = new ArrayList<>();
                return () -> add(new Segment(head.segment.kind(), head.salt, reached, encoded), added);
            }

            @Override
            public void close() throws IOException {}
        };
    }

    @Override
    public String toString() {
        return objects.toString();
    }
}
