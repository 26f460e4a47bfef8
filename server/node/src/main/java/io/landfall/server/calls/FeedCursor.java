package io.landfall.server.calls;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.server.common.ApiException;
import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;

/// A reader's place in the feed of partials: how far it has read in each ledger shard that has had any.
final class FeedCursor {
    private static final int VERSION = 1;

    private final Map<Integer, Long> positions = new TreeMap<>();

    static FeedCursor parse(String text, int shards) {
        FeedCursor cursor = new FeedCursor();
        try {
            Decoder in = new Decoder(Base64.getUrlDecoder().decode(text));
            if (in.hasMore() && in.number() != VERSION) {
                throw unknown();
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
        Encoder out = new Encoder().number(VERSION);
        positions.forEach((shard, position) -> out.number(shard).number(position));
        return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
    }

    private static ApiException unknown() {
        return ApiException.invalid("the cursor is not one that this cluster gave out; start again without it");
    }
}
