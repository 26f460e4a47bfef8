package io.landfall.server.calls;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.server.common.ApiException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/// A reader's place in the feed of partials: how far it has read in each ledger shard that has had any.
///
/// It names its cluster, because every cluster counts its partials from 1, and another's place would skip some.
final class FeedCursor {
    private static final int VERSION = 2;

    /// These name no cluster.
    private static final int FIRST_VERSION = 1;

    private final int clusterHash;
    private final Map<Integer, Long> positions = new TreeMap<>();

    private FeedCursor(int clusterHash) {
        this.clusterHash = clusterHash;
    }

    static FeedCursor parse(String text, int clusterHash, int shards) {
        FeedCursor cursor = new FeedCursor(clusterHash);
        if (text.isEmpty()) {
            return cursor;
        }
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text));
            long version = in.number();
            if (version == FIRST_VERSION) {
                throw ApiException.invalid("the cursor is from an early release, and does not say which cluster it is"
                        + " from; start again without it, and pass over the partials that are closed");
            }
            if (version != VERSION) {
                throw unknown();
            }
            if (in.fixedInt() != clusterHash) {
                throw ApiException.invalid("the cursor is from another cluster; start again without it");
            }
            while (in.hasMore()) {
                int shard = in.integer();
                long position = in.number();
                if (shard < 1 || shard > shards || position < 0) {
                    throw unknown();
                }
                cursor.advance(shard, position);
            }
        } catch (IllegalArgumentException | Decoder.Malformed _) {
            throw unknown();
        }
        return cursor;
    }

    long position(int shard) {
        return positions.getOrDefault(shard, 0L);
    }

    void advance(int shard, long position) {
        if (position > 0) {
            positions.put(shard, position);
        }
    }

    @Override
    public String toString() {
        Encoder out = new Encoder().number(VERSION).fixedInt(clusterHash);
        positions.forEach((shard, position) -> out.number(shard).number(position));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
    }

    private static ApiException unknown() {
        return ApiException.invalid("the cursor is not one that this cluster gave out; start again without it");
    }
}
