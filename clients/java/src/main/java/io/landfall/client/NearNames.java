package io.landfall.client;

import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;

/** Makes new names that hash to a wanted ledger shard. Which shard a name has bears only on time. */
final class NearNames {
    /** The last byte of such a name's UUID, by which the cluster can tell that its clients choose their shards. */
    private static final long MARK = 0xFE;

    /** The three hexadecimal digits before the mark are varied. */
    private static final int VARIANTS = 1 << 12;

    private static final int VARIED_DIGITS = 3;
    private static final int MARK_DIGITS = 2;

    /** For each shard. A wanted one is then missed about once in 3,000 times. */
    private static final int TRIES = 8;

    private NearNames() {}

    /** The prefix and a UUIDv7 of the present, without the mark. */
    static String plain(String prefix) {
        return prefix + uuid(MARK + 1);
    }

    /** The prefix and a marked UUIDv7 of the present. If no shard is wanted, it has any. */
    static String near(String prefix, int shards, IntPredicate isWanted) {
        String drawn = prefix + uuid(MARK);
        int varied = drawn.length() - MARK_DIGITS - VARIED_DIGITS;
        long hashOfTheRest = NodeChooser.hash(drawn.substring(0, varied));
        char[] name = drawn.toCharArray();
        int first = ThreadLocalRandom.current().nextInt(VARIANTS);
        for (int tried = 0; tried < Math.min(VARIANTS, TRIES * shards); tried++) {
            long hash = hashOfTheRest;
            for (int at = varied; at < name.length; at++) {
                if (at < varied + VARIED_DIGITS) {
                    name[at] = Character.forDigit(((first + tried) >> (4 * (at - varied))) & 0xF, 16);
                }
                hash = NodeChooser.hash(hash, name[at]);
            }
            if (isWanted.test(NodeChooser.shardOf(hash, shards))) {
                break;
            }
        }
        return new String(name);
    }

    private static UUID uuid(long lastByte) {
        UUID random = UUID.randomUUID();
        long time = (System.currentTimeMillis() << 16) | 0x7000 | (random.getMostSignificantBits() & 0xFFF);
        return new UUID(time, (random.getLeastSignificantBits() & ~0xFFL) | lastByte);
    }
}
