package io.landfall.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import io.landfall.api.CatchUpRequest;
import io.landfall.api.CatchUpResponse;
import io.landfall.api.CollectionCut;
import io.landfall.api.CutRequest;
import io.landfall.api.CutResponse;
import io.landfall.api.Entry;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.SnapshotScan;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ranges of several collections at one cut. It keeps them in a temporary file until it is closed, and in memory only
 * the keys that were written while they were being scanned.
 */
public final class Snapshot implements AutoCloseable {
    static final int PAGE = 10_000;

    /** Where a page is in the file, and its last key, unless it is the range's last page. */
    private record Page(long at, int length, @Nullable ByteString lastKey) {}

    private static final class Range {
        final SnapshotScan scan;
        final List<Page> pages = new ArrayList<>();

        /** The keys that the cut has written since the first page. A deleted one has revision 0. */
        final NavigableMap<ByteString, Entry> written = new TreeMap<>(ByteString.unsignedLexicographicalComparator());

        Range(SnapshotScan scan) {
            this.scan = scan;
        }

        boolean covers(ByteString key) {
            var order = ByteString.unsignedLexicographicalComparator();
            return key.startsWith(scan.getPrefixBytes())
                    && order.compare(key, scan.getStartBytes()) >= 0
                    && (scan.getEnd().isEmpty() || order.compare(key, scan.getEndBytes()) < 0);
        }
    }

    private final List<Range> ranges;
    private final FileChannel file;
    private final CutResponse cut;

    /** The first page tells it, and every later call names it, so that no other cluster answers. */
    private String clusterId = "";

    /** It scans first, so that the cut holds all that the pages show, and then applies the cut's later changes. */
    Snapshot(AsyncLandfall landfall, List<SnapshotScan> scans, boolean follow) {
        ranges = scans.stream().map(Range::new).toList();
        file = io(() -> FileChannel.open(
                Files.createTempFile("landfall-", ".snapshot"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE));
        try {
            Map<String, Long> earliest = new HashMap<>();
            ranges.forEach(range -> earliest.merge(range.scan.getCollection(), scan(landfall, range), Math::min));
            cut = Landfall.await(landfall.takeCut(CutRequest.newBuilder()
                    .addAllCollections(earliest.keySet())
                    .setFollow(follow)
                    .setCluster(clusterId)
                    .build()));
            cut.getCollectionsList()
                    .forEach(included ->
                            catchUp(landfall, included, earliest.getOrDefault(included.getCollection(), 0L)));
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** The keys of one of the ranges that were asked for, in order. */
    public Stream<Entry> entries(int range) {
        Range read = ranges.get(range);
        return IntStream.range(0, read.pages.size()).boxed().flatMap(page -> entries(read, page));
    }

    /** When the cut was taken. */
    public Instant time() {
        Timestamp time = cut.getTime();
        return Instant.ofEpochSecond(time.getSeconds(), time.getNanos());
    }

    /** Only from {@link Landfall#snapshotToFollow}. */
    public String cursor() {
        if (cut.getCursor().isEmpty()) {
            throw new IllegalStateException("Only a snapshotToFollow has a cursor.");
        }
        return cut.getCursor();
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the revision of the first page. */
    private long scan(AsyncLandfall landfall, Range range) {
        var request = ScanRequest.newBuilder()
                .setCollection(range.scan.getCollection())
                .setPrefix(range.scan.getPrefix())
                .setStart(range.scan.getStart())
                .setEnd(range.scan.getEnd())
                .setLimit(PAGE);
        long first = Long.MAX_VALUE;
        do {
            ScanResponse page =
                    Landfall.await(landfall.scan(request.setCluster(clusterId).build()));
            clusterId = page.getCluster();
            first = Math.min(first, page.getRevision());
            request.setPageToken(page.getNextPageToken());
            ByteBuffer bytes = ByteBuffer.wrap(page.toByteArray());
            range.pages.add(new Page(
                    io(file::position),
                    bytes.remaining(),
                    page.getNextPageToken().isEmpty()
                            ? null
                            : page.getEntries(page.getEntriesCount() - 1).getKeyBytes()));
            while (bytes.hasRemaining()) {
                io(() -> file.write(bytes));
            }
        } while (!request.getPageToken().isEmpty());
        return first;
    }

    private void catchUp(AsyncLandfall landfall, CollectionCut included, long scanned) {
        List<Range> own = ranges.stream()
                .filter(range -> range.scan.getCollection().equals(included.getCollection()))
                .toList();
        var request = CatchUpRequest.newBuilder().setCut(included).setCluster(clusterId);
        CatchUpResponse page = CatchUpResponse.newBuilder().setAfter(scanned).build();
        while (!page.getDone()) {
            page = Landfall.await(
                    landfall.catchUp(request.setAfter(page.getAfter()).build()));
            for (Entry entry : page.getEntriesList()) {
                own.stream()
                        .filter(range -> range.covers(entry.getKeyBytes()))
                        .forEach(range -> range.written.put(entry.getKeyBytes(), entry));
            }
        }
    }

    private Stream<Entry> entries(Range range, int index) {
        Page page = range.pages.get(index);
        ByteBuffer bytes = ByteBuffer.allocate(page.length);
        while (bytes.hasRemaining()) {
            if (io(() -> file.read(bytes, page.at + bytes.position())) < 0) {
                throw new UncheckedIOException(new EOFException("The snapshot's temporary file was cut short."));
            }
        }
        NavigableMap<ByteString, Entry> written =
                page.lastKey == null ? range.written : range.written.headMap(page.lastKey, true);
        SortedMap<ByteString, Entry> entries =
                new TreeMap<>(index == 0 ? written : written.tailMap(range.pages.get(index - 1).lastKey, false));
        List<Entry> scanned = io(() -> ScanResponse.parseFrom(bytes.array())).getEntriesList();
        if (entries.isEmpty()) {
            return scanned.stream();
        }
        scanned.forEach(entry -> entries.putIfAbsent(entry.getKeyBytes(), entry));
        return entries.values().stream().filter(entry -> entry.getRevision() != 0);
    }

    private interface FileTask<T> {
        T run() throws IOException;
    }

    private static <T> T io(FileTask<T> task) {
        try {
            return task.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
