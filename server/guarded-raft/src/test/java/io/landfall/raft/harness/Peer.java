package io.landfall.raft.harness;

import io.microraft.RaftEndpoint;
import java.util.List;
import java.util.stream.IntStream;

/// A replica's identity. Its hash code is stable, which keeps runs repeatable.
public record Peer(int index) implements RaftEndpoint {
    public static List<RaftEndpoint> first(int count) {
        return IntStream.range(0, count).<RaftEndpoint>mapToObj(Peer::new).toList();
    }

    @Override
    public Object getId() {
        return index;
    }
}
