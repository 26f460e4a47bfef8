package io.landfall.server.api;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import io.landfall.api.BackupResponse;
import io.landfall.api.CatchUpResponse;
import io.landfall.api.ChangesResponse;
import io.landfall.api.ClusterChangesResponse;
import io.landfall.api.CutResponse;
import io.landfall.api.Failure;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.PartialFeedResponse;
import io.landfall.api.PartialsResponse;
import io.landfall.api.SnapshotResponse;
import io.landfall.server.budget.Reservation;
import io.landfall.server.calls.ClientAnswer;
import io.landfall.server.common.ApiException;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Turns whatever went wrong into a [Failure], and that into gRPC's form.
final class Failures {
    private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

    /// A status travels in headers, and clients drop the whole stream if those pass 8 KiB.
    private static final int MOST_DETAIL_BYTES = 3500;

    private static final int MOST_MESSAGE_CHARS = 280;

    private Failures() {}

    static Failure of(Throwable thrown) {
        if (thrown instanceof CompletionException && thrown.getCause() != null) {
            return of(thrown.getCause());
        }
        if (thrown instanceof ApiException refusal) {
            return refusal.toFailure();
        }
        LOG.error("A request failed unexpectedly", thrown);
        return new ApiException(
                        Status.Code.INTERNAL, "the node hit a bug, which is in its log: send the same call again")
                .toFailure();
    }

    static ApiException tooLarge() {
        return ApiException.invalid(
                "the request is too large: keep it, or a session's message, under %d MiB uncompressed"
                        .formatted(ApiServer.MOST_REQUEST_BYTES >> 20));
    }

    static ApiException tooManyFields() {
        return ApiException.invalid(
                "the request is too large: it may have %d fields at most, over all its keys, actions and expiries; split it"
                        .formatted(DecodedSizes.MOST_FIELDS));
    }

    static ApiException noRoom() {
        return new ApiException(
                Status.Code.RESOURCE_EXHAUSTED,
                "this client has used its share of the node; send the same request again shortly");
    }

    /// The answer if it can be charged to the reservation, or else a failure that says to ask again. Call it on
    /// the thread that made the answer: uncharged answers would pile up while a connection's thread is busy.
    static Message unlessNoRoom(Message answer, Reservation memory) {
        long bytes = DecodedSizes.ofAnswer(answer);
        // The exchange's own charge covers a short answer.
        return memory.tryResize(bytes) || bytes <= ConnectionAccounting.EXCHANGE_BYTES ? answer : inPlaceOf(answer);
    }

    /// RESOURCE_EXHAUSTED promises that the call had no effect, which only a call that reads can be sure of.
    static Failure inPlaceOf(Message answer) {
        return inPlaceOfAnswer(answer instanceof Any
                || answer instanceof ChangesResponse
                || answer instanceof PartialsResponse
                || answer instanceof PartialFeedResponse
                || answer instanceof SnapshotResponse
                || answer instanceof CutResponse
                || answer instanceof CatchUpResponse
                || answer instanceof ClusterChangesResponse
                || answer instanceof BackupResponse);
    }

    static Failure inPlaceOf(ClientAnswer answer) {
        return inPlaceOfAnswer(
                switch (answer.kind()) {
                    case READ,
                            SCAN,
                            CHANGES,
                            PARTIALS,
                            PARTIAL_FEED,
                            SNAPSHOT,
                            CUT,
                            CATCH_UP,
                            CLUSTER_CHANGES,
                            CONSUMERS -> true;
                    case FAILURE,
                            COLLECTION,
                            COLLECTIONS,
                            ERASE,
                            OUTCOME,
                            AGAIN,
                            RETHROW,
                            CONSUME,
                            CONSUMER,
                            RESPONSE_NOT_SET -> false;
                });
    }

    private static Failure inPlaceOfAnswer(boolean onlyRead) {
        return (onlyRead
                        ? noRoom()
                        : new ApiException(
                                Status.Code.UNAVAILABLE, "there was no room for the answer: send the same call again"))
                .toFailure();
    }

    static StatusRuntimeException toStatus(Failure failure) {
        Failure.Builder detail = failure.toBuilder();
        String message = failure.getMessage();
        if (message.codePointCount(0, message.length()) > MOST_MESSAGE_CHARS) {
            detail.setMessage(message.substring(0, message.offsetByCodePoints(0, MOST_MESSAGE_CHARS)) + "...");
        }
        if (detail.build().getSerializedSize() > MOST_DETAIL_BYTES) {
            if (detail.hasFirst()) {
                shorten(detail.getFirstBuilder());
            }
            if (detail.hasFate()) {
                shorten(detail.getFateBuilder());
            }
        }
        return StatusProto.toStatusRuntimeException(com.google.rpc.Status.newBuilder()
                .setCode(failure.getCode())
                .setMessage(detail.getMessage())
                .addDetails(Any.pack(detail.build()))
                .build());
    }

    private static void shorten(Outcome.Builder outcome) {
        outcome.clearParts().clearContext().setMessage("Its parts do not fit here: look the ID up.");
        if (outcome.hasFate()) {
            shorten(outcome.getFateBuilder());
        }
    }

    /// What is left says which attempt holds the name, and in what state.
    private static void shorten(Fate.Builder fate) {
        long losses = fate.getAttemptsList().stream()
                .filter(each -> !each.getId().equals(fate.getAttempt()))
                .count();
        fate.setUnlisted(fate.getUnlisted() + (int) losses).clearAttempts().clearOutcome();
    }
}
