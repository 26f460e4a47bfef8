package io.landfall.transact;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static io.grpc.Status.Code.OUT_OF_RANGE;
import static io.grpc.Status.Code.PERMISSION_DENIED;
import static io.landfall.transact.Steps.codeOf;

import com.google.protobuf.Duration;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.DeclineRequest;
import io.landfall.api.Declined;
import io.landfall.api.Failure;
import io.landfall.api.Fate;
import io.landfall.api.Fate.State;
import io.landfall.api.Finish;
import io.landfall.api.LockedKey;
import io.landfall.api.Outcome;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/// Walks through a name's IDs, `name`, `name~2` and so on, until the ledger has an outcome for the name.
///
/// It moves on only once the present ID is known to be lost, and the ledger advises a retry. Each loss is read
/// with its name's fate, so a later call with the same name, which begins at 1 again, finds whichever attempt
/// landed. Each method ends by answering the request, or by running `next`.
final class NameWalk {
    /// Stands for the error that the function threw, which only its client has.
    static final Failure OWN_ERROR = Failure.getDefaultInstance();

    private final Steps steps;
    private final CallState state;
    private final String name;
    private final int callId;
    private final String fingerprint;

    NameWalk(Steps steps, CallState state, Finish finish) {
        this.steps = steps;
        this.state = state;
        name = finish.getRun().getName();
        callId = finish.getCallId();
        fingerprint = finish.getFingerprint();
    }

    boolean isRepair() {
        return name.indexOf('~') >= 0;
    }

    /// An earlier call with this name took the present ID, and that attempt's outcome stands for this one.
    void onTaken(Outcome first, Runnable next) {
        if (isRepair()) {
            skipLostRepairs(next);
        } else {
            whenFinal(first, outcome -> onKnown(outcome, next));
        }
    }

    /// A booking that was refused for good stays refused. A partial still needs its repair, so this goes on to
    /// the first attempt that nobody has made, unless an earlier one closes the matter.
    void skipLostRepairs(Runnable next) {
        lookUp(id(), found -> {
            if (found.hasOutcome()) {
                whenFinal(found.getOutcome(), outcome -> {
                    if (outcome.getOutcome() == Kind.LOST && outcome.getReason() != Reason.PARTIAL_CLOSED) {
                        movePast(outcome);
                        skipLostRepairs(next);
                    } else {
                        steps.answer(outcome);
                    }
                });
            } else if (isUnknown(found)) {
                unlessAcknowledged(next);
            } else if (codeOf(found.getFailure()) == PERMISSION_DENIED
                    && found.getFailure().hasFate()) {
                // Only the refusal to show a lost repair comes with a fate.
                state.number++;
                skipLostRepairs(next);
            } else {
                fail(found.getFailure());
            }
        });
    }

    /// Otherwise only a submit would learn of that, and a function that throws or gives up makes none. If the partial
    /// cannot be seen, the repair goes on, and the ledger decides.
    private void unlessAcknowledged(Runnable next) {
        String partial = name.substring(0, name.lastIndexOf('~'));
        steps.ask(begun().setLookup(OutcomeRequest.newBuilder().setId(partial)), found -> {
            Outcome first = found.getOutcome();
            Fate fate =
                    found.hasOutcome() ? first.getFate() : found.getFailure().getFate();
            if ((fate.hasOutcome() ? fate.getOutcome() : first).getClosure().hasAcknowledged()) {
                answerClosed("Its partial has been acknowledged.");
            } else {
                next.run();
            }
        });
    }

    private void answerClosed(String how) {
        steps.answer(loss(Reason.PARTIAL_CLOSED).setId(id()).setMessage(how).build());
    }

    /// Makes sure that no other copy of this request can still land as the present attempt.
    void shutOut(Runnable next) {
        resolve(id(), outcome -> onKnown(outcome, next));
    }

    /// Either this attempt's outcome is the name's, or another attempt's is, or it moves on to the next attempt.
    void onKnown(Outcome outcome, Runnable next) {
        String finalLoss = outcome.getFate().getFinalLoss();
        if (outcome.getOutcome() != Kind.LOST) {
            steps.answer(outcome);
        } else if (isNameHeld(outcome)) {
            // If the attempt that holds the name is open and then loses, the ledger is asked afresh about this loss.
            followHolder(
                    outcome.getFate(),
                    outcome,
                    () -> resolve(outcome.getId(), again -> onKnown(again, next)),
                    outcome.getMessage());
        } else if (outcome.getRetryable()) {
            movePast(outcome);
            next.run();
        } else if (finalLoss.isEmpty() || finalLoss.equals(outcome.getId())) {
            steps.answer(outcome);
        } else {
            followFinalLoss(finalLoss, next);
        }
    }

    /// A lookup, unlike a resolve, needs no right to write where that attempt did.
    private void followFinalLoss(String id, Runnable next) {
        lookUp(id, orFail(loss -> onKnown(loss, next)));
    }

