package io.landfall.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Status;
import io.landfall.core.directory.Catalog;
import io.landfall.core.message.ToDirectory;
import io.landfall.replication.loop.Loop;
import io.landfall.server.calls.CallRouter;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.common.ApiException;
import io.landfall.server.group.LocalGroups;
import io.landfall.server.monitoring.OverviewCollector;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/// Passes on the operator's order to give a dead group up. Nothing undoes that, so a node takes it only if none of the
/// group's members knows of a leader, and that has lasted longer than an election. It asks through a majority of the
/// directory's nodes, since to a node that is cut off every group looks dead.
record GiveUpOrders(CatalogCache catalog, OverviewCollector nodes, LocalGroups members, CallRouter calls, Loop loop) {
    private static final int LOOKS = 5;
    private static final long BETWEEN_LOOKS_NANOS = SECONDS.toNanos(1);

    /// @param name as a status gives it
    CompletableFuture<Void> take(String name) {
        return members.open().thenCompose(open -> {
            Catalog known = catalog.get();
            Catalog.Group group = find(name, known);
            // A convoy's wait is shown only after as long a silence.
            boolean isAwaited = open.convoys().waits().stream()
                    .anyMatch(wait -> wait.awaited().contains(group.id()));
            return requireDead(group, known.isGivenUp(group.id()) ? 0 : isAwaited ? 1 : LOOKS)
                    .thenCompose(_ -> calls.changeDirectory(new ToDirectory.GiveUp(group.id())));
        });
    }

    private static Catalog.Group find(String name, Catalog known) {
        return known.groups().stream()
                .filter(group -> group.id() != Catalog.DIRECTORY && !known.isRemoved(group.id()))
                .filter(group -> known.label(group).equals(name) || group.equals(known.collection(name)))
                .reduce((_, later) -> later)
                .orElseThrow(() -> new ApiException(
                        Status.Code.FAILED_PRECONDITION,
                        "no collection or ledger shard has that name, so nothing was given up"));
    }

    private CompletableFuture<Void> requireDead(Catalog.Group group, int looks) {
        if (looks == 0) {
            return CompletableFuture.completedFuture(null);
        }
        List<Integer> witnesses = catalog.get().groups().get(Catalog.DIRECTORY).members();
        return nodes.survey(group.members(), witnesses).thenCompose(found -> {
            if (found.size() <= witnesses.size() / 2) {
                throw new ApiException(
                        Status.Code.UNAVAILABLE,
                        "this node is cut off from most of the directory, and cannot tell whether that group is dead,"
                                + " so nothing was given up: ask another node");
            }
            if (found.stream()
                    .flatMap(survey -> survey.getNodesList().stream())
                    .anyMatch(node -> node.getGroupsCountedList().contains(group.id()))) {
                throw new ApiException(
                        Status.Code.FAILED_PRECONDITION,
                        "that group is not dead, so nothing was given up: it has a leader, and serves once a majority"
                                + " of its members have caught up");
            }
            CompletableFuture<Void> due = new CompletableFuture<>();
            loop.execute(() -> loop.schedule(looks > 1 ? BETWEEN_LOOKS_NANOS : 0, () -> due.complete(null)));
            return due.thenCompose(_ -> requireDead(group, looks - 1));
        });
    }
}
