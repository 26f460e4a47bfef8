package io.landfall.core.runtime;

import io.landfall.core.model.Ticket;
import io.landfall.core.wire.Decoder;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// For each of some tickets, the place in a log entry where its item is encoded. It keeps those entries, which must not
/// change. A hash table with linear probing, so that a ticket costs no object.
final class LoggedItems {
    private static final int FIRST_SLOTS = 8;
    private static final int KEPT_SLOTS = 256;

    /// The numbers of a slot: the ticket's sequence, its shard and term, and where its item starts and ends.
    private static final int NUMBERS = 3;

    private long[] numbers = new long[NUMBERS * FIRST_SLOTS];

    /// Null in a free slot. At most half are in use.
    private byte[] @Nullable [] entries = new byte[FIRST_SLOTS][];

    private int size;

    /// Replaces any item of that ticket.
    void put(Ticket ticket, byte[] entry, int start, int end) {
        long owner = pair(ticket.shard(), ticket.term());
        int slot = slotOf(ticket.sequence(), owner);
        size += entries[slot] == null ? 1 : 0;
        set(slot, ticket.sequence(), owner, pair(start, end), entry);
        if (2 * size > entries.length) {
            resize(2 * entries.length);
        }
    }

    /// Returns a reader of its item, or null if it has none here.
    @Nullable
    Decoder remove(Ticket ticket) {
        int slot = slotOf(ticket.sequence(), pair(ticket.shard(), ticket.term()));
        byte[] entry = entries[slot];
        if (entry == null) {
            return null;
        }
        Decoder item = item(entry, numbers[NUMBERS * slot + 2]);
        free(slot);
        size--;
        return item;
    }

    void removeAll(BiConsumer<Ticket, Decoder> visitor) {
        for (int slot = 0; size > 0; slot++) {
            byte[] entry = entries[slot];
            if (entry != null) {
                long owner = numbers[NUMBERS * slot + 1];
                Ticket ticket = new Ticket((int) (owner >>> Integer.SIZE), (int) owner, numbers[NUMBERS * slot]);
                visitor.accept(ticket, item(entry, numbers[NUMBERS * slot + 2]));
                entries[slot] = null;
                size--;
            }
        }
        if (entries.length > KEPT_SLOTS) {
            resize(FIRST_SLOTS);
        }
    }

    /// Moves back each later item that a search would no longer reach across the gap.
    private void free(int slot) {
        int mask = entries.length - 1;
        int gap = slot;
        for (int next = (gap + 1) & mask; entries[next] != null; next = (next + 1) & mask) {
            int home = home(numbers[NUMBERS * next], numbers[NUMBERS * next + 1]);
            if (((next - home) & mask) >= ((next - gap) & mask)) {
                System.arraycopy(numbers, NUMBERS * next, numbers, NUMBERS * gap, NUMBERS);
                entries[gap] = entries[next];
                gap = next;
            }
        }
        entries[gap] = null;
    }

    private void resize(int slots) {
        long[] oldNumbers = numbers;
        byte[] @Nullable [] oldEntries = entries;
        numbers = new long[NUMBERS * slots];
        entries = new byte[slots][];
        for (int old = 0; old < oldEntries.length; old++) {
            byte[] entry = oldEntries[old];
            if (entry != null) {
                long sequence = oldNumbers[NUMBERS * old];
                long owner = oldNumbers[NUMBERS * old + 1];
                set(slotOf(sequence, owner), sequence, owner, oldNumbers[NUMBERS * old + 2], entry);
            }
        }
    }

    private void set(int slot, long sequence, long owner, long place, byte[] entry) {
        numbers[NUMBERS * slot] = sequence;
        numbers[NUMBERS * slot + 1] = owner;
        numbers[NUMBERS * slot + 2] = place;
        entries[slot] = entry;
    }

    /// The slot that has the ticket, or the free one that would get it.
    private int slotOf(long sequence, long owner) {
        int slot = home(sequence, owner);
        while (entries[slot] != null && (numbers[NUMBERS * slot] != sequence || numbers[NUMBERS * slot + 1] != owner)) {
            slot = (slot + 1) & (entries.length - 1);
        }
        return slot;
    }

    private int home(long sequence, long owner) {
        return (int) (((sequence + owner) * 0x9E3779B97F4A7C15L) >>> 40) & (entries.length - 1);
    }

    private static Decoder item(byte[] entry, long place) {
        return new Decoder(entry, (int) (place >>> Integer.SIZE), (int) place);
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }
}
