package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Write;

/// Hashes of a collection's changes since the start of the run, and of all its keys, each in order.
final class Digest {
    long revision;
    long changes;
    long keys;

    /// Whether a retention has left too few of the changes to compare.
    boolean pruned;

    Digest(long start) {
        revision = start;
    }

    void add(Change change) {
        revision = change.getRevision();
        changes = hash(hash(changes, revision), hash(change.getTransaction()));
        for (Write write : change.getWritesList()) {
            long value = write.hasBytes()
                    ? hash(write.getBytes().asReadOnlyByteBuffer())
                    : hash(write.getInt(), hash(write.getText()));
            changes = hash(
                    hash(changes, hash(write.getKey())),
                    value + write.getValueCase().getNumber());
        }
    }

    void add(Entry entry) {
        keys = hash(hash(keys, hash(entry.getKey())), Stored.of(entry).digest());
    }
}
