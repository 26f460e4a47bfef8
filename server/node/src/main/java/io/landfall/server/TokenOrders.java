package io.landfall.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Status;
import io.landfall.api.BackupResponse;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.model.RevocationOrder;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.calls.CallRouter;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.catalog.UnrecordedRevocations;
import io.landfall.server.common.ApiException;
import io.landfall.server.common.VersionGate;
import io.landfall.server.gateway.Gateway;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/// Carries out what administrators say about tokens. A revocation holds at this node at once, and is then offered to
/// the directory until that has recorded it.
final class TokenOrders {
    private static final long LEARN_NANOS = SECONDS.toNanos(5);
    private static final long OFFER_AGAIN_NANOS = SECONDS.toNanos(2);

    private final CatalogCache catalog;
    private final UnrecordedRevocations unrecorded;
    private final CallRouter calls;
    private final StatusCollector report;
    private final Gateway gateway;

    TokenOrders(CatalogCache catalog, CallRouter calls, StatusCollector report, Gateway gateway) {
        this.catalog = catalog;
        this.calls = calls;
        this.report = report;
        this.gateway = gateway;
        unrecorded = catalog.unrecordedRevocations();
    }

    /// The catalog is read last, since a revocation is in that before it leaves the other.
    boolean isRevoked(String tokenId) {
        return unrecorded.contains(tokenId) || catalog.get().isRevoked(tokenId);
    }

    CompletableFuture<Void> revoke(RevocationOrder order, boolean awaitsDirectory) {
        if (report.isRetired()) {
            return learnOf(order.tokenId()).thenCompose(_ -> catalog.saveNow());
        }
        if (unrecorded.add(order, catalog.get())) {
            CompletableFuture<Void> saved = catalog.saveNow();
            if (!awaitsDirectory) {
                return saved;
            }
        }
        return record(order).thenCompose(_ -> catalog.saveNow());
    }

    /// The order's own token is judged by a fresh catalog first, since this node may have been cut off.
    private CompletableFuture<Void> record(RevocationOrder order) {
        if (report.refusal() instanceof ApiException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
        return calls.refreshCatalog()
                .thenCompose(_ -> UnrecordedRevocations.stands(order, catalog.get())
                        ? calls.changeDirectory(new ToDirectory.Revoke(order.tokenId()))
                        : CompletableFuture.failedFuture(new ApiException(
                                Status.Code.UNAUTHENTICATED, "the token has been revoked: get a new one")));
    }

    /// A retired node passes on no order, but still checks tokens. So it confirms what a member has recorded.
    private CompletableFuture<Void> learnOf(String tokenId) {
        CompletableFuture<Void> known = new CompletableFuture<>();
        Runnable answer = () -> {
            if (isRevoked(tokenId)) {
                known.complete(null);
            } else {
                known.completeExceptionally(new ApiException(
                        Status.Code.UNAVAILABLE,
                        "this node is retired, and has not heard of that revocation: send the call to another first"));
            }
        };
        gateway.loop()
                .execute(() ->
                        catalog.refresh(gateway, gateway.loop().nanoTime() + LEARN_NANOS, _ -> answer.run(), answer));
        return known;
    }

    /// Call once, on the gateway's loop.
    void keepOffering() {
        Catalog known = catalog.get();
        if (catalog.savedVersion() >= known.version()) {
            unrecorded.forgetThoseIn(known);
        }
        CompletableFuture<Void> offered = CompletableFuture.completedFuture(null);
        for (RevocationOrder order : unrecorded.toPassOn(known)) {
            offered = offered.thenCompose(_ -> record(order));
        }
        var _ = offered.whenComplete((_, _) ->
                gateway.loop().execute(() -> gateway.loop().schedule(OFFER_AGAIN_NANOS, this::keepOffering)));
    }

    CompletableFuture<Void> keep(String tokenId) {
        VersionGate.require(catalog.get(), ClusterVersion.LASTING_REVOCATIONS, "keeping a token");
        return calls.changeDirectory(new ToDirectory.KeepToken(tokenId));
    }

    /// Runs the first step of a restore. It ends only once older tokens are refused, so no data comes before that.
    ///
    /// @param byId the one token that stays good, or empty on a node without security
    CompletableFuture<BackupResponse> doubtAfter(
            Supplier<CompletableFuture<BackupResponse>> shut, long nowMillis, String byId) {
        if (byId.isEmpty() && catalog.clusterVersion() < ClusterVersion.LASTING_REVOCATIONS) {
            return shut.get();
        }
        VersionGate.require(catalog.get(), ClusterVersion.LASTING_REVOCATIONS, "restoring a secured cluster");
        return shut.get()
                .thenCompose(done -> calls.changeDirectory(new ToDirectory.DoubtTokens(nowMillis, byId))
                        .thenApply(_ -> done.toBuilder()
                                .setRefusesOlderTokens(!byId.isEmpty())
                                .build()));
    }
}
