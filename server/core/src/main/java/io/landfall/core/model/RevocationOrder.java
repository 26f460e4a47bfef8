package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;

/// An administrator has told a node to refuse a token.
///
/// @param byId the administrator's own token, or empty on a node without security
public record RevocationOrder(String tokenId, String byId) {
    public void write(Encoder out) {
        out.text(tokenId).text(byId);
    }

    public static RevocationOrder read(Decoder in) {
        return new RevocationOrder(in.text(), in.text());
    }
}
