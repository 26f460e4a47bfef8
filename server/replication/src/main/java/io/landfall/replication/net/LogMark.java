package io.landfall.replication.net;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/// How far a node's log was durable in one of its runs. Within a run that never falls, whichever process continues it,
/// unless the machine is restored with its memory.
///
/// It follows a ping as the sender's own, and a hello as the receiver's. Both may come without it.
public record LogMark(long run, long end) {
    private static final int BYTES = 2 * Long.BYTES;

    public interface Judge {
        /// @param isOfEarlierProcess true only if this process cannot have told it
        void judge(LogMark remembered, boolean isOfEarlierProcess);
    }

    public boolean isBeyond(LogMark other) {
        return run == other.run && end > other.end;
    }

    public void write(ByteBuf out) {
        out.writeLong(run).writeLong(end);
    }

    public static @Nullable LogMark readIfThere(ByteBuf in) {
        return in.isReadable(BYTES) ? new LogMark(in.readLong(), in.readLong()) : null;
    }
}