    /// Whether every attempt is lost, and the ledger advises against another.
    static boolean isLostForGood(Outcome loss) {
        return loss.getFate().getState() == State.LOST && !loss.getRetryable();
    }

    /// Skips the losses of earlier calls. If each cost a run, a name with enough of them could never reach a
    /// free ID before the deadline. Unless the advice is to retry, it stops at the last, which speaks for the
    /// name.
    private void movePast(Outcome loss) {
        Fate fate = loss.getFate();
        int lost = fate.getState() == State.LOST ? fate.getAttemptsCount() + fate.getUnlisted() : 0;
        state.number = Math.max(state.number + 1, loss.getRetryable() ? lost + 1 : lost);
    }

    private static boolean isNameHeld(Outcome loss) {
        return loss.hasFate() && loss.getFate().getState() != State.LOST;
    }

    /// Answers with the outcome of the attempt that landed, was declined or is open.
    ///
    /// @param asked the outcome that came with the fate, which then does not repeat it
    private void followHolder(Fate fate, Outcome asked, Runnable ifItLoses, String ifWithheld) {
        if (!fate.hasOutcome() && (asked.getId().isEmpty() || !asked.getId().equals(fate.getAttempt()))) {
            fail(Steps.failure(PERMISSION_DENIED, ifWithheld));
            return;
        }
        Outcome holder = fate.hasOutcome()
                ? fate.getOutcome().toBuilder()
                        .setFate(fate.toBuilder().clearOutcome())
                        .build()
                : asked;
        whenFinal(holder, ended -> {
            if (holder.getOutcome() == Kind.PENDING && ended.getOutcome() == Kind.LOST) {
                ifItLoses.run();
            } else {
                steps.answer(ended);
            }
        });
    }

    /// Another copy of this request may decline the name, even if this one finds that it should not.
    void mayDecline() {
        state.declining = isRepair() ? 0 : state.number;
    }

    /// The ledger answers with whatever decided the name, which may be an earlier or a racing call.
    ///
    /// @param refused the parts of the attempt that showed the cause, which tell the caller the key
    /// @param next runs if the present attempt was lost already. Only the client knows whether an earlier call lost
    ///     it, or whether this is a late copy that its own call has shut out.
    void decline(Declined why, List<PartOutcome> refused, Runnable next) {
        if (isRepair()) {
            // Its partial still needs a repair, so the name must stay open.
            settleAs(loss(Reason.DECLINED)
                    .setDeclined(why.toBuilder().clearCollections())
                    .setMessage(why.getNote())
                    .addAllParts(refused));
            return;
        }
        var request = DeclineRequest.newBuilder()
                .setName(name)
                .setWhy(why)
                .setUnlessFinal(true)
                .setAttempt(state.number)
                .setCallId(callId)
                .setFingerprint(fingerprint);
        steps.ask(begun().setDecline(request), decided -> {
            Outcome outcome = decided.getOutcome();
            Fate fate = decided.getFailure().getFate();
            if (codeOf(decided.getFailure()) == FAILED_PRECONDITION
                    && fate.getState() == State.LOST
                    && fate.getFinalLoss().isEmpty()) {
                state.number = Math.max(state.number + 1, numberOf(fate.getNextId()));
                next.run();
            } else if (decided.hasFailure()) {
                onRefused(decided.getFailure());
            } else if (outcome.getDeclined().equals(why)) {
                steps.answer(outcome.toBuilder().addAllParts(refused).build());
            } else {
                steps.answer(outcome);
            }
        });
    }

    private int numberOf(String id) {
        return id.length() > name.length() ? Integer.parseInt(id.substring(name.length() + 1)) : 1;
    }

    /// For the ledger's refusal of this very name.
    void onRefused(Failure refusal) {
        if (refusal.getOtherRequest()) {
            fail(refusal);
        } else {
            failUnlessDecided(refusal);
        }
    }

    /// Fails the call, unless the name has an outcome. An earlier call that landed has changed what the function
    /// reads, which may be just why it now throws, does nothing, or drafts something invalid, and so would for
    /// ever.
    void failUnlessDecided(Failure failure) {
        lookUp(name, found -> {
            // An ID may be unknown, expired or hidden while another attempt holds its name.
            Failure refusal = found.getFailure();
            Fate fate = found.hasOutcome() ? found.getOutcome().getFate() : refusal.getFate();
            if (found.hasFailure() && !isUnknown(found) && (refusal.getOtherRequest() || !refusal.hasFate())) {
                // Only a name that cannot even be asked about is sure not to have landed.
                fail(codeOf(refusal) == INVALID_ARGUMENT ? failure : refusal);
            } else if (!fate.getFinalLoss().isEmpty()) {
                followFinalLoss(fate.getFinalLoss(), () -> fail(failure));
            } else if (fate.getState() == State.STATE_UNSPECIFIED || fate.getState() == State.LOST) {
                failOnceNoDeclineCanCome(failure);
            } else {
                followHolder(
                        fate,
                        found.getOutcome(),
                        () -> failUnlessDecided(failure),
                        "The name belongs to a transaction that this token may not see. Never send it again.");
            }
        });
    }

