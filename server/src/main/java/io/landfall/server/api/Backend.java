package io.landfall.server.api;

import io.landfall.api.Faults;
import io.landfall.api.FormRequest;
import io.landfall.api.NodeStatus;
import io.landfall.server.Front;
import java.util.concurrent.CompletableFuture;

/// The process behind the API, which may not belong to a cluster yet. Nothing blocks, and any method may throw or
/// fail with a [Refusal].
public interface Backend {
    /// Refused while the node is empty.
    Front front();

    CompletableFuture<NodeStatus> status(boolean withGroups);

    CompletableFuture<Void> form(FormRequest request);

    boolean isRevoked(String tokenId);

    void setFaults(Faults faults);
}
