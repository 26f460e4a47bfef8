package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// Puts a deleted range among its collection's changes, even if it had no keys. Whoever would bring an absent key back
/// can then learn that the range would have taken it.
///
/// It is a delete of one of the [InternalKeys], which leaves no row.
public final class RangeMark {
    private RangeMark() {}

    public static Bytes keyOf(KeyRange range) {
        return new Bytes(new Encoder()
                .raw(new byte[] {InternalKeys.MARK, InternalKeys.RANGE_MARK}, 0, 2)
                .bytes(range.start())
                .bytes(range.end())
                .toArray());
    }

    public static List<KeyRange> rangesOf(Change change) {
        return change.writes().stream()
                .map(Change.Write::key)
                .filter(key -> InternalKeys.isOfKind(key, InternalKeys.RANGE_MARK))
                .map(key -> new Decoder(key.array(), 2, key.array().length))
                .map(in -> new KeyRange(in.bytes(), in.bytes()))
                .toList();
    }
}
