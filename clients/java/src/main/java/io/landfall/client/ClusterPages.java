package io.landfall.client;

import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.ClusterChangesResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The pages of the cluster's stream, without end. It asks for those that a node foresees before they are needed. */
final class ClusterPages {
    private final AsyncLandfall landfall;
    private final List<String> collections;
    private final com.google.protobuf.Duration wait;
    private final Map<String, CompletableFuture<ClusterChangesResponse>> ahead = new HashMap<>();

    ClusterPages(AsyncLandfall landfall, List<String> collections, com.google.protobuf.Duration wait) {
        this.collections = collections;
        this.landfall = landfall;
        this.wait = wait;
    }

    ClusterChangesResponse after(ClusterChangesResponse page) {
        CompletableFuture<ClusterChangesResponse> early = ahead.remove(page.getCursor());
        // One that was asked for early may have run out of time while the reader was busy.
        var next = early == null ? ask(page.getCursor()) : early.exceptionallyCompose(error -> ask(page.getCursor()));
        ahead.keySet().retainAll(page.getAheadList());
        page.getAheadList().forEach(cursor -> ahead.computeIfAbsent(cursor, this::ask));
        return Landfall.await(next);
    }

    private CompletableFuture<ClusterChangesResponse> ask(String cursor) {
        return landfall.clusterChanges(ClusterChangesRequest.newBuilder()
                .setCursor(cursor)
                .addAllCollections(collections)
                .setLimit(Snapshot.PAGE)
                .setWait(wait)
                .build());
    }
}
