package io.landfall.core.runtime;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/// A hash table that is linked through its items, so that a lookup loads a slot and then the item itself, and adding
/// allocates nothing. Its owner supplies the hashes and compares the keys.
///
/// Nothing bounds a chain, so a key that a client chooses needs a [SeededHash].
public final class HashChains<T extends HashChains.Item> implements Iterable<T> {
    /// It can be in one table at a time.
    public abstract static class Item {
        int hash;

        @Nullable
        Item nextInChain;
    }

    /// About one cache line.
    private static final int LEAST_SLOTS = 8;

    private @Nullable Item[] slots = new Item[LEAST_SLOTS];
    private int size;

    public boolean isEmpty() {
        return size == 0;
    }

    /// The first of the items that have this hash.
    public @Nullable T first(int hash) {
        return size == 0 ? null : from(slots[hash & (slots.length - 1)], hash);
    }

    /// The next item with the same hash.
    public @Nullable T next(Item item) {
        return from(item.nextInChain, item.hash);
    }

    public void add(T item, int hash) {
        if (++size > slots.length) {
            resize(4 * slots.length);
        }
        link(item, hash);
    }

    /// The item must be here.
    @SuppressWarnings("ReferenceEquality")
    public void remove(Item item) {
        int slot = item.hash & (slots.length - 1);
        if (slots[slot] == item) {
            slots[slot] = item.nextInChain;
        } else {
            for (Item before = slots[slot]; before != null; before = before.nextInChain) {
                if (before.nextInChain == item) {
                    before.nextInChain = item.nextInChain;
                    break;
                }
            }
        }
        item.nextInChain = null;
        size--;
    }

    /// Gives back the room that a burst has taken.
    public void shrink() {
        int enough = Math.max(LEAST_SLOTS, 8 * Integer.highestOneBit(size));
        if (slots.length > 4 * enough) {
            resize(enough);
        }
    }

    /// The order depends only on the hashes and on the calls so far. The table must not change meanwhile.
    @Override
    public Iterator<T> iterator() {
        return new Iterator<>() {
            private int left = size;
            private int slot;
            private @Nullable Item next;

            @Override
            public boolean hasNext() {
                return left > 0;
            }

            @Override
            @SuppressWarnings("unchecked")
            public T next() {
                if (left-- <= 0) {
                    throw new NoSuchElementException();
                }
                Item item = next;
                while (item == null) {
                    item = slots[slot++];
                }
                next = item.nextInChain;
                return (T) item;
            }
        };
    }

    @SuppressWarnings("unchecked")
    private @Nullable T from(@Nullable Item start, int hash) {
        Item item = start;
        while (item != null && item.hash != hash) {
            item = item.nextInChain;
        }
        return (T) item;
    }

    private void link(Item item, int hash) {
        int slot = hash & (slots.length - 1);
        item.hash = hash;
        item.nextInChain = slots[slot];
        slots[slot] = item;
    }

    private void resize(int length) {
        @Nullable Item[] old = slots;
        slots = new Item[length];
        for (Item first : old) {
            for (Item item = first; item != null; ) {
                Item next = item.nextInChain;
                link(item, item.hash);
                item = next;
            }
        }
    }
}
