package io.landfall.server.calls;

import com.google.common.hash.Hashing;
import io.landfall.api.Call;
import io.landfall.api.ClusterNodes;
import io.landfall.core.directory.Catalog;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// The nodes that clients are told of. Any thread may call.
final class NodeListing {
    private record Listing(Catalog of, ClusterNodes nodes) {}

    private final String founding;
    private volatile @Nullable Listing listing;

    NodeListing(String founding) {
        this.founding = founding;
    }

    Optional<ClusterNodes> askedBy(Call ping, Catalog known) {
        if (!ping.hasKnownNodes()) {
            return Optional.empty();
        }
        Listing kept = listing;
        if (kept == null || !kept.of.equals(known)) {
            kept = new Listing(known, describe(known));
            listing = kept;
        }
        return Optional.of(kept.nodes).filter(nodes -> nodes.getDigest() != ping.getKnownNodes());
    }

    private ClusterNodes describe(Catalog known) {
        ClusterNodes.Builder nodes = ClusterNodes.newBuilder().setFounding(founding);
        for (Catalog.Node node : known.nodes()) {
            if (!node.retired()) {
                nodes.addNodesBuilder().setId(node.id()).setApi(node.api()).setZone(node.zone());
            }
        }
        return nodes.setDigest(Hashing.murmur3_32_fixed()
                                .hashBytes(nodes.build().toByteArray())
                                .asInt()
                        | 1)
                .setCatalogVersion(known.version())
                .build();
    }
}
