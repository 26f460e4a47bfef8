package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/// What one group knows of how a convoy ends.
public sealed interface ConvoyReport {
    int group();

    void write(Encoder out);

    /// Its log has the end.
    record Ended(int group, long end) implements ConvoyReport {
        @Override
        public void write(Encoder out) {
            out.number(0).number(group).number(end);
        }
    }

    /// Its term in the roster is over, so no more shares will commit there, and nor will the convoy's leader's end.
    ///
    /// @param mark every block through this one is settled
    /// @param held the later blocks of which it has a share
    /// @param without the groups whose reports it has logged that it will not heed, since they are given up
    record Holding(int group, long mark, List<BlockHeader> held, Set<Integer> without) implements ConvoyReport {
        @Override
        public void write(Encoder out) {
            out.number(1)
                    .number(group)
                    .number(mark)
                    .list(held, BlockHeader::write)
                    .integers(new TreeSet<>(without));
        }
    }

    /// It has forgotten the convoy, or has not joined it and never will. Only a confirmed leader can know that.
    record Unknown(int group) implements ConvoyReport {
        @Override
        public void write(Encoder out) {
            out.number(2).number(group);
        }
    }

    static ConvoyReport read(Decoder in) {
        return switch (in.integer()) {
            case 0 -> new Ended(in.integer(), in.number());
            case 1 -> new Holding(in.integer(), in.number(), in.list(BlockHeader::read), Set.copyOf(in.integers()));
            case 2 -> new Unknown(in.integer());
            default -> throw new Decoder.Malformed("unknown report about a convoy");
        };
    }
}
