package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.List;

/// What a node tells the directory of its disk.
///
/// @param disk the same for nodes that share a file system
/// @param roomBytes what that file system can take before it is nearly full. Negative once it is
/// @param capacityBytes what this node has for its groups and for merging them, used or not
/// @param led the groups that it leads
/// @param unfit the groups of which it needs a copy and has no room for one
/// @param known what it was last told, and `sharers` likewise. It is told again only if that is out of date
public record DiskReport(
        long disk,
        DiskLevel level,
        long roomBytes,
        long capacityBytes,
        List<Size> led,
        List<Integer> unfit,
        FullDisks known,
        int sharers) {
    public record Size(int group, long bytes) {
        private void write(Encoder out) {
            out.number(group).number(bytes);
        }

        private static Size read(Decoder in) {
            return new Size(in.integer(), in.number());
        }
    }

    public void write(Encoder out) {
        out.fixed(disk).choice(level).signed(roomBytes).number(capacityBytes);
        known.write(out.list(led, Size::write).integers(unfit)).number(sharers);
    }

    public static DiskReport read(Decoder in) {
        return new DiskReport(
                in.fixed(),
                in.choice(DiskLevel.ALL),
                in.signed(),
                in.number(),
                in.list(Size::read),
                in.integers(),
                FullDisks.read(in),
                in.integer());
    }
}