    /// That decline may also have come first, so the name is looked up again. A token that may not resolve the
    /// attempt could not decline either.
    private void failOnceNoDeclineCanCome(Failure failure) {
        if (state.declining == state.number) {
            state.declining = 0;
            steps.ask(begun().setResolve(about(id())), _ -> failUnlessDecided(failure));
        } else {
            fail(failure);
        }
    }

    /// The answer is the ledger's outcome of the attempt that is shut out, so that a lookup agrees with it.
    void runOutOfTime(String why) {
        var cause = Outcome.newBuilder().setMessage(why);
        if (state.locked instanceof LockedKey locked) {
            cause.setLocked(locked)
                    .setMessage("Key '" + locked.getKey() + "' of '" + locked.getCollection()
                            + "' stayed locked by the atomic transaction '" + locked.getTransaction() + "'"
                            + (locked.getGroup().isEmpty() ? "." : ", which waits for '" + locked.getGroup() + "'."));
        }
        settle(shut -> shut.toBuilder().mergeFrom(cause.build()).build());
    }

    void loseAsStale(String why) {
        settleAs(loss(Reason.STALE).setRetryable(true).setMessage(why));
    }

    /// Such a loss is the call's own, and has no ID: the ledger has another reason for the attempt that is shut out.
    private void settleAs(Outcome.Builder loss) {
        settle(_ -> loss.build());
    }

    /// Reports a loss, but only after making sure that no earlier call with this
    /// name landed or still can: it follows that call's attempts, and shuts out the first one that the ledger
    /// has not seen.
    ///
    /// @param loss makes the answer, from the outcome of that attempt
    private void settle(UnaryOperator<Outcome> loss) {
        Runnable again = () -> settle(loss);
        lookUp(id(), found -> {
            if (found.hasOutcome()) {
                whenFinal(found.getOutcome(), outcome -> {
                    if (outcome.getOutcome() == Kind.LOST) {
                        onTaken(outcome, again);
                    } else {
                        steps.answer(outcome);
                    }
                });
            } else if (isUnknown(found)) {
                resolve(id(), shut -> {
                    if (shut.getReason() == Reason.RESOLVED
                            && !isNameHeld(shut)
                            && shut.getFate().getFinalLoss().isEmpty()) {
                        steps.answer(loss.apply(shut));
                    } else {
                        onKnown(shut, again);
                    }
                });
            } else {
                fail(found.getFailure());
            }
        });
    }

    /// A partial that is older than the retention expires when it is closed. The ledger then refuses a new
    /// repair's ID as expired, but only if no repair has landed or is open. So that refusal means that it was
    /// acknowledged. The ledger is asked again, since something else may have expired.
    private void fail(Failure failure) {
        if (failure.equals(OWN_ERROR)) {
            steps.answer(to -> to.setRethrow(true));
        } else if (isRepair() && codeOf(failure) == OUT_OF_RANGE) {
            lookUp(id(), found -> {
                if (codeOf(found.getFailure()) == OUT_OF_RANGE) {
                    answerClosed("Its partial has been acknowledged, and has expired.");
                } else {
                    end(failure);
                }
            });
        } else {
            end(failure);
        }
    }

    private void end(Failure failure) {
        steps.answer(to -> to.setFailure(failure.toBuilder().setEndsCall(true)));
    }

    /// Passes on the final outcome, or a pending one if the request's time ends first.
    private void whenFinal(Outcome soFar, Consumer<Outcome> next) {
        if (soFar.getOutcome() == Kind.PENDING) {
            resolve(soFar.getId(), next);
        } else {
            next.accept(soFar);
        }
    }

    private void resolve(String id, Consumer<Outcome> next) {
        long nanos = steps.leftNanos();
        var wait = Duration.newBuilder().setSeconds(nanos / 1_000_000_000).setNanos((int) (nanos % 1_000_000_000));
        steps.ask(begun().setResolve(about(id).setWait(wait)), orFail(next));
    }

    private void lookUp(String id, Consumer<Answer> next) {
        steps.ask(begun().setLookup(about(id)), next);
    }

    private Consumer<Answer> orFail(Consumer<Outcome> next) {
        return found -> {
            if (found.hasFailure()) {
                fail(found.getFailure());
            } else {
                next.accept(found.getOutcome());
            }
        };
    }

    private static boolean isUnknown(Answer found) {
        return codeOf(found.getFailure()) == NOT_FOUND && !found.getFailure().getOtherRequest();
    }

    /// A step finishes work that has begun, so an overloaded node does not refuse it.
    static Call.Builder begun() {
        return Call.newBuilder().setBegun(true);
    }

    private OutcomeRequest.Builder about(String id) {
        return OutcomeRequest.newBuilder().setId(id).setCallId(callId).setFingerprint(fingerprint);
    }

    private static Outcome.Builder loss(Reason reason) {
        return Outcome.newBuilder().setOutcome(Kind.LOST).setReason(reason);
    }

    private String id() {
        return state.id(name);
    }
}
