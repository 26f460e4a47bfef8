package io.landfall.storage;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/// A Bloom filter that grows by adding layers. A key's bits all lie in one word of one layer.
///
/// One thread adds. Others may ask meanwhile, and find every key whose adding happened before.
final class KeyFilter {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;
    private static final int FIRST_WORDS = 4 << 10;

    /// At 13 bits a key, a full layer takes about 1 in 100 absent keys for present.
    private static final int KEYS_A_WORD = 5;

    private volatile long[][] layers = {};
    private long words;
    private long room;

    boolean mayHold(byte[] key) {
        return mayHold(hash(key));
    }

    /// The size of the layer that [#grow] must add before the next key, or 0.
    long bytesNeeded() {
        return room > 0 ? 0 : Long.BYTES * Math.max(FIRST_WORDS, 2 * words);
    }

    long bytes() {
        return Long.BYTES * words;
    }

    void grow() {
        long[] layer = new long[Math.toIntExact(bytesNeeded() / Long.BYTES)];
        long[][] more = Arrays.copyOf(layers, layers.length + 1);
        more[layers.length] = layer;
        layers = more;
        words += layer.length;
        room = (long) layer.length * KEYS_A_WORD;
    }

    void add(byte[] key) {
        long hash = hash(key);
        if (!mayHold(hash)) {
            long[] newest = layers[layers.length - 1];
            newest[word(hash, newest)] |= bits(hash);
            room--;
        }
    }

    private boolean mayHold(long hash) {
        long bits = bits(hash);
        boolean found = false;
        for (long[] layer : layers) {
            found |= (layer[word(hash, layer)] & bits) == bits;
        }
        return found;
    }

    private static int word(long hash, long[] layer) {
        return (int) (((hash >>> 32) * layer.length) >>> 32);
    }

    /// A shift uses only the low six bits of its distance.
    private static long bits(long hash) {
        int low = (int) hash;
        return (1L << low) | (1L << (low >>> 6)) | (1L << (low >>> 12)) | (1L << (low >>> 18)) | (1L << (low >>> 24));
    }

    private static long hash(byte[] key) {
        long hash = key.length;
        int at = 0;
        for (; at + Long.BYTES <= key.length; at += Long.BYTES) {
            hash = mix(hash ^ (long) LONGS.get(key, at));
        }
        long tail = 0;
        for (; at < key.length; at++) {
            tail = (tail << 8) | (key[at] & 0xFF);
        }
        return mix(mix(hash ^ tail));
    }

    private static long mix(long bits) {
        long spread = bits * GOLDEN;
        return spread ^ (spread >>> 29);
    }
}
