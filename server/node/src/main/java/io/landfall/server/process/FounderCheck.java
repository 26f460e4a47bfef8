package io.landfall.server.process;

import com.google.common.base.Throwables;
import io.grpc.Status;
import io.landfall.api.NodeInfo;
import io.landfall.replication.net.NettyNetwork;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.ClusterIdentity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/// Makes sure, over mutual TLS, that four other founders are free too, before a secured node founds a cluster.
///
/// An empty node knows of no revoked token. Without this, such a token could take a member that has lost its disk from
/// its cluster. With it, that takes five empty nodes that no cluster is calling, which is what a new cluster is.
final class FounderCheck {
    private static final int OTHERS = 4;

    private FounderCheck() {}

    /// Each asks those after it in the list, so that no founder of a large cluster is asked by all.
    static CompletableFuture<Void> run(NettyNetwork network, ClusterIdentity cluster, int self) {
        List<NodeInfo> founders = cluster.founders();
        return CompletableFuture.allOf(IntStream.rangeClosed(self + 1, self + OTHERS)
                .mapToObj(next -> founders.get(next % founders.size()).getPeer())
                .map(peer -> network.askFounder(cluster.peerName(), cluster.encode(), peer)
                        .exceptionally(failure -> {
                            throw unreachable(peer, failure);
                        })
                        .thenAccept(would -> require(would, peer)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static ApiException unreachable(String peer, Throwable failure) {
        String why = Throwables.getRootCause(failure).getMessage();
        return new ApiException(
                Status.Code.UNAVAILABLE,
                "this node cannot reach the founder at %s (%s): start it, open its peer port, and check its certificate"
                        .formatted(peer, why == null ? "no answer" : why));
    }

    private static void require(boolean wouldFound, String peer) {
        if (!wouldFound) {
            throw new ApiException(
                    Status.Code.FAILED_PRECONDITION,
                    "the node at " + peer
                            + " will not found this cluster: another has it or counts on it, or its --peer or --cluster-id differs");
        }
    }
}
