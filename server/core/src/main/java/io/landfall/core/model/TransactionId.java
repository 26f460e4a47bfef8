package io.landfall.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// One attempt of a named transaction: `booking-81` is the first, and `booking-81~2` the second.
public record TransactionId(Bytes name, int attempt) {
    /// Added to a name, it gives the name of the repair of that name's partial.
    public static final String REPAIR = "~repair";

    /// Added to a name, it gives the name of the transaction that reverses that one's writes. To the ledger, that is a
    /// name like any other.
    public static final String UNDO = "~undo";

    /// The highest number that the API takes.
    public static final int LAST_ATTEMPT = 999_999_999;

    private static final byte[] REPAIR_BYTES = Bytes.of(REPAIR).array();

    /// The opposite of [#bytes].
    public static TransactionId parse(Bytes id) {
        byte[] text = id.array();
        int digits = text.length;
        while (digits > 0 && text[digits - 1] >= '0' && text[digits - 1] <= '9') {
            digits--;
        }
        if (digits == text.length || digits == 0 || text[digits - 1] != '~') {
            return new TransactionId(id, 1);
        }
        return new TransactionId(
                new Bytes(Arrays.copyOf(text, digits - 1)),
                Integer.parseInt(new String(text, digits, text.length - digits, UTF_8)));
    }

    public Bytes repairName() {
        return Bytes.of(name + REPAIR);
    }

    /// The name whose partial this repairs, or null if it is no repair.
    public @Nullable Bytes repairedName() {
        byte[] all = name.array();
        int end = all.length - REPAIR_BYTES.length;
        boolean isRepair =
                end > 0 && all[end] == '~' && Arrays.equals(all, end, all.length, REPAIR_BYTES, 0, REPAIR_BYTES.length);
        return isRepair ? new Bytes(Arrays.copyOf(all, end)) : null;
    }

    /// Whether the name has one of U+007F to U+009F, the control characters that the gateway lets through.
    public boolean hasHighControlCharacter() {
        byte[] utf8 = name.array();
        for (int i = 0; i < utf8.length; i++) {
            if (utf8[i] == 0x7F || (i > 0 && utf8[i - 1] == (byte) 0xC2 && (utf8[i] & 0xE0) == 0x80)) {
                return true;
            }
        }
        return false;
    }

    /// The ID as clients write it.
    public Bytes bytes() {
        return attempt == 1 ? name : Bytes.of(name + "~" + attempt);
    }

    public Encoder write(Encoder out) {
        return out.bytes(name).number(attempt);
    }

    public static void skip(Decoder in) {
        in.skipArray();
        in.skipNumbers(1);
    }

    public static TransactionId read(Decoder in) {
        return new TransactionId(in.bytes(), in.integer());
    }

    /// Whether two attempts have been lost before it. Such a one waits in a line that moves, and does not give way:
    /// when
    /// many give way and come back, each holds its other keys for nothing, and hot keys serve half as many.
    public boolean isLateAttempt() {
        return attempt > 2;
    }

    @Override
    public String toString() {
        return bytes().toString();
    }
}
