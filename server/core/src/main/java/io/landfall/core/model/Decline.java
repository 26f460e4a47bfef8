package io.landfall.core.model;

import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
/// Why the application declined a name.
///
/// @param cause [Reason#NONE], or what a client library found that a check would always meet
/// @param collections the names of those that a token must be able to read in order to see this
import java.util.List;

public record Decline(String note, Reason cause, List<String> collections) {
    public Encoder write(Encoder out) {
        return out.text(note).choice(cause).list(collections, (collection, o) -> o.text(collection));
    }

    public static Decline read(Decoder in) {
        return new Decline(in.text(), in.choice(Reason.ALL), in.list(Decoder::text));
    }
}
