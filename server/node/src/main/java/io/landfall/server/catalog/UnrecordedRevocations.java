package io.landfall.server.catalog;

import io.landfall.core.directory.Catalog;
import io.landfall.core.model.RevocationOrder;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import io.landfall.storage.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/// The tokens that this node refuses, and that its saved catalog does not name yet. Revocations only grow, so a node
/// needs nobody's agreement to honour one. Any thread may call.
///
/// A node that is cut off may take an order from a token that has itself been revoked. It honours that too, but no
/// other
/// node takes it over.
public final class UnrecordedRevocations {
    /// They are one row, so that they keep their order. An administrator who revokes their own token does that last.
    private static final byte[] ROW = {'v'};

    private static final int MOST = 1_000;

    private final Store store;

    /// By token, oldest first. It is replaced and never changed, since every call looks at it.
    private volatile Map<String, RevocationOrder> orders;

    UnrecordedRevocations(Store store) {
        this.store = store;
        byte[] row = store.readNow(CatalogCache.ROWS, rows -> rows.get(Store.Table.STATE, ROW));
        Map<String, RevocationOrder> saved = new LinkedHashMap<>();
        if (row != null) {
            new Decoder(row).list(RevocationOrder::read).forEach(order -> saved.put(order.tokenId(), order));
        }
        orders = saved;
    }

    /// False if the order came from a token that this catalog knows to be revoked.
    public static boolean stands(RevocationOrder order, Catalog known) {
        return !known.isRevoked(order.byId()) || known.isRevoked(order.tokenId());
    }

    public boolean contains(String tokenId) {
        return orders.containsKey(tokenId);
    }

    /// Returns whether the token is now refused. That is durable with the store's next flush.
    public synchronized boolean add(RevocationOrder order, Catalog known) {
        RevocationOrder held = orders.get(order.tokenId());
        if (known.isRevoked(order.tokenId()) || (held != null && stands(held, known))) {
            return true;
        }
        if (known.clusterVersion() < ClusterVersion.LASTING_REVOCATIONS || (held == null && orders.size() >= MOST)) {
            return false;
        }
        Map<String, RevocationOrder> next = new LinkedHashMap<>(orders);
        next.put(order.tokenId(), order);
        replace(next);
        return true;
    }

    /// Those that others should hear of, oldest first.
    public List<RevocationOrder> toPassOn(Catalog known) {
        return orders.values().stream()
                .filter(order -> !known.isRevoked(order.tokenId()) && stands(order, known))
                .toList();
    }

    /// @param saved a catalog that would survive a power cut
    public synchronized void forgetThoseIn(Catalog saved) {
        if (orders.keySet().stream().anyMatch(saved::isRevoked)) {
            Map<String, RevocationOrder> next = new LinkedHashMap<>(orders);
            next.keySet().removeIf(saved::isRevoked);
            replace(next);
        }
    }

    private void replace(Map<String, RevocationOrder> next) {
        orders = next;
        byte[] row = new Encoder()
                .list(List.copyOf(next.values()), RevocationOrder::write)
                .toArray();
        var _ = store.write(CatalogCache.ROWS, rows -> rows.put(Store.Table.STATE, ROW, row));
    }
}
