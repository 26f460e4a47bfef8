package io.landfall.bench.traffic;

import java.nio.ByteBuffer;

/// Random-looking values and 64-bit hashes. A value follows from its booking and key, so nothing need remember it.
public final class Values {
    private static final long GOLDEN = 0x9e3779b97f4a7c15L;

    private Values() {}

    public static byte[] of(String booking, String key, int size) {
        return of(hash(booking), hash(key), size);
    }

    static byte[] of(long bookingHash, long keyHash, int size) {
        ByteBuffer value = ByteBuffer.allocate(size);
        long state = hash(bookingHash, keyHash);
        while (value.remaining() >= Long.BYTES) {
            state += GOLDEN;
            value.putLong(mix(state));
        }
        for (long tail = mix(state + GOLDEN); value.hasRemaining(); tail >>>= 8) {
            value.put((byte) tail);
        }
        return value.array();
    }

    public static long hash(String text) {
        long hash = text.length();
        for (int i = 0; i < text.length(); i++) {
            hash = Long.rotateLeft((hash ^ text.charAt(i)) * GOLDEN, 29);
        }
        return mix(hash);
    }

    public static long hash(ByteBuffer bytes) {
        long hash = bytes.remaining();
        while (bytes.remaining() >= Long.BYTES) {
            hash = Long.rotateLeft((hash ^ bytes.getLong()) * GOLDEN, 29);
        }
        while (bytes.hasRemaining()) {
            hash = Long.rotateLeft((hash ^ bytes.get()) * GOLDEN, 29);
        }
        return mix(hash);
    }

    public static long hash(long first, long second) {
        return mix(mix(first + GOLDEN) + second);
    }

    /// The finishing step of SplitMix64.
    private static long mix(long bits) {
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }
}
