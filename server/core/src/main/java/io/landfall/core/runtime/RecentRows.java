package io.landfall.core.runtime;

import io.landfall.core.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// A cache of encoded rows for the leaders on one thread, in a fixed amount of heap.
///
/// Rows are appended to a circular log, which overwrites the oldest, and are found through a set-associative index, as
/// in MICA's cache mode. So a million rows are four arrays to the collector, and nothing is ever evicted one by one. A
/// row that is asked for in the older half of its log is appended again, which approximates LRU.
///
/// There are two logs. Most inserted rows are never read, or only soon afterwards, so they and all large rows go to the
/// smaller one. They cannot push out the rows that have proved to be used again.
///
/// Invariant: a set of the index has each tag at most once. A row's newer version therefore always replaces the older.
public final class RecentRows {
    /// Keeps nothing.
    public static final RecentRows NONE = new RecentRows(0);

    private static final int WAYS = 8;
    private static final int WAY_BYTES = Character.BYTES + Long.BYTES;
    private static final int BYTES_PER_WAY = 128;

    /// An entry of a log is its scope, the lengths of its key and of its row, and then those two.
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private static final int LARGE_ROW_BYTES = 4 << 10;

    /// A row may take this share of the smaller log at most.
    private static final int LARGEST_SHARE = 64;

    private static final char EMPTY = 0;
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    private final char[] tags;

    /// Twice an entry's position in its log, plus one if that log is [#reused].
    private final long[] places;

    private final Ring probation;
    private final Ring reused;
    private int scopes;

    /// Only keeps the compiler from leaving out the loads of [Scope#prefetch].
    @SuppressWarnings("UnusedVariable")
    private long prefetched;

    /// Allocates all the bytes at once.
    public RecentRows(int bytes) {
        tags = new char[bytes / BYTES_PER_WAY / WAYS * WAYS];
        places = new long[tags.length];
        int forLogs = tags.length == 0 ? 0 : bytes - tags.length * WAY_BYTES;
        probation = new Ring(forLogs / 4, 0);
        reused = new Ring(forLogs - forLogs / 4, 1);
    }

    /// Rows of their own for one leader in one term. Nobody can find them afterwards, so they need no removal.
    public Scope newScope() {
        return new Scope(tags.length == 0 ? 0 : ++scopes);
    }

    public final class Scope {
        private final int id;

        private Scope(int id) {
            this.id = id;
        }

        /// The row that was last put, cut to `mostBytes`, or null if it is no longer here.
        ///
        /// @param keyHash any hash of the key, but the same in every call
        public byte @Nullable [] get(Bytes key, int keyHash, int mostBytes) {
            int way = find(spread(keyHash));
            int at = way < 0 ? -1 : ringOf(way).rowAt(places[way], id, key.array(), 0, key.array().length);
            if (at < 0) {
                return null;
            }
            Ring ring = ringOf(way);
            int length = ring.rowLength(places[way]);
            byte[] row = Arrays.copyOfRange(ring.bytes, at, at + Math.min(length, mostBytes));
            if (ring.age(places[way]) > 0.5 && length <= LARGE_ROW_BYTES) {
                put(key, keyHash, row.length == length ? row : Arrays.copyOfRange(ring.bytes, at, at + length), true);
            }
            return row;
        }

        /// Whether a row would be kept, if it and its key together had this length.
        public boolean fits(long bytes) {
            return HEADER_BYTES + bytes <= probation.bytes.length / LARGEST_SHARE;
        }

        /// Replaces the key's row. One that is null or does not fit only removes the old one.
        ///
        /// @param isReused whether this is at least its second use, or it is likely to have one
        public void put(Bytes key, int keyHash, byte @Nullable [] row, boolean isReused) {
            if (row == null) {
                remove(keyHash);
            } else {
                put(keyHash, key.array(), 0, key.array().length, row, 0, row.length, isReused);
            }
        }

        /// The same, for a key that its row follows.
        void put(int keyHash, byte[] bytes, int keyAt, int keyBytes, int rowBytes, boolean isReused) {
            put(keyHash, bytes, keyAt, keyBytes, bytes, keyAt + keyBytes, rowBytes, isReused);
        }

        /// Loads what a put of this key will look at first. Nothing waits for that, so many loads overlap.
        void prefetch(int keyHash) {
            if (tags.length > 0) {
                int first = firstWay(spread(keyHash));
                prefetched += tags[first] + places[first] + places[first + WAYS - 1];
            }
        }

