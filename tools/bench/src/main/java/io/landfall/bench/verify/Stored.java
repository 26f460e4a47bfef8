package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import com.google.protobuf.ByteString;
import io.landfall.api.Entry;

/// What a key holds.
///
/// @param value its integer, or one of two marks that no counter will come near
/// @param digest of its revision, transaction and value; 0 if it is absent
record Stored(long value, long digest) {
    private static final long NO_VALUE = 0x8a5c_d789_635d_2dffL;
    private static final long NOT_AN_INTEGER = NO_VALUE + 1;

    /// The revision changes only these bits of a digest, so that one can be compared with a provisional entry's.
    private static final long REVISION_BITS = 0xffff_ffffL;

    static final Stored ABSENT = new Stored(NO_VALUE, 0);

    static Stored of(Entry entry) {
        long writer = writer(entry.getRevision(), entry.getTransaction());
        return switch (entry.getValueCase()) {
            case INT -> integer(writer, entry.getInt());
            case BYTES -> bytes(writer, entry.getBytes());
            case TEXT -> new Stored(NOT_AN_INTEGER, digest(writer, 2, hash(entry.getText())));
            case VALUE_NOT_SET -> ABSENT;
        };
    }

    /// Stands for the change that wrote a key.
    static long writer(long revision, String transaction) {
        return writer(revision, hash(transaction));
    }

    static long writer(long revision, long transactionHash) {
        return (transactionHash & ~REVISION_BITS) | (revision & REVISION_BITS);
    }

    static Stored integer(long writer, long value) {
        return new Stored(value, digest(writer, 0, value));
    }

    static Stored bytes(long writer, ByteString value) {
        return new Stored(NOT_AN_INTEGER, digest(writer, 1, hash(value.asReadOnlyByteBuffer())));
    }

    private static long digest(long writer, int type, long content) {
        return hash((writer & ~REVISION_BITS) + type, content) ^ (writer & REVISION_BITS);
    }

    /// Whether it has the transaction and the value of this digest, at whatever revision.
    boolean isWriteOf(long otherDigest) {
        return ((digest ^ otherDigest) & ~REVISION_BITS) == 0;
    }

    boolean exists() {
        return value != NO_VALUE;
    }

    /// An absent key counts as 0.
    boolean isCounter() {
        return value != NOT_AN_INTEGER;
    }

    long asCounter() {
        return exists() ? value : 0;
    }
}
