package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// The names of the transactions that end timers. Each ends in a UUIDv7, which the timers' group, its leader's term and
/// a
/// count make unique.
public final class LapseNames {
    private static final int GROUP_SHIFT = 38;
    private static final Pattern NAME = Pattern.compile("(?:" + Timer.LAPSE_PREFIX + "|" + Timer.ANY_LAPSE_PREFIX
            + ")([0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-8[0-9a-f]{3}-[0-9a-f]{12})");

    private LapseNames() {}

    /// @param isTimed whether a retention covers its outcome
    public static Bytes of(boolean isTimed, long millis, int group, long term, long count) {
        long origin = (long) group << GROUP_SHIFT | (term & 0xFF_FFFFL) << 14 | (count >>> 12 & 0x3FFF);
        UUID uuid = new UUID(millis << 16 | 0x7000 | (count & 0xFFF), Long.MIN_VALUE | origin);
        return Bytes.of((isTimed ? Timer.LAPSE_PREFIX : Timer.ANY_LAPSE_PREFIX) + uuid);
    }

    /// The group whose timers it ends, if it is a lapse's name.
    public static OptionalInt homeOf(Bytes name) {
        Matcher matcher = NAME.matcher(name.toString());
        if (!matcher.matches()) {
            return OptionalInt.empty();
        }
        long origin = UUID.fromString(matcher.group(1)).getLeastSignificantBits() & Long.MAX_VALUE;
        return OptionalInt.of((int) (origin >>> GROUP_SHIFT));
    }
}
