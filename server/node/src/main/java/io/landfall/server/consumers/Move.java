package io.landfall.server.consumers;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.ChangeCursor;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.MoveConsumerRequest;
import io.landfall.core.directory.Catalog;
import io.landfall.server.common.ApiException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/// One [MoveConsumerRequest].
record Move(Steps steps, Supplier<Catalog> catalogs, MoveConsumerRequest request) {
    private static final int MOST_CURSOR_BYTES = 8 << 10;

    /// No collection reaches this revision unless a restore or an import has moved it on.
    private static final long LEAST_JUMP = 1L << 39;

    /// Completes with the new place.
    CompletableFuture<Place> run() {
        return Place.read(steps, request.getName())
                .thenCompose(place -> from(place).thenApply(now -> {
                    if (now.equals(place)) {
                        throw new ApiException(
                                Status.Code.ABORTED,
                                "its place may not have been written; send the same request again");
                    }
                    return now;
                }));
    }

    private CompletableFuture<Place> from(Place place) {
        ConsumerPlace old = place.value();
        if (request.hasReport()) {
            return report(place);
        }
        if (!place.exists()) {
            throw new ApiException(Status.Code.NOT_FOUND, "there is no consumer '" + place.name() + "'");
        }
        if (request.getRevision() != place.revision()) {
            throw refusal("its place is at revision " + place.revision()
                    + " by now, perhaps by a copy of this request; look at it again");
        }
        if (request.getRemove()) {
            return place.write(steps, null);
        }
        if (old.getCollection().isEmpty()) {
            throw refusal("it reads the cluster's stream, and keeps its own place; it can only be removed");
        }
        ConsumerPlace cleared = old.toBuilder()
                .clearFailure()
                .clearRescan()
                .setTime(steps.now())
                .build();
        if (request.getSkip()) {
            return skip(place);
        } else if (request.getRescanAll()) {
            return Batch.rescanning(steps, cleared, ConsumerPlace.Rescan.getDefaultInstance())
                    .thenCompose(next -> place.write(steps, next));
        } else if (request.getRescan()) {
            return Batch.rescanning(steps, cleared, Batch.keysSince(old))
                    .thenCompose(now -> rescanFrom(old, now))
                    .thenCompose(next -> place.write(steps, next));
        } else if (!request.getCursor().isEmpty()) {
            ConsumerPlace next =
                    cleared.toBuilder().setCursor(request.getCursor()).build();
            return steps.ask(Call.newBuilder()
                            .setChanges(Batch.changesAfter(next).setLimit(1)))
                    .thenCompose(_ -> place.write(steps, next));
        }
        throw ApiException.invalid("say how to move it: skip, rescan, rescanAll, cursor, remove or report");
    }

    /// A rescan goes by revisions, so it needs the very collection that the place is from, or a restore of it. After a
    /// restore it covers only what came before, since the changes from then on are kept, with their deletes.
    ///
    /// @param now the rescan up to the collection's present revision
    private CompletableFuture<ConsumerPlace> rescanFrom(ConsumerPlace old, ConsumerPlace now) {
        ChangeCursor place = Batch.positionOf(old);
        ChangeCursor present = Batch.positionOf(now);
        boolean isSameCluster = place.cluster().equals(present.cluster());
        // Taken after the scan, so it knows the collection that answered.
        Catalog catalog = catalogs.get();
        Catalog.Group group = catalog.collection(old.getCollection());
        if (group == null) {
            throw refusal("its collection has been dropped");
        }
        if (!(isSameCluster ? place.revision() >= firstRevision(catalog, group) : isRestoreOf(place, catalog, group))) {
            throw refusal(
                    "its collection has been made anew since its place, by a drop or an import, so no revision tells"
                            + " which keys it has dealt with. Delete any such keys that were brought back, and then give it every"
                            + " key with `landfall consumers rescan " + request.getName() + " --all`");
        }
        if (isSameCluster) {
            return completedFuture(now);
        }
        String reached = new ChangeCursor(group.name(), place.revision(), present.cluster()).toString();
        ConsumerPlace.Builder next = now.toBuilder().setCursor(reached);
        return steps.tryTo(Call.newBuilder()
                        .setChanges(Batch.changesAfter(next.build()).setLimit(1)))
                .thenApply(answer -> {
                    long gone = answer.getFailure().getPrunedThrough();
                    if (gone == 0) {
                        var _ = Steps.unlessFailed(answer);
                        return next.build();
                    }
                    return next.setCursor(new ChangeCursor(group.name(), gone, present.cluster()).toString())
                            .build();
                });
    }

    private static long firstRevision(Catalog catalog, Catalog.Group group) {
        return Math.max(catalog.firstRevision(group.name()), catalog.firstRevision(group.id()));
    }

    /// A restore adds one jump to the revisions of all collections, also to where a dropped one ended. The catalog has
    /// only the sum of the jumps so far, so it cannot tell about a reused name if the place already includes some.
    private static boolean isRestoreOf(ChangeCursor place, Catalog catalog, Catalog.Group group) {
        if (!catalog.wasRestored() || catalog.firstRevision(group.id()) != 0) {
            return false;
        }
        long jumps = catalog.firstRevision(catalog.groups().size());
        return !catalog.reusesAName(group)
                || (place.revision() < LEAST_JUMP && place.revision() + jumps >= catalog.firstRevision(group.name()));
    }

    /// Only a change that has been seen to fail, so that an order which comes too late costs no good one.
    private CompletableFuture<Place> skip(Place place) {
        if (place.value().getFailure().isEmpty()) {
            throw refusal("no change of it is failing, so none was skipped");
        }
        return Batch.after(steps, place.name(), place.value(), 1, Batch.LONGEST_PAGE, Durations.ZERO)
                .thenCompose(next -> {
                    if (next.changes().isEmpty() || !place.value().getFailure().startsWith(next.first() + ": ")) {
                        throw refusal("the change that failed is no longer its next, so none was skipped");
                    }
                    return place.giveUp(steps, next.beyond(), place.value().getFailure(), "skipped by an operator");
                });
    }

    private CompletableFuture<Place> report(Place place) {
        MoveConsumerRequest.Report report = request.getReport();
        if (!report.hasTime()
                || !Timestamps.isValid(report.getTime())
                || report.getCursorBytes().size() > MOST_CURSOR_BYTES) {
            throw ApiException.invalid("a report needs a time, and a cursor of the cluster's stream");
        }
        if (!place.value().getCollection().isEmpty()) {
            throw refusal("that name belongs to a consumer of one collection; choose another");
        }
        return place.register(
                steps,
                ConsumerPlace.newBuilder()
                        .setCursor(report.getCursor())
                        .setTime(report.getTime())
                        .build());
    }

    private ApiException refusal(String why) {
        return new ApiException(
                Status.Code.FAILED_PRECONDITION, "the consumer '" + request.getName() + "' was not moved: " + why);
    }
}
