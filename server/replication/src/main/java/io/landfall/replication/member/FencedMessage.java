package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;

/// A [ControlMessage] as it travels: with its sender's [Fences], so that whoever acts on it knows them too.
record FencedMessage(ControlMessage note, Fences fences) {
    void write(ByteBuf out) {
        note.write(out);

        fences.write(out);
    }

    static FencedMessage read(ByteBuf in) {
        return new FencedMessage(ControlMessage.read(in), Fences.read(in));
    }
}
