package io.landfall.server.consumers;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.Call;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.MoveConsumerRequest;
import io.landfall.server.common.ApiException;
import java.util.concurrent.CompletableFuture;

/// One [MoveConsumerRequest].
record Move(Steps steps, MoveConsumerRequest request) {
    private static final int MOST_CURSOR_BYTES = 8 << 10;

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
        } else if (request.getRescan() || request.getRescanAll()) {
            ConsumerPlace.Rescan keys =
                    request.getRescanAll() ? ConsumerPlace.Rescan.getDefaultInstance() : Batch.keysSince(old);
            return Batch.rescanning(steps, cleared, keys).thenCompose(next -> place.write(steps, next));
        } else if (!request.getCursor().isEmpty()) {
            ConsumerPlace next =
                    cleared.toBuilder().setCursor(request.getCursor()).build();
            return steps.ask(Call.newBuilder()
                            .setChanges(Batch.changesAfter(next).setLimit(1)))
                    .thenCompose(_ -> place.write(steps, next));
        }
        throw ApiException.invalid("say how to move it: skip, rescan, rescanAll, cursor, remove or report");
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
