package io.landfall.replication.member;

import io.netty.buffer.ByteBuf;

/// A [Note] as it travels: with its sender's term and [Fences], so that whoever acts on it knows them too.
record FencedNote(Note note, int term, Fences fences) {
    void write(ByteBuf out) {
        note.write(out);
        Wire.writeInt(out, term);
        fences.write(out);
    }

    static FencedNote read(ByteBuf in) {
        return new FencedNote(Note.read(in), Wire.readInt(in), Fences.read(in));
    }
}
