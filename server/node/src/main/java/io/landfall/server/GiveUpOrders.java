package io.landfall.server;

import io.landfall.server.group.ConvoyEnds;
import io.landfall.replication.Groups;
import java.util.List;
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
/// whose silence keeps one of its own convoys from ending, and of which its own member knows no leader.
record GiveUpOrders(CatalogCache catalog, Groups groups, LocalGroups members, CallRouter calls) {
    /// @param name as a status gives it
    CompletableFuture<Void> take(String name) {
        return members.open()
                .thenCombine(groups.status(), (open, held) -> find(name, open.convoys().waits(), held))
                .thenCompose(group -> calls.changeDirectory(new ToDirectory.GiveUp(group)));
    }

    private int find(String name, List<ConvoyEnds.Wait> waits, List<Groups.Status> held) {
        Catalog known = catalog.get();
        int group = Stream.concat(
                        known.givenUp().stream().filter(each -> !known.isDropped(each)),
                        waits.stream().flatMap(wait -> wait.awaited().stream()))
                .filter(each -> StatusCollector.label(each, known).equals(name))
                .findAny()
                .orElseThrow(() -> new ApiException(
                        Status.Code.FAILED_PRECONDITION,
                        "no convoy on this node is waiting for that group, so nothing was given up:"
                                + " `landfall status` names those that are awaited"));
        if (!known.isGivenUp(group) && held.stream().anyMatch(member -> member.group() == group && !member.lacksALeader())) {
            throw new ApiException(
                    Status.Code.FAILED_PRECONDITION,
                    "that group is not dead, so nothing was given up: it has a leader, and serves again once a majority"
                            + " of its members have caught up");
        }
        return group;
    }
}
