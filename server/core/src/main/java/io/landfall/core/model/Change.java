package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// One step of a collection's commit order.
public record Change(long revision, Bytes transaction, List<Write> writes) {
    public record Write(Bytes key, Value value) {}

    /// What the key's write leaves behind. A deleted key is like one that never existed.
    public KeyState state(Write write) {
        return write.value instanceof Value.Absent ? KeyState.ABSENT : new KeyState(revision, transaction, write.value);
    }

    public void write(Encoder out) {
        out.number(revision).bytes(transaction).list(writes, (write, o) -> write.value.write(o.bytes(write.key)));
    }

    public static Change read(Decoder in) {
        return new Change(in.number(), in.bytes(), in.list(i -> new Write(i.bytes(), Value.read(i))));
    }
}
