package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/// Reads the log entries that a [RaftMember] has set aside.
public final class SetAsideEntries {
    private SetAsideEntries() {}

    /// In order. That of an entry which only Raft reads is empty.
    public static List<byte[]> payloads(byte[] encoded) {
        List<byte[]> payloads = new ArrayList<>();
        for (ByteBuf in = Unpooled.wrappedBuffer(encoded); in.isReadable(); ) {
            payloads.add(ValueCodec.payload(ValueCodec.readEntry(in, ValueCodec.readLong(in))));
        }
        return payloads;
    }
}
