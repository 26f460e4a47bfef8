package io.landfall.api;

import io.landfall.api.ResumeRequest.Seen;

/// Cuts a status down to what an order to resume repeats of it.
public final class SeenStatus {
    private SeenStatus() {}

    public static Seen of(NodeStatus status) {
        return Seen.newBuilder()
                .setState(status.getState())
                .setSelf(status.getSelf())
                .setFounding(status.getFounding())
                .setCatalogVersion(status.getCatalogVersion())
                .setHoldsDirectory(status.getHoldsDirectory())
                .build();
    }
}
