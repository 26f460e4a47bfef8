package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/// Puts an [Erasure] among its collection's changes, at the revision through which it erases. So it fails every check
/// of the whole collection from before it, and whoever would write an old value again can learn of it.
///
/// It is a delete of one of the [InternalKeys], which leaves no row.
public final class ErasureMark {
    private ErasureMark() {}

    /// @param body of a part that checks that no key has the prefix
    public static byte[] addTo(byte[] body, Bytes prefix) {
        Encoder key = new Encoder()
                .raw(new byte[] {InternalKeys.MARK, InternalKeys.ERASURE_MARK}, 0, 2)
                .raw(prefix.array(), 0, prefix.array().length);
        Part.Touch mark = new Part.Touch(new Bytes(key.toArray()), Part.UNCHECKED, new Action.Put(Value.absent()));
        Part check = Part.decode(body);
        Encoder marked = new Encoder();
        new Part(
                        check.revision(),
                        Stream.concat(Stream.of(mark), check.touches().stream()).toList())
                .write(marked);
        return marked.toArray();
    }

    /// Empty unless the change is a mark.
    public static Optional<Bytes> prefixOf(Change change) {
        if (change.writes().size() != 1) {
            return Optional.empty();
        }
        Bytes key = change.writes().getFirst().key();
        return InternalKeys.isOfKind(key, InternalKeys.ERASURE_MARK)
                ? Optional.of(new Bytes(Arrays.copyOfRange(key.array(), 2, key.array().length)))
                : Optional.empty();
    }
}
