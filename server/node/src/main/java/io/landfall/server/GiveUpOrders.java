package io.landfall.server;

import io.grpc.Status;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ToDirectory;
import io.landfall.server.calls.CallRouter;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.common.ApiException;
import io.landfall.server.group.LocalGroups;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/// Passes on the operator's order to give a dead group up. Nothing undoes that, so a node takes it only for a group
/// whose silence keeps one of its own convoys from ending.
record GiveUpOrders(CatalogCache catalog, LocalGroups members, CallRouter calls) {
    /// @param name as a status gives it
    CompletableFuture<Void> take(String name) {
        return members.open().thenCompose(open -> {
            Catalog known = catalog.get();
            Stream<Integer> awaited = open.convoys().waits().stream().flatMap(wait -> wait.awaited().stream());
            return Stream.concat(known.givenUp().stream(), awaited)
                    .filter(group -> StatusCollector.label(group, known).equals(name))
                    .findAny()
                    .map(group -> calls.changeDirectory(new ToDirectory.GiveUp(group)))
                    .orElseThrow(() -> new ApiException(
                            Status.Code.FAILED_PRECONDITION,
                            "no convoy on this node is waiting for that group, so nothing was given up:"
                                    + " `landfall status` names those that are awaited"));
        });
    }
}
