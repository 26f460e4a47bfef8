package io.landfall.server.calls;

import io.grpc.Status;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.server.common.ApiException;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;

/// A reader's place in the cluster's stream: between two cuts, and how far it has read each shard for the later one.
///
/// @param passedAt the position of the last cut that was given, in the first shard's feed. 0 if none was
/// @param nextAt that of the cut which is being given. 0 if it has yet to be found
/// @param fitting how many transactions are likely to fit in a page, or 0 if that is not known
/// @param positions one for each shard. Empty if nothing has been read since the last cut
/// @param knownDrops the catalog's uncommitted drops that the reader has been given, or began after. There are none
///     before cluster version 16, and the text has them only if there are any
record ClusterCursor(
        int clusterHash, long passedAt, long nextAt, int fitting, List<Long> positions, List<Integer> knownDrops) {
    private static final int VERSION = 16;

    static ClusterCursor atCut(int clusterHash, long position, int fitting, List<Integer> knownDrops) {
        return new ClusterCursor(clusterHash, position, 0, fitting, List.of(), knownDrops);
    }

    ClusterCursor afterDropOf(int group) {
        List<Integer> drops =
                Stream.concat(knownDrops.stream(), Stream.of(group)).toList();
        return new ClusterCursor(clusterHash, passedAt, nextAt, fitting, positions, drops);
    }

    static ClusterCursor parse(String text, int clusterHash, int shards) {
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text));
            if (in.number() != VERSION) {
                throw unknown();
            }
            ClusterCursor cursor = new ClusterCursor(
                    in.fixedInt(),
                    position(in),
                    position(in),
                    in.integer(),
                    in.list(ClusterCursor::position),
                    drops(in));
            if (cursor.clusterHash != clusterHash) {
                throw new ApiException(
                        Status.Code.OUT_OF_RANGE,
                        "the cursor is from another cluster, or from before a restore; start again from a new snapshot");
            }
            if (in.hasMore()
                    || (cursor.positions.size() != shards && !(cursor.positions.isEmpty() && cursor.passedAt > 0))) {
                throw unknown();
            }
            return cursor;
        } catch (IllegalArgumentException | Decoder.Malformed _) {
            throw unknown();
        }
    }

    private static List<Integer> drops(Decoder in) {
        if (!in.hasMore()) {
            return List.of();
        }
        List<Integer> drops = in.list(Decoder::integer);
        if (drops.isEmpty()) {
            throw unknown();
        }
        return drops;
    }

    private static long position(Decoder in) {
        long position = in.number();
        if (position < 0 || position > Long.MAX_VALUE / 2) {
            throw unknown();
        }
        return position;
    }

    static ApiException unknown() {
        return ApiException.invalid("the cursor is not one that this cluster gave out; start again without it");
    }

    @Override
    public String toString() {
        Encoder out = new Encoder(128)
                .number(VERSION)
                .fixedInt(clusterHash)
                .number(passedAt)
                .number(nextAt)
                .number(fitting)
                .list(positions, (position, o) -> o.number(position));
        if (!knownDrops.isEmpty()) {
            out.list(knownDrops, (group, o) -> o.number(group));
        }
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
    }
}
