package io.landfall.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/// Any bytes are either rejected in the way that [RaftWorker#receive] expects, or are a message that survives being
/// sent on.
public final class RaftMessageFuzzer {
    private RaftMessageFuzzer() {}

    public static void fuzzerTestOneInput(byte[] bytes) {
        ByteBuf once;
        try {
            once = readAndWrite(Unpooled.wrappedBuffer(bytes));
        } catch (IllegalArgumentException | IndexOutOfBoundsException rejected) {
            return;
        }
        assertThat(readAndWrite(once.duplicate())).isEqualTo(once);
    }

    private static ByteBuf readAndWrite(ByteBuf in) {
        ByteBuf out = Unpooled.buffer();
        if (in.getByte(0) >= ControlMessage.FIRST_KIND) {
            FencedMessage.read(in).write(out);
        } else {
            RaftMessageCodec.write(out, RaftMessageCodec.read(in, 1, new Peer(2)));
        }
        return out;
    }
}
