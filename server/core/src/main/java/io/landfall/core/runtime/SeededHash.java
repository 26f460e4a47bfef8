package io.landfall.core.runtime;

import io.landfall.core.wire.Bytes;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/// Hashes the keys and names that clients choose, so that they cannot choose many that collide. It takes eight bytes
/// at a time, and folds the halves of a 128-bit product. The hashes live only in one leader's memory.
public final class SeededHash {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long GOLDEN = 0x9E3779B97F4A7C15L;

    private SeededHash() {}

    /// No client knows the monotonic clock to the nanosecond, and a simulation repeats it.
    public static long seed(GroupContext context) {
        return fold(context.nanoTime() + GOLDEN);
    }

    public static int of(Bytes key, long seed) {
        return (int) wide(key, seed);
    }

    public static long wide(Bytes key, long seed) {
        byte[] bytes = key.array();
        long hash = fold(seed + GOLDEN) + bytes.length * GOLDEN;
        long last = 0;
        if (bytes.length >= Long.BYTES) {
            for (int at = 0; at + Long.BYTES < bytes.length; at += Long.BYTES) {
                hash = fold(hash ^ (long) LONGS.get(bytes, at)) + seed;
            }
            last = (long) LONGS.get(bytes, bytes.length - Long.BYTES);
        } else {
            for (byte next : bytes) {
                last = last << Byte.SIZE | (next & 0xFF);
            }
        }
        return fold(fold(hash ^ last));
    }

    private static long fold(long bits) {
        return bits * GOLDEN ^ Math.unsignedMultiplyHigh(bits, GOLDEN);
    }
}
