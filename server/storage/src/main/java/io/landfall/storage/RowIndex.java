package io.landfall.storage;

import java.util.Arrays;

/// A hash table of the places in a [WriteBuffer] where a key was changed. It holds no key, only a part of its hash, so
/// whoever finds a place compares the key there.
///
/// Each hash has one slot, with its newest place. The older places are chained behind it, so adding never reads a row.
final class RowIndex {
    static final int NONE = -1;

    private static final int FIRST_ROWS = 64;

    /// A hash and then an entry's number plus one, or 0. At most half are in use.
    private long[] slots = new long[2 * FIRST_ROWS];

    private int hashes;

    /// For each entry, its place and then the entry before it with the same hash.
    private long[] entries = new long[FIRST_ROWS];

    private int count;

    void add(int hash, int place) {
        if (count == entries.length) {
            entries = Arrays.copyOf(entries, 2 * count);
        }
        int slot = slotOf(hash);
        int before = (int) slots[slot] - 1;
        entries[count++] = (long) place << Integer.SIZE | Integer.toUnsignedLong(before);
        slots[slot] = (long) hash << Integer.SIZE | count;
        if (before == NONE && 2 * ++hashes > slots.length) {
            grow();
        }
    }

    /// The last entry with this hash, or [#NONE].
    int newest(int hash) {
        return (int) slots[slotOf(hash)] - 1;
    }

    /// The one before it with the same hash, or [#NONE].
    int older(int entry) {
        return (int) entries[entry];
    }

    int place(int entry) {
        return (int) (entries[entry] >>> Integer.SIZE);
    }

    /// Whether it has room for many times the entries that it holds.
    boolean isOversized() {
        return entries.length > Math.max(FIRST_ROWS, 8 * count);
    }

    void clear() {
        Arrays.fill(slots, 0);
        hashes = 0;
        count = 0;
    }

    private int slotOf(int hash) {
        int mask = slots.length - 1;
        int slot = hash & mask;
        while (slots[slot] != 0 && (int) (slots[slot] >>> Integer.SIZE) != hash) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    private void grow() {
        long[] old = slots;
        slots = new long[2 * old.length];
        for (long used : old) {
            if (used != 0) {
                slots[slotOf((int) (used >>> Integer.SIZE))] = used;
            }
        }
    }
}
