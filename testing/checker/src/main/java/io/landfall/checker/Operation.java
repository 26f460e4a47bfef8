package io.landfall.checker;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.PartialEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// One call to one node. All times in a history come from one clock.
///
/// @param node the ID of the node that was asked
/// @param startNanos no later than the call was sent
/// @param endNanos no earlier than the answer came, or when the caller stopped waiting
/// @param answer null if none came, in which case the call may still take effect at any later time
public record Operation(
        int node,
        long startNanos,
        long endNanos,
        Call call,
        @Nullable Answer answer) {
    /// The answer, or an empty one if none came.
    public Answer heard() {
        return answer == null ? Answer.getDefaultInstance() : answer;
    }

    public boolean failedWith(Status.Code code) {
        return heard().hasFailure() && heard().getFailure().getCode() == code.value();
    }

    /// The collection that this call creates or reads, or "".
    public String collection() {
        return switch (call.getRequestCase()) {
            case CREATE_COLLECTION -> call.getCreateCollection().getName();
            case READ -> call.getRead().getCollection();
            case SCAN -> call.getScan().getCollection();
            case CHANGES -> call.getChanges().getCollection();
            default -> "";
        };
    }

    /// The ID that this call submits, declines or asks about, or "".
    public String id() {
        return switch (call.getRequestCase()) {
            case SUBMIT -> call.getSubmit().getId();
            case LOOKUP -> call.getLookup().getId();
            case RESOLVE -> call.getResolve().getId();
            case DECLINE -> call.getDecline().getName();
            case ACKNOWLEDGE -> call.getAcknowledge().getId();
            default -> "";
        };
    }

    /// The outcome in the answer, or the first outcome in its error, or an empty one.
    public Outcome outcome() {
        return heard().hasOutcome()
                ? heard().getOutcome()
                : heard().getFailure().getFirst();
    }

    /// What the answer says of the name, or an empty fate.
    public Fate fate() {
        return heard().getFailure().hasFate()
                ? heard().getFailure().getFate()
                : outcome().getFate();
    }

    /// The number that the application gave its call, or 0.
    public int callId() {
        return switch (call.getRequestCase()) {
            case SUBMIT -> call.getSubmit().getCallId();
            case DECLINE -> call.getDecline().getCallId();
            case LOOKUP -> call.getLookup().getCallId();
            default -> call.getResolve().getCallId();
        };
    }

    /// The application's fingerprint of its request, or "".
    public String fingerprint() {
        return switch (call.getRequestCase()) {
            case SUBMIT -> call.getSubmit().getFingerprint();
            case DECLINE -> call.getDecline().getFingerprint();
            case LOOKUP -> call.getLookup().getFingerprint();
            default -> call.getResolve().getFingerprint();
        };
    }

    /// Whether it needs changes or outcomes that it does not name, and so may fall behind any retention.
    public boolean readsACut() {
        return call.hasSnapshot() || call.hasCatchUp() || call.hasClusterChanges();
    }

    /// Whether it was refused because its name has another fingerprint.
    public boolean wasOtherRequest() {
        return heard().getFailure().getOtherRequest();
    }

    /// What a page of the list of partials, or of their feed, showed.
    public List<Outcome> partials() {
        return heard().hasPartialFeed()
                ? heard().getPartialFeed().getEventsList().stream()
                        .map(PartialEvent::getPartial)
                        .toList()
                : heard().getPartials().getPartialsList();
    }

    /// Enough to find the operation in a history file.
    @Override
    public String toString() {
        return "%s %s%s (tag %d, node %d, %.3f-%.3f s)"
                .formatted(
                        call.getRequestCase(),
                        id(),
                        collection(),
                        call.getTag(),
                        node,
                        startNanos / 1e9,
                        endNanos / 1e9);
    }
}
