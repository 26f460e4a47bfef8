package io.landfall.core.collection;

import static java.util.stream.Collectors.groupingBy;

import io.landfall.core.model.Change;
import io.landfall.core.model.Timer;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Looks up the [PriorValues] of one page of changes.
///
/// A lookup reads the whole row of the commit that wrote the value, which may have thousands of other writes. So
/// such a row is read once for all the page's changes, and the page ends when it has read enough, however little
/// it has found.
final class PriorLookups {
    private static final long MOST_BYTES_FOR_A_PAGE = 64 << 20;

    /// More than the most writes of a change need in rows of the usual size. Further values stay unknown.
    private static final long MOST_BYTES_FOR_A_CHANGE = 1 << 30;

    /// Stands for the work of finding a row, however small that is.
    private static final int SEEK_BYTES = 16 << 10;

    private record Expected(Change change, PriorValues priors) {}

    private final GroupRows.View rows;
    private final long prunedThrough;
    private final SizeLimits sizes;
    private final List<Expected> page = new ArrayList<>();

    /// By revision, the keys whose values any change wants.
    private final Map<Long, Set<Bytes>> wanted = new HashMap<>();

    /// By revision and key, what it wrote to those keys and their timers.
    private final Map<Long, Map<Bytes, List<Change.Write>>> kept = new HashMap<>();

    private long keptBytes;
    private long readBytes;

    PriorLookups(GroupRows.View rows, long prunedThrough, SizeLimits sizes) {
        this.rows = new Metered(rows);
        this.prunedThrough = prunedThrough;
        this.sizes = sizes;
    }

    /// Call for each change of the page, in order.
    void expect(Change change, PriorValues priors) {
        page.add(new Expected(change, priors));
        priors.forEachWanted((revision, keys) ->
                wanted.computeIfAbsent(revision, _ -> new HashSet<>()).addAll(keys));
    }

    /// Visits at least the first of them, now with its prior values, and goes on while the visitor wants more.
    void complete(Predicate<Change> visitor) {
        for (Expected next : page) {
            next.priors.lookUp(this::writesAt, sizes);
            if (!visitor.test(next.priors.complete(next.change)) || readBytes > MOST_BYTES_FOR_A_PAGE) {
                return;
            }
        }
    }

    private List<Change.Write> writesAt(long revision, Set<Bytes> keys) {
        if (revision <= prunedThrough || readBytes > MOST_BYTES_FOR_A_PAGE + MOST_BYTES_FOR_A_CHANGE) {
            return List.of();
        }
        Set<Bytes> ofThePage = wanted.getOrDefault(revision, keys);
        if (ofThePage.size() > keys.size() && !kept.containsKey(revision) && keptBytes < sizes.fullBytes()) {
            List<Change.Write> found = HistoryRows.writesAt(rows, revision, key -> isAbout(key, ofThePage));
            kept.put(revision, found.stream().collect(groupingBy(write -> ownerOf(write.key()))));
            keptBytes += found.stream()
                    .mapToLong(
                            write -> write.key().array().length + write.value().size())
                    .sum();
        }
        Map<Bytes, List<Change.Write>> known = kept.getOrDefault(revision, Map.of());
        // None is kept of a commit with a hole, which may lack only another change's value.
        return known.isEmpty()
                ? HistoryRows.writesAt(rows, revision, key -> isAbout(key, keys))
                : keys.stream()
                        .map(PriorLookups::ownerOf)
                        .distinct()
                        .sorted()
                        .flatMap(owner -> known.getOrDefault(owner, List.of()).stream())
                        .filter(write -> isAbout(write.key(), keys))
                        .toList();
    }

    private static boolean isAbout(Bytes written, Set<Bytes> keys) {
        return keys.contains(written) || keys.contains(ownerOf(written));
    }

    private static Bytes ownerOf(Bytes key) {
        return Timer.isRow(key) ? Timer.keyOf(key) : key;
    }

    private final class Metered implements GroupRows.View {
        private final GroupRows.View stored;

        Metered(GroupRows.View stored) {
            this.stored = stored;
        }

        @Override
        public byte @Nullable [] get(GroupRows.Table table, byte[] key) {
            byte[] row = stored.get(table, key);
            readBytes += table == GroupRows.Table.STATE ? 0 : SEEK_BYTES + (row == null ? 0 : row.length);
            return row;
        }

        @Override
        public void scan(GroupRows.Table table, byte[] start, BiPredicate<byte[], byte[]> visitor) {
            stored.scan(table, start, metered(visitor));
        }

        @Override
        public void scanBack(GroupRows.Table table, byte[] start, byte[] end, BiPredicate<byte[], byte[]> visitor) {
            stored.scanBack(table, start, end, metered(visitor));
        }

        private BiPredicate<byte[], byte[]> metered(BiPredicate<byte[], byte[]> visitor) {
            return (key, row) -> {
                readBytes += SEEK_BYTES + row.length;
                return visitor.test(key, row);
            };
        }
    }
}
