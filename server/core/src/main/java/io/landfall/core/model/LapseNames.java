package io.landfall.core.model;

import io.landfall.core.wire.Bytes;
import java.util.HexFormat;
import java.util.OptionalInt;

/// The names of the transactions that end timers. Each ends in a UUIDv7, which the timers' group, its leader's term
/// and a count make unique.
public final class LapseNames {
    private static final int GROUP_SHIFT = 38;
    private static final int ORIGIN_CHARS = "000-000000000000".length();
    private static final String FORM = "(?:" + Timer.LAPSE_PREFIX + "|" + Timer.ANY_LAPSE_PREFIX
            + ")[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-8[0-9a-f]{3}-[0-9a-f]{12}";

    private static final Bytes PREFIX = Bytes.of(Timer.ANY_LAPSE_PREFIX);
    private static final String RESERVED = "(?:" + Timer.LAPSE_PREFIX + "|" + Timer.ANY_LAPSE_PREFIX
            + ")\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}";

    private LapseNames() {}

    /// Whether a reader of changes would take it for a lapse's. That goes for any UUID, or a program's names would
    /// be refused only now and then.
    public static boolean isReserved(Bytes name) {
        return name.startsWith(PREFIX) && name.toString().matches(RESERVED);
    }

    /// @param isTimed whether a retention covers its outcome
    public static Bytes of(boolean isTimed, long millis, int group, long term, long count) {
        long origin = (long) group << GROUP_SHIFT | (term & 0xFF_FFFFL) << 14 | (count >>> 12 & 0x3FFF);
        String uuid = "%08x-%04x-7%03x-%04x-%012x"
                .formatted(millis >>> 16, millis & 0xFFFF, count & 0xFFF, 0x8000 | origin >>> 48, origin << 16 >>> 16);
        return Bytes.of((isTimed ? Timer.LAPSE_PREFIX : Timer.ANY_LAPSE_PREFIX) + uuid);
    }

    /// The group whose timers it ends, if it is a lapse's name.
    public static OptionalInt homeOf(Bytes name) {
        String text = name.toString();
        if (!text.matches(FORM)) {
            return OptionalInt.empty();
        }
        String origin = text.substring(text.length() - ORIGIN_CHARS).replace("-", "");
        return OptionalInt.of((int) (HexFormat.fromHexDigitsToLong(origin) >>> GROUP_SHIFT));
    }
}
