package io.landfall.storage;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// A Bloom filter outside the heap that grows by adding layers. A key's bits all lie in one word of one layer.
///
/// It takes its memory from a budget. When that is spent it goes on filling its last layer, and so slowly rules out
/// fewer keys.
///
/// One thread adds and closes. Others may ask meanwhile, and find every key whose adding happened before.
final class KeyFilter implements AutoCloseable {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final int LEAST_WORDS = 4 << 10;
    private static final long MOST_WORDS = 1L << 30;

    /// At 13 bits a key, a full layer takes about 1 in 100 absent keys for present.
    private static final int KEYS_A_WORD = 5;

    private final Arena arena = Arena.ofShared();
    private final AtomicLong spareBytes;
    private volatile MemorySegment[] layers = {};
    private long words;
    private long keys;
    private boolean closed;

    private KeyFilter(AtomicLong spareBytes) {
        this.spareBytes = spareBytes;
    }

    /// A filter of one layer for that many keys, or for as many as the budget allows. Null if it is spent.
    static @Nullable KeyFilter sizedFor(long keys, AtomicLong spareBytes) {
        KeyFilter filter = new KeyFilter(spareBytes);
        if (filter.grow(keys / KEYS_A_WORD)) {
            return filter;
        }
        filter.close();
        return null;
    }

    static long bytesFor(long keys) {
        return Math.max(LEAST_WORDS, keys / KEYS_A_WORD) * Long.BYTES;
    }

    /// True as well once it is closed.
    synchronized boolean mayHold(byte[] key) {
        return closed || mayHold(hash(key, 0, key.length));
    }

    void add(byte[] bytes, int keyAt, int keyBytes) {
        long hash = hash(bytes, keyAt, keyBytes);
        if (!mayHold(hash)) {
            if (keys++ >= capacity()) {
                var _ = grow(words);
            }
            MemorySegment newest = layers[layers.length - 1];
            long word = word(hash, newest);
            newest.setAtIndex(JAVA_LONG, word, newest.getAtIndex(JAVA_LONG, word) | bits(hash));
        }
    }

    /// About how many different keys have been added.
    long keys() {
        return keys;
    }

    long capacity() {
        return words * KEYS_A_WORD;
    }

    int layers() {
        return layers.length;
    }

    /// Readers are shut out first, because closing an arena interrupts any thread that is reading it.
    @Override
    public void close() {
        synchronized (this) {
            closed = true;
        }
        arena.close();
        spareBytes.addAndGet(words * Long.BYTES);
    }

    /// Takes half of what is spare at most, which leaves room for other groups. A layer much smaller than those before
    /// it would soon be full, and then say yes to every key.
    private boolean grow(long wantedWords) {
        long more = Math.min(Math.clamp(wantedWords, LEAST_WORDS, MOST_WORDS), spareBytes.get() / 2 / Long.BYTES);
        if (more < Math.max(LEAST_WORDS, words / 2)) {
            return false;
        }
        spareBytes.addAndGet(-more * Long.BYTES);
        MemorySegment[] grown = Arrays.copyOf(layers, layers.length + 1);
        grown[layers.length] = arena.allocate(JAVA_LONG, more);
        layers = grown;
        words += more;
        return true;
    }

    private boolean mayHold(long hash) {
        long bits = bits(hash);
        boolean found = false;
        for (MemorySegment layer : layers) {
            found |= (layer.getAtIndex(JAVA_LONG, word(hash, layer)) & bits) == bits;
        }
        return found;
    }

    private static long word(long hash, MemorySegment layer) {
        return ((hash >>> 32) * (layer.byteSize() / Long.BYTES)) >>> 32;
    }

    /// A shift uses only the low six bits of its distance.
    private static long bits(long hash) {
        int low = (int) hash;
        return (1L << low) | (1L << (low >>> 6)) | (1L << (low >>> 12)) | (1L << (low >>> 18)) | (1L << (low >>> 24));
    }

    static long hash(byte[] bytes, int keyAt, int keyBytes) {
        long hash = keyBytes;
        int at = keyAt;
        int end = keyAt + keyBytes;
        for (; at + Long.BYTES <= end; at += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(bytes, at));
        }
        long tail = 0;
        for (; at < end; at++) {
            tail = (tail << 8) | (bytes[at] & 0xFF);
        }
        return mix(mix(hash ^ tail));
    }

    private static long mix(long bits) {
        long spread = bits * GOLDEN;
        return spread ^ (spread >>> 29);
    }
}
