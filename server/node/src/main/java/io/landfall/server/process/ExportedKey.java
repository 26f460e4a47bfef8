package io.landfall.server.process;

import io.landfall.api.Entry;
import io.landfall.api.Put;

/// A key of a stopped node.
///
/// @param expiry has only the `ttl` that is left and `on_expiry`, or nothing if the key does not expire
public record ExportedKey(Entry entry, Put expiry) {
    public ExportedKey(Entry entry) {
        this(entry, Put.getDefaultInstance());
    }
}
