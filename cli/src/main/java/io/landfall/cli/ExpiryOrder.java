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
import java.util.stream.Collectors;

/// Sorts exported keys into the passes of an import. An expiry may fire as soon as it is set, and its add creates a
/// missing key. So none that adds can fire until every key that is added to has been loaded. And a counter's time
/// does not begin until every key that adds to it has been loaded.
final class ExpiryOrder {
    enum Role {
        /// Loaded first, with its expiry if it has one.
        PLAIN,
        /// Loaded first, and given its `ttl` in the last pass. Such keys may form a cycle, so no order would do.
        EXPIRING_COUNTER,
        /// Loaded second.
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

    List<ExportFile> filesWithCounters() {
        Set<String> collections = counters.stream().map(Counter::collection).collect(Collectors.toSet());
        return exports.files().stream()
                .filter(file -> collections.contains(file.origin().collection()))
                .toList();
    }

    Role roleOf(ExportFile file, ExportedKey key) {
        if (key.expiry().hasTtl()
                && counters.contains(
                        new Counter(file.origin().collection(), key.entry().getKey()))) {
            return Role.EXPIRING_COUNTER;
        }
        return key.expiry().getOnExpiryCount() == 0 ? Role.PLAIN : Role.ONLY_ADDS;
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
