package io.landfall.bench.verify;

import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/// What each of a collection's keys holds, by the key's hash. A collection may have tens of millions of keys, so they
/// lie in one array with linear probing: a lookup misses the cache once, and the garbage collector has nothing to
/// trace.
final class KeyTable {
    /// A slot is the key, the value and the digest. A key of 0 marks a free one.
    private static final int SLOT = 3;

    private long[] slots = new long[16 * SLOT];
    private int used;
    private long present;

    /// Null if the key was never put, which is not the same as knowing that it is absent.
    @Nullable
    Stored find(long key) {
        int at = place(slots, key | 1);
        return slots[at] == 0 ? null : new Stored(slots[at + 1], slots[at + 2]);
    }

    Stored get(long key) {
        Stored found = find(key);
        return found == null ? Stored.ABSENT : found;
    }

    void put(long key, Stored stored) {
        present += (stored.exists() ? 1 : 0) - (get(key).exists() ? 1 : 0);
        int at = place(slots, key | 1);
        used += slots[at] == 0 ? 1 : 0;
        slots[at] = key | 1;
        slots[at + 1] = stored.value();
        slots[at + 2] = stored.digest();
        if (used > slots.length / SLOT / 4 * 3) {
            grow();
        }
    }

    /// How many keys exist.
    long present() {
        return present;
    }

    /// The keys that the visitor is given have their lowest bit set, which finds them all the same.
    void forEach(BiConsumer<Long, Stored> visitor) {
        for (int at = 0; at < slots.length; at += SLOT) {
            if (slots[at] != 0) {
                visitor.accept(slots[at], new Stored(slots[at + 1], slots[at + 2]));
            }
        }
    }

    long count(BiPredicate<Long, Stored> test) {
        long[] count = {0};
        forEach((key, stored) -> count[0] += test.test(key, stored) ? 1 : 0);
        return count[0];
    }

    private void grow() {
        long[] larger = new long[Math.multiplyExact(slots.length, 2)];
        for (int at = 0; at < slots.length; at += SLOT) {
            if (slots[at] != 0) {
                System.arraycopy(slots, at, larger, place(larger, slots[at]), SLOT);
            }
        }
        slots = larger;
    }

    private static int place(long[] slots, long key) {
        int mask = slots.length / SLOT - 1;
        int slot = (int) (key >>> 32) & mask;
        while (slots[slot * SLOT] != 0 && slots[slot * SLOT] != key) {
            slot = (slot + 1) & mask;
        }
        return slot * SLOT;
    }
}
