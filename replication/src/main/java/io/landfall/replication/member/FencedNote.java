package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;

/// A [Note] as it travels: with its sender's [Fences], so that whoever acts on it knows them too.
record FencedNote(Note note, Fences fences) {
    void write(ByteBuf out) {
        note.write(out);

        fences.write(out);
    }

    static FencedNote read(ByteBuf in) {
        return new FencedNote(Note.read(in), Fences.read(in));
    }
}
