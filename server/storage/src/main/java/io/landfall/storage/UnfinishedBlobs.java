package io.landfall.storage;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/// The blob files that a crash cut short. RocksDB has no record of them, yet never deletes one that lacks its footer.
/// They would keep their space and their values for ever, and a purge would wait for them.
final class UnfinishedBlobs {
    private final List<File> candidates;

    /// Call before the store is opened, so that no file is still being written.
    UnfinishedBlobs(Path folder) {
        File[] blobs = folder.toFile().listFiles((_, name) -> name.endsWith(".blob"));
        candidates = List.of(Objects.requireNonNullElse(blobs, new File[0]));
    }

    /// Call before anything reads from it. A file that cannot be deleted is tried again at the next start.
    void deleteFrom(Database opened) {
        var live = opened.liveFiles();
        for (File blob : candidates) {
            if (!live.contains(blob.getName())) {
                var _ = blob.delete();
            }
        }
    }
}
