package io.landfall.replication.member;

import io.landfall.replication.Groups;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;

/// The values that both messages and log records are made of. Numbers take seven bits a byte, lowest first.
///
/// Reading malformed bytes throws [IllegalArgumentException] or [IndexOutOfBoundsException].
final class ValueCodec {
    static final byte[] EMPTY = new byte[0];

    private ValueCodec() {}

    static void writeLong(ByteBuf out, long value) {
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            out.writeByte((int) (rest | 0x80));
        }
        out.writeByte((int) rest);
    }

    static long readLong(ByteBuf in) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
            byte next = in.readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("A number is too long");
    }

    static void writeInt(ByteBuf out, int value) {
        writeLong(out, Integer.toUnsignedLong(value));
    }

    static int readInt(ByteBuf in) {
        return (int) readLong(in);
    }

    /// Reads how many things follow, each of at least a byte.
    static int readCount(ByteBuf in) {
        long count = readLong(in);
        if (count > in.readableBytes()) {
            throw new IllegalArgumentException(count + " things cannot fit in " + in.readableBytes() + " bytes");
        }
        return (int) count;
    }

    static void writeBytes(ByteBuf out, byte[] bytes) {
        writeInt(out, bytes.length);
        out.writeBytes(bytes);
    }

    static byte[] readBytes(ByteBuf in) {
        return readBytes(in, readCount(in));
    }

    static byte[] readBytes(ByteBuf in, int size) {
        if (size > in.readableBytes()) {
            throw new IllegalArgumentException(size + " bytes cannot fit in " + in.readableBytes());
        }
        byte[] bytes = new byte[size];
        in.readBytes(bytes);
        return bytes;
    }

    static void writeNodes(ByteBuf out, List<Integer> nodes) {
        writeInt(out, nodes.size());
        nodes.forEach(node -> writeInt(out, node));
    }

    static List<Integer> readNodes(ByteBuf in) {
        List<Integer> nodes = new ArrayList<>();
        for (int left = readCount(in); left > 0; left--) {
            nodes.add(readInt(in));
        }
        return List.copyOf(nodes);
    }

    static void writeBirth(ByteBuf out, Groups.Birth birth) {
        writeNodes(out, birth.founders());
        birth.runs().forEach(out::writeLong);
        out.writeBoolean(birth.recorded());
    }

    static Groups.Birth readBirth(ByteBuf in) {
        List<Integer> founders = readNodes(in);
        return new Groups.Birth(
                founders, founders.stream().map(_ -> in.readLong()).toList(), in.readBoolean());
    }

    static void writeMembers(ByteBuf out, Configuration members) {
        writeLong(out, members.index());
        writeNodes(out, members.all());
        writeNodes(out, members.voters());
    }

    static Configuration readMembers(ByteBuf in) {
        return new Configuration(readLong(in), readNodes(in), readNodes(in));
    }

    static void writePoint(ByteBuf out, SnapshotMetadata point) {
        writeLong(out, point.index());
        writeInt(out, point.term());
        writeMembers(out, point.members());
    }

    static SnapshotMetadata readPoint(ByteBuf in) {
        return new SnapshotMetadata(readLong(in), readInt(in), readMembers(in));
    }

    static void writeEnd(ByteBuf out, int term, long index) {
        writeInt(out, term);
        writeLong(out, index);
    }

    static LogEnd readEnd(ByteBuf in) {
        return new LogEnd(readInt(in), readLong(in));
    }

    /// Leaves out the index, which the reader knows from where the entry is.
    static void writeEntry(ByteBuf out, LogEntry entry) {
        writeInt(out, entry.getTerm());
        if (entry.getOperation() instanceof byte[] bytes) {
            writeBytes(out.writeByte(0), bytes);
        } else if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            writeMembers(out.writeByte(1), Configuration.of(entry.getIndex(), change));
        } else {
            ((Fences) entry.getOperation()).write(out.writeByte(2));
        }
    }

    /// The same, for an entry of the state machine.
    static void writeEntry(RowBuffer out, int term, byte[] bytes, int offset, int length) {
        out.write(term).write(0).write(length).write(bytes, offset, length);
    }

    static LogEntry readEntry(ByteBuf in, long index) {
        return entry(
                index,
                readInt(in),
                switch (in.readByte()) {
                    case 0 -> readBytes(in);
                    case 1 -> readMembers(in).asChange();
                    case 2 -> Fences.read(in);
                    default -> throw new IllegalArgumentException("Unknown kind of entry");
                });
    }

    static LogEntry entry(long index, int term, Object operation) {
        return RaftMessageCodec.MODELS
                .createLogEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setOperation(operation)
                .build();
    }

    /// What an entry counts for in a message. Fences grow with every node that the group has had.
    static int size(LogEntry entry) {
        if (entry.getOperation() instanceof byte[] bytes) {
            return bytes.length;
        }
        ByteBuf out = Unpooled.buffer();
        writeEntry(out, entry);
        return out.writerIndex();
    }

    /// What a state machine gets of an entry: nothing, if it is Raft's own.
    static byte[] payload(LogEntry entry) {
        return entry.getOperation() instanceof byte[] bytes ? bytes : EMPTY;
    }
}
