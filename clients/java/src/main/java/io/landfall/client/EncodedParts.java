package io.landfall.client;

import com.google.protobuf.ByteString;

/**
 * The fields of a transaction that a {@link Draft} gives, to be sent after its other fields.
 *
 * @param keys how many checks and actions they have
 * @param wellFormed false if some text has half a surrogate pair, so that they must not be sent
 */
record EncodedParts(ByteString fields, int keys, boolean wellFormed) {
    static final EncodedParts NONE = new EncodedParts(ByteString.EMPTY, 0, true);
}
