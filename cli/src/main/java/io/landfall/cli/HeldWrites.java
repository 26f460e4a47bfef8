package io.landfall.cli;

import com.google.protobuf.ByteString;
import io.landfall.server.process.ExportedKey;
import io.landfall.server.process.HeldBlock;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/// Applies the held blocks that land to one copy's keys, as those pass through it in order.
final class HeldWrites implements Consumer<ExportedKey> {
    /// Empty for a key that is deleted.
    private final NavigableMap<ByteString, Optional<ExportedKey>> writes =
            new TreeMap<>(ByteString.unsignedLexicographicalComparator());

    private final Consumer<ExportedKey> next;

    HeldWrites(List<HeldBlock> landed, Consumer<ExportedKey> next) {
        this.next = next;
        for (HeldBlock block : landed) {
            block.written().forEach(key -> writes.put(ByteString.copyFromUtf8(key), Optional.empty()));
            block.keys().forEach(key -> writes.put(key.entry().getKeyBytes(), Optional.of(key)));
        }
    }

    @Override
    public void accept(ExportedKey stored) {
        ByteString key = stored.entry().getKeyBytes();
        boolean isWritten = writes.containsKey(key);
        pass(writes.headMap(key, true));
        if (!isWritten) {
            next.accept(stored);
        }
    }

    /// Call after the last stored key.
    void finish() {
        pass(writes);
    }

    private void pass(Map<ByteString, Optional<ExportedKey>> due) {
        due.values().forEach(key -> key.ifPresent(next));
        due.clear();
    }
}
