package io.landfall.core.collection;

import io.landfall.core.model.Action;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;

/// What a STAGE logs of its part, read in place: the transaction's header, and then the body.
///
/// A LAND logs the same, with only the ID of the header.
///
/// A new key often contains the transaction's name. The header then has an empty name, which no transaction has, and
/// the body is followed by where in it the name is, and how long.
final class LoggedStage {
    /// So that a part with thousands of keys is not searched through.
    private static final int KEYS_SEARCHED = 4;

    /// A shorter name would save less than it takes to refer to it.
    private static final int LEAST_SHARED_BYTES = 4;

    private final byte[] bytes;
    private final int headerAt;
    private final int nameAt;
    private final int nameBytes;
    private final int attempt;
    private final int bodyAt;
    final int bodyBytes;

    /// Reads past it.
    LoggedStage(Decoder in) {
        this(in, true);
    }

    /// Reads past what [#writeLanding] has written. It has no [#header].
    static LoggedStage ofLanding(Decoder in) {
        return new LoggedStage(in, false);
    }

    private LoggedStage(Decoder in, boolean hasHeader) {
        bytes = in.buffer();
        headerAt = in.position();
        int ownBytes = in.skipArray();
        int ownAt = in.position() - ownBytes;
        attempt = in.integer();
        if (hasHeader) {
            TransactionHeader.skipAfterId(in);
        }
        bodyBytes = in.skipArray();
        bodyAt = in.position() - bodyBytes;
        nameAt = ownBytes > 0 ? ownAt : bodyAt + in.integer();
        nameBytes = ownBytes > 0 ? ownBytes : in.integer();
    }

    static void write(TransactionHeader header, byte[] body, Encoder out) {
        write(header, true, body, out);
    }

    static void writeLanding(TransactionHeader header, byte[] body, Encoder out) {
        write(header, false, body, out);
    }

    private static void write(TransactionHeader header, boolean isWhole, byte[] body, Encoder out) {
        byte[] name = header.id().name().array();
        int nameAt = name.length < LEAST_SHARED_BYTES ? -1 : findInKeys(name, body);
        boolean isInBody = nameAt >= 0 || name.length == 0;
        TransactionHeader logged = isInBody ? withName(header, Bytes.EMPTY) : header;
        (isWhole ? logged.write(out) : logged.id().write(out)).array(body);
        if (isInBody) {
            out.number(Math.max(0, nameAt)).number(name.length);
        }
    }

    TransactionId id() {
        return new TransactionId(name(), attempt);
    }

    TransactionHeader header() {
        return withName(TransactionHeader.read(new Decoder(bytes, headerAt, bodyAt)), name());
    }

    byte[] body() {
        return Arrays.copyOfRange(bytes, bodyAt, bodyAt + bodyBytes);
    }

    Decoder bodyInPlace() {
        return new Decoder(bytes, bodyAt, bodyAt + bodyBytes);
    }

    /// About how much [#writeIdAndBody] writes.
    int size() {
        return nameBytes + bodyBytes;
    }

    /// Writes the [TransactionId#bytes] and the body, each as an array.
    Encoder writeIdAndBody(Encoder out) {
        if (attempt == 1) {
            out.number(nameBytes).raw(bytes, nameAt, nameBytes);
        } else {
            out.bytes(id().bytes());
        }
        return out.number(bodyBytes).raw(bytes, bodyAt, bodyBytes);
    }

    private Bytes name() {
        return new Bytes(Arrays.copyOfRange(bytes, nameAt, nameAt + nameBytes));
    }

    private static TransactionHeader withName(TransactionHeader header, Bytes name) {
        return new TransactionHeader(
                new TransactionId(name, header.id().attempt()),
                header.fingerprint(),
                header.sinceMicros(),
                header.holdMillis());
    }

    /// Where in the body one of its first keys has the name, or -1.
    private static int findInKeys(byte[] name, byte[] body) {
        Decoder in = new Decoder(body);
        var _ = in.signed();
        for (int left = Math.min(in.integer(), KEYS_SEARCHED); left > 0; left--) {
            int keyBytes = in.skipArray();
            int keyAt = in.position() - keyBytes;
            int inKey = ShortIds.find(name, 0, name.length, body, keyAt, keyBytes);
            if (inKey >= 0) {
                return keyAt + inKey;
            }
            var _ = in.signed();
            if (Action.skipToValue(in) == Action.PUT) {
                Value.skip(in);
            }
        }
        return -1;
    }
}
