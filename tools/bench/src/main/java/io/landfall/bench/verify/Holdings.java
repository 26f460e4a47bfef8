package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;
import static java.util.Objects.requireNonNull;

import io.landfall.api.Entry;
import io.landfall.bench.team.Team;
import io.landfall.bench.traffic.Workload;
import io.landfall.client.Landfall;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/// What this generator's share of the collections holds when the run starts: what earlier runs left, and over that
/// what was loaded. Loaded keys are taken from the loader and not read back, so reads and the last scan check them too.
public final class Holdings {
    private final Map<String, KeyTable> tables = new ConcurrentHashMap<>();

    private Holdings() {}

    /// Call before loading. On a new cluster there is nothing to read.
    public static Holdings scan(Landfall landfall, Workload workload, Team team) {
        Holdings holdings = new Holdings();
        Pages pages = new Pages(landfall);
        List<String> own = workload.collections().stream().filter(team::owns).toList();
        Pages.inParallel(own, collection -> {
            holdings.tables.put(collection, new KeyTable());
            for (String prefix : workload.prefixesThatMatter(collection)) {
                pages.forEachKey(collection, prefix, entry -> holdings.loaded(collection, entry));
            }
        });
        return holdings;
    }

    /// Calls for one collection must not overlap.
    public void loaded(String collection, Entry entry) {
        requireNonNull(tables.get(collection)).put(hash(entry.getKey()), Stored.of(entry));
    }

    /// Gives up the table, so that its memory goes as soon as its collection has been checked.
    KeyTable take(String collection) {
        return requireNonNull(tables.remove(collection));
    }
}
