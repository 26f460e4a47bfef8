package io.landfall.replication.member;

import io.microraft.RaftEndpoint;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A node, as MicroRaft names it.
record Peer(int node) implements RaftEndpoint {
    static final int NOBODY = -1;

    static int nodeOf(@Nullable RaftEndpoint endpoint) {
        return endpoint == null ? NOBODY : ((Peer) endpoint).node;
    }

    static List<RaftEndpoint> all(List<Integer> nodes) {
        return nodes.stream().<RaftEndpoint>map(Peer::new).toList();
    }

    static List<Integer> nodesOf(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(Peer::nodeOf).toList();
    }

    @Override
    public Object getId() {
        return node;
    }
}
