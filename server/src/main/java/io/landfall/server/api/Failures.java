package io.landfall.server.api;

import com.google.protobuf.Any;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.StatusProto;
import io.landfall.api.Failure;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.server.Refusal;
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
        if (thrown instanceof Refusal refusal) {
            return refusal.toFailure();
        }
        LOG.error("A request failed unexpectedly", thrown);
        return new Refusal(Status.Code.INTERNAL, "the node hit a bug, which is in its log: send the same call again")
                .toFailure();
    }

    static Refusal tooLarge() {
        return Refusal.invalid("the request is too large: keep it under %d MiB, or a session's message under %d MiB"
                .formatted(ApiServer.MOST_REQUEST_BYTES >> 20, ApiServer.MOST_SESSION_MESSAGE_BYTES >> 20));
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
        outcome.clearParts().setMessage("Its parts do not fit here: look the ID up.");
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
