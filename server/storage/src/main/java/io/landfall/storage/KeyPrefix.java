package io.landfall.storage;

import java.nio.ByteBuffer;

/// What every stored key starts with: its group, and which copy of that group's rows it belongs to.
record KeyPrefix(int group, int generation) {
    static final int BYTES = 8;

    byte[] before(byte[] key) {
        return ByteBuffer.allocate(BYTES + key.length)
                .putInt(group)
                .putInt(generation)
                .put(key)
                .array();
    }

    /// The lowest key with this prefix.
    byte[] start() {
        return before(new byte[0]);
    }

    /// The lowest key after all those with this prefix.
    byte[] end() {
        return new KeyPrefix(group, generation + 1).start();
    }
}
