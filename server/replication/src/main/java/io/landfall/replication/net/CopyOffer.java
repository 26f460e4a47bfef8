package io.landfall.replication.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import java.util.stream.Stream;

/// What a node tells a peer that cannot read its own disk, and would give that up if its groups can do without it.
///
/// @param isCurrent whether the directory has lately confirmed the sender's catalog
/// @param groups those in which the peer may have a vote, by that catalog
/// @param led those of them that a majority has confirmed the sender to lead, within [#FRESH_NANOS]
public record CopyOffer(boolean isCurrent, List<Integer> groups, List<Integer> led) {
    public static final CopyOffer NONE = new CopyOffer(false, List.of(), List.of());
    public static final long FRESH_NANOS = SECONDS.toNanos(3);

    void write(ByteBuf out) {
        out.writeBoolean(isCurrent);
        for (List<Integer> some : List.of(groups, led)) {
            out.writeInt(some.size());
            some.forEach(out::writeInt);
        }
    }

    static CopyOffer read(ByteBuf in) {
        return new CopyOffer(in.readBoolean(), readGroups(in), readGroups(in));
    }

    private static List<Integer> readGroups(ByteBuf in) {
        int count = in.readInt();
        if (count < 0 || count > in.readableBytes() / Integer.BYTES) {
            throw new CorruptedFrameException("its offer of copies is cut short");
        }
        return Stream.generate(in::readInt).limit(count).toList();
    }
}
