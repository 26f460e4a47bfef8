package io.landfall.core.fuzz;

import io.landfall.core.model.Part;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/// One attempt at a name, and the values that it rests on.
final class Attempt {
    record Key(int collection, Bytes key) {}

    final TransactionId id;
    final Map<Integer, Part> parts = new LinkedHashMap<>();
    final Map<Key, Value> saw = new HashMap<>();

    Attempt(TransactionId id) {
        this.id = id;
    }
}
