package io.landfall.core.collection;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;

/// How a transaction's ID is stored. Every row and every commit names one, and IDs are random text that general
/// compression barely shortens. Most are a UUID or a hash in hexadecimal, and are often part of the key as well.
///
/// The stored form starts with one number: the form in its lowest two bits, and the ID's length above them.
final class ShortIds {
    private static final int PLAIN = 0;
    private static final int HEX = 1;
    private static final int UUID = 2;

    /// Followed by where in the key it starts.
    private static final int IN_KEY = 3;

    private static final int FORM_BITS = 2;
    private static final int UUID_CHARS = 36;
    private static final long UUID_DASHES = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;
    private static final byte[] DIGITS = Bytes.of("0123456789abcdef").array();

    /// The value of each digit, and -1 for every other byte.
    private static final byte[] VALUES = new byte[256];

    static {
        Arrays.fill(VALUES, (byte) -1);
        for (byte value = 0; value < DIGITS.length; value++) {
            VALUES[DIGITS[value]] = value;
        }
    }

    private ShortIds() {}

    /// Where in the key the ID is, or -1.
    static int find(byte[] id, int idAt, int idBytes, byte[] key, int keyAt, int keyBytes) {
        for (int at = keyAt + keyBytes - idBytes; idBytes > 0 && at >= keyAt; at--) {
            if (key[at] == id[idAt] && Arrays.equals(key, at, at + idBytes, id, idAt, idAt + idBytes)) {
                return at - keyAt;
            }
        }
        return -1;
    }

    static void writeInKey(int placeInKey, int idBytes, Encoder out) {
        out.number((long) idBytes << FORM_BITS | IN_KEY).number(placeInKey);
    }

    static void write(byte[] id, int idAt, int idBytes, Encoder out) {
        int form = idBytes == UUID_CHARS && id[idAt + 8] == '-' ? UUID : HEX;
        byte[] packed = new byte[idBytes / 2];
        int size = idBytes % 2 == 0 ? pack(id, idAt, idBytes, dashes(form), packed) : -1;
        if (size < 0) {
            out.number((long) idBytes << FORM_BITS | PLAIN).raw(id, idAt, idBytes);
        } else {
            out.number((long) idBytes << FORM_BITS | form).raw(packed, 0, size);
        }
    }

    /// @param key the key of the row that it is in, if any
    static Bytes read(Decoder in, byte[] key) {
        int head = in.integer();
        int length = head >>> FORM_BITS;
        int form = head & ((1 << FORM_BITS) - 1);
        if (form == IN_KEY) {
            int at = in.integer();
            return new Bytes(Arrays.copyOfRange(key, at, at + length));
        }
        int at = in.skip(form == PLAIN ? length : (length - Long.bitCount(dashes(form))) / 2);
        if (form == PLAIN) {
            return new Bytes(Arrays.copyOfRange(in.buffer(), at, at + length));
        }
        byte[] id = new byte[length];
        for (int i = 0; i < length; i += 2, at++) {
            if (isDash(dashes(form), i)) {
                id[i++] = '-';
            }
            id[i] = DIGITS[in.buffer()[at] >> 4 & 15];
            id[i + 1] = DIGITS[in.buffer()[at] & 15];
        }
        return new Bytes(id);
    }

    /// Returns how many bytes it took, or -1 if the ID is not of that form.
    private static int pack(byte[] id, int idAt, int idBytes, long dashes, byte[] packed) {
        int size = 0;
        for (int i = 0; i < idBytes; i += 2) {
            if (isDash(dashes, i) && id[idAt + i++] != '-') {
                return -1;
            }
            int pair = VALUES[id[idAt + i] & 0xFF] << 4 | VALUES[id[idAt + i + 1] & 0xFF];
            if (pair < 0) {
                return -1;
            }
            packed[size++] = (byte) pair;
        }
        return size;
    }

    private static long dashes(int form) {
        return form == UUID ? UUID_DASHES : 0;
    }

    private static boolean isDash(long dashes, int place) {
        return (dashes >>> place & 1) != 0;
    }
}
