package io.landfall.server.budget;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/// Serves tenants in turn, each tenant's connections in turn, and each connection's items in order. So a client waits
/// for one item of each other client, however many those have queued.
public final class FairQueue<T> {
    private final SequencedMap<Integer, SequencedMap<Integer, SequencedSet<T>>> byTenant = new LinkedHashMap<>();

    public void add(int client, T item) {
        byTenant.computeIfAbsent(ClientIds.tenant(client), _ -> new LinkedHashMap<>())
                .computeIfAbsent(client, _ -> new LinkedHashSet<>())
                .add(item);
    }

    /// Says whether the item was still waiting.
    public boolean remove(int client, T item) {
        var connections = byTenant.get(ClientIds.tenant(client));
        var items = connections == null ? null : connections.get(client);
        if (connections == null || items == null || !items.remove(item)) {
            return false;
        }
        if (items.isEmpty()) {
            connections.remove(client);
        }
        if (connections.isEmpty()) {
            byTenant.remove(ClientIds.tenant(client));
        }
        return true;
    }

    /// The next item of the first tenant in line that may be served, or null.
    public @Nullable T poll(IntPredicate mayServeTenant) {
        for (int tenant : byTenant.keySet()) {
            if (mayServeTenant.test(tenant)) {
                return take(tenant);
            }
        }
        return null;
    }

    public boolean isEmpty() {
        return byTenant.isEmpty();
    }

    private T take(int tenant) {
        var connections = requireNonNull(byTenant.remove(tenant));
        Map.Entry<Integer, SequencedSet<T>> first = connections.pollFirstEntry();
        T item = first.getValue().removeFirst();
        if (!first.getValue().isEmpty()) {
            connections.put(first.getKey(), first.getValue());
        }
        if (!connections.isEmpty()) {
            byTenant.put(tenant, connections);
        }
        return item;
    }
}
