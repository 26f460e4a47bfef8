package io.landfall.server.api;

import io.landfall.api.Faults;
import io.landfall.api.FormRequest;
import io.landfall.api.NodeStatus;
import io.landfall.replication.net.LinkPace;
import io.landfall.server.NodeService;
import io.landfall.server.auth.AuditTrail;
import io.landfall.server.common.TokenStanding;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/// The process behind the API, which may not belong to a cluster yet. Nothing blocks, and any method may throw or
/// fail with an [ApiException].
public interface Backend extends TokenStanding {
    /// Refused while the node is empty.
    NodeService nodeService();

    CompletableFuture<NodeStatus> status(boolean withGroups);

    CompletableFuture<Void> form(FormRequest request);

    /// The ID of the only cluster that this process can ever serve, once that is settled.
    Optional<String> cluster();

    /// As in a status, once this node is a member.
    default Optional<String> founding() {
        return Optional.empty();
    }

    @Override
    default long agreedMillis() {
        return System.currentTimeMillis();
    }

    default AuditTrail auditTrail() {
        return AuditTrail.NONE;
    }

    void setFaults(Faults faults);

    /// How long the API's threads should gather input just now.
    default long beatNanos() {
        return 0;
    }

    /// A new session's part of the node's packets.
    default LinkPace newSessionPace() {
        return LinkPace.NONE;
    }
}
