package io.landfall.cli;

import io.landfall.api.Entry;
import io.landfall.api.ExpiryAdd;
import io.landfall.api.Put;
import io.landfall.server.process.ExportedKey;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/// Sorts exported keys into the passes of an import. An expiry may fire as soon as it is set, and its add creates a
/// missing key. So none that adds is set until every key that is added to has been loaded.
final class ExpiryOrder {
    enum Role {
        /// Loaded first, with its expiry if it has one.
        ADDS_NOTHING,
        /// Loaded first, and given its expiry in a second pass. Such keys may form a cycle, so no order would do.
        ADDS_AND_IS_ADDED_TO,
        /// Loaded last.
        ONLY_ADDS
    }

    private record Counter(String collection, String key) {}

    private final ExportSet exports;
    private final Set<Counter> counters = new HashSet<>();

    ExpiryOrder(ExportSet exports) throws IOException {
        this.exports = exports;
        for (ExportFile file : filesThatAdd()) {
            exports.read(file, key -> {
                for (ExpiryAdd add : key.expiry().getOnExpiryList()) {
                    counters.add(new Counter(add.getCollection(), add.getKey()));
                }
            });
        }
    }

    List<ExportFile> filesThatAdd() {
        return exports.files().stream()
                .filter(file -> !exports.addedToBy(file).isEmpty())
                .toList();
    }

    Role roleOf(ExportFile file, ExportedKey key) {
        if (key.expiry().getOnExpiryCount() == 0) {
            return Role.ADDS_NOTHING;
        }
        return counters.contains(
                        new Counter(file.origin().collection(), key.entry().getKey()))
                ? Role.ADDS_AND_IS_ADDED_TO
                : Role.ONLY_ADDS;
    }

    /// Gives the file's keys that have that role, each with its expiry.
    void read(ExportFile file, Role role, BiConsumer<Entry, Put> visitor) throws IOException {
        exports.read(file, key -> {
            if (roleOf(file, key) == role) {
                visitor.accept(key.entry(), key.expiry());
            }
        });
    }
}
