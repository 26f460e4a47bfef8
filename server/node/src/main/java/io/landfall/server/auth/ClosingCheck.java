package io.landfall.server.auth;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.core.model.TransactionId;
import io.landfall.server.CallRunner;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.common.ApiException;
import java.util.List;
import java.util.function.Consumer;

/// Holds back an acknowledgement or a repair until its partial has been looked up and checked, because neither names
/// the partial's collections. A partial is final, so what was checked cannot change before the call runs.
final class ClosingCheck {

    private final CallRunner front;
    private final Call call;
    private final Consumer<Outcome> requireMayClose;
    private final Consumer<Answer> answers;

    ClosingCheck(CallRunner front, Call call, Consumer<Outcome> requireMayClose, Consumer<Answer> answers) {
        this.front = front;
        this.call = call;
        this.requireMayClose = requireMayClose;
        this.answers = answers;
    }

    static boolean closesAPartial(ClientCall call) {
        return switch (call.kind()) {
            case ACKNOWLEDGE -> true;
            case SUBMIT -> call.transaction().id().contains(TransactionId.REPAIR);
            case RESOLVE -> idOf(call.message()).contains(TransactionId.REPAIR);
            default -> false;
        };
    }

    private static String idOf(Call call) {
        return call.hasSubmit() ? call.getSubmit().getId() : call.getResolve().getId();
    }

    void start() {
        String id = idOf(call);
        lookUp(
                call.hasAcknowledge()
                        ? call.getAcknowledge().getId()
                        : id.substring(0, id.lastIndexOf(TransactionId.REPAIR)));
    }

    private void lookUp(String id) {
        front.call(List.of(lookupOf(id)), found -> {
            try {
                consider(found);
            } catch (ApiException refusal) {
                answers.accept(Permissions.refuse(call.getTag(), refusal));
            }
        });
    }

    private Call lookupOf(String id) {
        return call.toBuilder().setLookup(OutcomeRequest.newBuilder().setId(id)).build();
    }

    /// A repair's outcome outlives its partial. An attempt that the ledger knows, or whose name has landed, can
    /// close nothing more.
    private void passIfKnown(Answer expired) {
        front.call(List.of(lookupOf(idOf(call))), own -> {
            if (own.hasOutcome() || hasLanded(own.getFailure().getFate())) {
                front.call(List.of(call), answers);
            } else {
                answers.accept(own.getFailure().getCode() == Status.Code.NOT_FOUND.value() ? expired : own);
            }
        });
    }

    private static boolean hasLanded(Fate fate) {
        return fate.getState() == Fate.State.COMMITTED || fate.getState() == Fate.State.PARTIAL;
    }

    /// A repair names a name, and any attempt of that may be the partial. The fate of a lost, unknown or expired ID has
    /// it.
    private void consider(Answer found) {
        Fate fate = found.hasOutcome()
                ? found.getOutcome().getFate()
                : found.getFailure().getFate();
        boolean isElsewhere = fate.hasOutcome() && !call.hasAcknowledge();
        Outcome outcome = isElsewhere ? fate.getOutcome() : found.getOutcome();
        boolean unknown = found.getFailure().getCode() == Status.Code.NOT_FOUND.value();
        if (!isElsewhere
                && found.getFailure().getCode() == Status.Code.OUT_OF_RANGE.value()
                && !call.hasAcknowledge()) {
            passIfKnown(found);
        } else if (!isElsewhere && found.hasFailure() && (call.hasAcknowledge() || !unknown)) {
            answers.accept(found);
        } else {
            requireMayClose.accept(outcome);
            if (outcome.getOutcome() != Outcome.Kind.PARTIAL) {
                throw new ApiException(Status.Code.FAILED_PRECONDITION, "no partial was found for it; look it up");
            }
            front.call(List.of(call), answers);
        }
    }
}
