package io.landfall.replication.net;

import org.jspecify.annotations.Nullable;

/// A kind that is stored or sent as one byte. Its number is part of the format: it never changes, and is never used
/// again.
public interface ByteKind {
    int number();

    /// Returns null if no kind has that number.
    static <E extends ByteKind> @Nullable E find(E[] kinds, int number) {
        for (E kind : kinds) {
            if (kind.number() == number) {
                return kind;
            }
        }
        return null;
    }
}