        private void put(
                int keyHash,
                byte[] key,
                int keyAt,
                int keyBytes,
                byte[] row,
                int rowAt,
                int rowBytes,
                boolean isReused) {
            if (!fits((long) keyBytes + rowBytes)) {
                remove(keyHash);
                return;
            }
            long hash = spread(keyHash);
            int way = find(hash);
            int at = way < 0 ? -1 : ringOf(way).rowAt(places[way], id, key, keyAt, keyBytes);
            if (at < 0 || ringOf(way).rowLength(places[way]) != rowBytes || age(way) > 0.5) {
                way = way < 0 ? oldest(hash) : way;
                Ring ring = isReused && rowBytes <= LARGE_ROW_BYTES ? reused : probation;
                tags[way] = tag(hash);
                places[way] = ring.append(id, key, keyAt, keyBytes, rowBytes);
                at = ring.offset(places[way]) + HEADER_BYTES + keyBytes;
            }
            System.arraycopy(row, rowAt, ringOf(way).bytes, at, rowBytes);
        }

        private void remove(int keyHash) {
            int way = find(spread(keyHash));
            if (way >= 0) {
                tags[way] = EMPTY;
            }
        }

        private long spread(int keyHash) {
            long hash = (((long) id << Integer.SIZE) + keyHash) * GOLDEN;
            return (hash ^ (hash >>> 29)) * GOLDEN;
        }
    }

    private int find(long hash) {
        char tag = tag(hash);
        int first = firstWay(hash);
        for (int way = first; way < Math.min(first + WAYS, tags.length); way++) {
            if (tags[way] == tag) {
                return way;
            }
        }
        return -1;
    }

    private int oldest(long hash) {
        int first = firstWay(hash);
        int oldest = first;
        for (int way = first; way < first + WAYS; way++) {
            if (tags[way] == EMPTY) {
                return way;
            }
            oldest = age(way) > age(oldest) ? way : oldest;
        }
        return oldest;
    }

    private int firstWay(long hash) {
        return (int) (((hash >>> Integer.SIZE) * (tags.length / WAYS)) >>> Integer.SIZE) * WAYS;
    }

    private static char tag(long hash) {
        return (char) Math.max(EMPTY + 1, (char) (hash >>> Character.SIZE));
    }

    private Ring ringOf(int way) {
        return (places[way] & 1) == 0 ? probation : reused;
    }

    private double age(int way) {
        return ringOf(way).age(places[way]);
    }

    /// A circular log. A position counts all bytes ever appended, so it also tells whether an entry is still there.
    private static final class Ring {
        final byte[] bytes;
        private final ByteBuffer buffer;
        private final int mark;
        private long end;

        Ring(int size, int mark) {
            bytes = new byte[size];
            buffer = ByteBuffer.wrap(bytes);
            this.mark = mark;
        }

        /// Returns the entry's place. The caller copies the row.
        long append(int scope, byte[] key, int keyAt, int keyBytes, int rowBytes) {
            int size = HEADER_BYTES + keyBytes + rowBytes;
            int left = bytes.length - (int) (end % bytes.length);
            long place = (size > left ? end + left : end) << 1 | mark;
            buffer.position(offset(place))
                    .putInt(scope)
                    .putInt(keyBytes)
                    .putInt(rowBytes)
                    .put(key, keyAt, keyBytes);
            end = (place >>> 1) + size;
            return place;
        }

        /// From 0 for the newest entry to 1 for the next that will be overwritten.
        double age(long place) {
            return (double) (end - (place >>> 1)) / bytes.length;
        }

        /// Where the place's row starts, or -1 if that has been overwritten or is another key's.
        int rowAt(long place, int scope, byte[] key, int keyAt, int keyBytes) {
            int at = offset(place);
            int ownAt = at + HEADER_BYTES;
            boolean matches = end - (place >>> 1) <= bytes.length
                    && buffer.getInt(at) == scope
                    && buffer.getInt(at + Integer.BYTES) == keyBytes
                    && Arrays.equals(bytes, ownAt, ownAt + keyBytes, key, keyAt, keyAt + keyBytes);
            return matches ? ownAt + keyBytes : -1;
        }

        int rowLength(long place) {
            return buffer.getInt(offset(place) + 2 * Integer.BYTES);
        }

        int offset(long place) {
            return (int) ((place >>> 1) % bytes.length);
        }
    }
}
