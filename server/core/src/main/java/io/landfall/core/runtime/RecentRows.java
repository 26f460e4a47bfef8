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
        public byte @Nullable [] get(Bytes key, int mostBytes) {
            long hash = hash(key);
            int way = find(hash);
            int at = way < 0 ? -1 : rowAt(way, key);
            if (at < 0) {
                return null;
            }
            Ring ring = ringOf(way);
            int length = ring.rowLength(places[way]);
            byte[] row = Arrays.copyOfRange(ring.bytes, at, at + Math.min(length, mostBytes));
            if (ring.age(places[way]) > 0.5 && length <= LARGE_ROW_BYTES) {
                put(key, row.length == length ? row : Arrays.copyOfRange(ring.bytes, at, at + length), true);
            }
            return row;
        }

        /// Whether a row of this length would be kept.
        public boolean fits(Bytes key, int rowBytes) {
            return (long) HEADER_BYTES + key.array().length + rowBytes <= probation.bytes.length / LARGEST_SHARE;
        }

        /// Replaces the key's row. One that is null or does not fit only removes the old one.
        ///
        /// @param isReused whether the key had a row before, so that this is at least its second use
        public void put(Bytes key, byte @Nullable [] row, boolean isReused) {
            long hash = hash(key);
            int way = find(hash);
            if (row == null || !fits(key, row.length)) {
                if (way >= 0) {
                    tags[way] = EMPTY;
                }
                return;
            }
            int at = way < 0 ? -1 : rowAt(way, key);
            if (at >= 0 && ringOf(way).rowLength(places[way]) == row.length && age(way) <= 0.5) {
                System.arraycopy(row, 0, ringOf(way).bytes, at, row.length);
                return;
            }
            way = way < 0 ? oldest(hash) : way;
            tags[way] = tag(hash);
            places[way] = (isReused && row.length <= LARGE_ROW_BYTES ? reused : probation).append(id, key.array(), row);
        }

        /// Where in its log the way's row starts, or -1 if that has been overwritten or is another key's.
        private int rowAt(int way, Bytes key) {
            return ringOf(way).rowAt(places[way], id, key.array());
        }

        private long hash(Bytes key) {
            long hash = (((long) id << Integer.SIZE) + key.hashCode()) * GOLDEN;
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

        /// Returns the entry's place.
        long append(int scope, byte[] key, byte[] row) {
            int size = HEADER_BYTES + key.length + row.length;
            int left = bytes.length - (int) (end % bytes.length);
            long place = (size > left ? end + left : end) << 1 | mark;
            buffer.position(offset(place))
                    .putInt(scope)
                    .putInt(key.length)
                    .putInt(row.length)
                    .put(key)
                    .put(row);
            end = (place >>> 1) + size;
            return place;
        }

        /// From 0 for the newest entry to 1 for the next that will be overwritten.
        double age(long place) {
            return (double) (end - (place >>> 1)) / bytes.length;
        }

        int rowAt(long place, int scope, byte[] key) {
            int at = offset(place);
            int keyAt = at + HEADER_BYTES;
            boolean matches = end - (place >>> 1) <= bytes.length
                    && buffer.getInt(at) == scope
                    && buffer.getInt(at + Integer.BYTES) == key.length
                    && Arrays.equals(bytes, keyAt, keyAt + key.length, key, 0, key.length);
            return matches ? keyAt + key.length : -1;
        }

        int rowLength(long place) {
            return buffer.getInt(offset(place) + 2 * Integer.BYTES);
        }

        private int offset(long place) {
            return (int) ((place >>> 1) % bytes.length);
        }
    }
}
