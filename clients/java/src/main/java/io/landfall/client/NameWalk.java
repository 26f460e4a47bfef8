package io.landfall.client;

import io.grpc.Status;
import io.landfall.api.Declined;
import io.landfall.api.Fate.State;
import io.landfall.api.LockedKey;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks through a name's IDs, {@code name}, {@code name~2} and so on, until the ledger has an outcome for the name.
 *
 * <p>Invariant: it moves on only once the present ID is known to be lost, and the ledger advises a retry. Each loss
 * is read with its name's fate, so a later call with the same name, which begins at 1 again, finds whichever attempt
 * landed.
 *
 * <p>Nothing is asked after the deadline. What the ledger has not confirmed by then is reported as pending.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class NameWalk {
    private static final Set<Status.Code> LASTING_REFUSALS = EnumSet.of(
            Status.Code.OUT_OF_RANGE,
            Status.Code.ALREADY_EXISTS,
            Status.Code.PERMISSION_DENIED,
            Status.Code.INVALID_ARGUMENT);

    private final CompletableFuture<Outcome> result;
    private final Ledger ledger;
    private final String name;
    private final boolean isRepair;
    private final long deadline;
    private int number = 1;
    private @Nullable LockedKey locked;

    NameWalk(Ledger ledger, String name, long deadline, CompletableFuture<Outcome> result) {
        isRepair = name.indexOf('~') >= 0;
        if (name.isEmpty() || (isRepair && !name.matches("[^~]+(~repair)+"))) {
            throw new IllegalArgumentException("A name must not be empty or contain '~', which numbers its attempts.");
        }
        this.ledger = ledger;
        this.name = name;
        this.deadline = deadline;
        this.result = result;
    }

    /** An earlier call with this name took the present ID, and that attempt's outcome stands for this one. */
    void onTaken(Outcome first, Runnable next) {
        if (isRepair) {
            skipLostRepairs(next);
        } else {
            whenFinal(first, outcome -> onKnown(outcome, next));
        }
    }

    /**
     * A booking that was refused for good stays refused. A partial still needs its repair, so this goes on to the first
     * attempt that nobody has made, unless an earlier one closes the matter.
     */
    void skipLostRepairs(Runnable next) {
        if (!isRepair) {
            next.run();
            return;
        }
        then(ledger.lookup(id(), deadline), (known, error) -> {
            if (error instanceof LandfallException e && e.isUnanswered()) {
                result.complete(Ledger.pending(id(), e.getMessage() + " Call again."));
            } else if (error instanceof LandfallException e && isHiddenLoss(e)) {
                number++;
                skipLostRepairs(next);
            } else if (error != null) {
                fail(error);
            } else if (known.isEmpty()) {
                next.run();
            } else {
                whenFinal(known.get(), outcome -> {
                    if (outcome instanceof Outcome.Lost loss && loss.reason() != Reason.PARTIAL_CLOSED) {
                        movePast(loss);
                        skipLostRepairs(next);
                    } else {
                        result.complete(outcome);
                    }
                });
            }
        });
    }

    /** Either this attempt's outcome is the name's, or another attempt's is, or it moves on to the next attempt. */
    void onKnown(Outcome outcome, Runnable next) {
        if (!(outcome instanceof Outcome.Lost loss)) {
            result.complete(outcome);
        } else if (isNameHeld(loss)) {
            followHolder(loss, next);
        } else if (loss.retryable()) {
            movePast(loss);
            next.run();
        } else if (finalLoss(loss).isEmpty() || finalLoss(loss).equals(loss.id())) {
            result.complete(loss);
        } else {
            followFinalLoss(finalLoss(loss), next);
        }
    }

    /** Only the refusal to show a lost repair comes with a fate. */
    private static boolean isHiddenLoss(LandfallException refusal) {
        return refusal.code() == Status.Code.PERMISSION_DENIED && refusal.fate().isPresent();
    }

    private void followFinalLoss(String id, Runnable next) {
        then(ledger.recall(id, deadline), (loss, error) -> {
            if (isLastingRefusal(error)) {
                fail(error);
            } else {
                onKnown(error == null ? loss : Ledger.pending(id, ""), next);
            }
        });
    }

    /** The ID of the loss that speaks for the name, or empty. */
    private static String finalLoss(Outcome.Lost loss) {
        return loss.answer().getFate().getFinalLoss();
    }

    /** Whether every attempt is lost, and the ledger advises against another. */
    static boolean isLostForGood(Outcome.Lost loss) {
        return loss.answer().getFate().getState() == State.LOST && !loss.retryable();
    }

    /**
     * Skips the losses of earlier calls. If each cost a run, a name with enough of them could never reach a free ID
     * before the deadline. Unless the advice is to retry, it stops at the last, which speaks for the name.
     */
    private void movePast(Outcome.Lost loss) {
        io.landfall.api.Fate fate = loss.answer().getFate();
        int lost = fate.getState() == State.LOST ? fate.getAttemptsCount() + fate.getUnlisted() : 0;
        number = Math.max(number + 1, loss.retryable() ? lost + 1 : lost);
    }

    private static boolean isNameHeld(Outcome.Lost loss) {
        return loss.answer().hasFate() && loss.answer().getFate().getState() != State.LOST;
    }

    /** If the attempt that holds the name is open and then loses, the ledger is asked afresh what this loss means. */
    private void followHolder(Outcome.Lost loss, Runnable next) {
        Outcome holder = loss.fate().flatMap(Fate::outcome).orElse(null);
        if (holder == null) {
            result.completeExceptionally(new LandfallException(
                    Status.Code.PERMISSION_DENIED, loss.answer().getMessage()));
        } else if (holder instanceof Outcome.Pending) {
            whenFinal(holder, ended -> {
                if (ended instanceof Outcome.Lost) {
                    whenFinal(Ledger.pending(loss.id(), ""), again -> onKnown(again, next));
                } else {
                    result.complete(ended);
                }
            });
        } else {
            result.complete(holder);
        }
    }

    /**
     * The ledger answers with whatever decided the name, which may be an earlier or a racing call.
     *
     * @param refused the parts of the attempt that showed the cause, which tell the caller the key
     */
    void decline(Declined why, ReadingDraft draft, List<PartOutcome> refused) {
        if (isRepair) {
            // Its partial still needs a repair, so the name must stay open.
            settle(loss(Reason.DECLINED).setDeclined(why).addAllParts(refused));
            return;
        }
        Declined about = why.toBuilder().addAllCollections(draft.collections()).build();
        then(ledger.decline(name, about, true, deadline), (outcome, error) -> {
            if (error != null) {
                onRefused(error);
            } else if (outcome.answer().getDeclined().equals(about)) {
                result.complete(Outcome.of(
                        outcome.answer().toBuilder().addAllParts(refused).build()));
            } else {
                result.complete(outcome);
            }
        });
    }

    /** For the ledger's refusal of this very name. The function's own error may be about another. */
    void onRefused(Throwable refusal) {
        if (refusal instanceof LandfallException e && e.isOtherRequest()) {
            fail(refusal);
        } else {
            failUnlessDecided(refusal);
        }
    }

    /**
     * Fails the call, unless the name has an outcome. An earlier call that landed has changed what the function reads,
     * which may be just why it now throws, does nothing, or drafts something invalid, and so would for ever.
     */
    void failUnlessDecided(Throwable failure) {
        if (failure instanceof LandfallException e && e.isPassing()) {
            fail(failure);
            return;
        }
        then(ledger.fatePastHiddenLoss(name, deadline), (fate, error) -> {
            if (error != null) {
                onFateUnknown(failure, error);
            } else if (fate.isPresent() && !fate.get().answer().getFinalLoss().isEmpty()) {
                followFinalLoss(fate.get().answer().getFinalLoss(), () -> fail(failure));
            } else if (fate.isEmpty() || fate.get().state() == State.LOST) {
                fail(failure);
            } else if (fate.get().outcome().isEmpty()) {
                result.completeExceptionally(new LandfallException(
                        Status.Code.PERMISSION_DENIED,
                        "The name belongs to a transaction that this token may not see. Never send it again."));
            } else {
                Outcome holder = fate.get().outcome().get();
                whenFinal(holder, ended -> {
                    if (holder instanceof Outcome.Pending && ended instanceof Outcome.Lost) {
                        failUnlessDecided(failure);
                    } else {
                        result.complete(ended);
                    }
                });
            }
        });
    }

    /** Only a name that cannot even be asked about is sure not to have landed. */
    private void onFateUnknown(Throwable failure, Throwable why) {
        if (why instanceof LandfallException e && e.code() == Status.Code.INVALID_ARGUMENT) {
            fail(failure);
        } else if (why instanceof LandfallException e && e.isPassing()) {
            result.complete(Ledger.pending(
                    id(),
                    "This call failed (" + failure + "), but an earlier one may have landed. " + e.getMessage()
                            + " Call again."));
        } else {
            why.addSuppressed(failure);
            fail(why);
        }
    }

    /**
     * Reports a loss that the ledger did not decide, but only after making sure that no earlier call with this name
     * landed or still can: it follows that call's attempts, and shuts out the first one that the ledger has not seen.
     */
    private void settle(io.landfall.api.Outcome.Builder loss) {
        then(ledger.lookup(id(), deadline), (known, error) -> {
            if (isLastingRefusal(error)) {
                fail(error);
                return;
            }
            if (error != null) {
                result.complete(Ledger.pending(id(), Outcome.of(loss.build()).message() + " " + error.getMessage()));
                return;
            }
            whenFinal(known.orElseGet(() -> Ledger.pending(id(), "")), outcome -> {
                if (known.isEmpty()
                        && outcome instanceof Outcome.Lost shut
                        && shut.reason() == Reason.RESOLVED
                        && !isNameHeld(shut)
                        && finalLoss(shut).isEmpty()) {
                    result.complete(Outcome.of(loss.build()));
                } else if (known.isPresent() && outcome instanceof Outcome.Lost) {
                    onTaken(outcome, () -> settle(loss));
                } else {
                    onKnown(outcome, () -> settle(loss));
                }
            });
        });
    }

    /** Asking again would never tell more, so the caller must not be left with "pending". */
    private static boolean isLastingRefusal(@Nullable Throwable error) {
        return error instanceof LandfallException e && LASTING_REFUSALS.contains(e.code());
    }

    /** Passes on the final outcome, or a pending one if the deadline comes first. */
    private void whenFinal(Outcome soFar, Consumer<Outcome> next) {
        if (soFar instanceof Outcome.Pending) {
            then(ledger.resolve(soFar.id(), deadline), (outcome, error) -> {
                if (isLastingRefusal(error)) {
                    fail(error);
                } else {
                    next.accept(error == null ? outcome : soFar);
                }
            });
        } else {
            next.accept(soFar);
        }
    }

    void runOutOfTime(String why) {
        var loss = loss(Reason.TIMED_OUT).setRetryable(true).setMessage(why);
        if (locked != null) {
            loss.setLocked(locked)
                    .setMessage("Key '" + locked.getKey() + "' of '" + locked.getCollection()
                            + "' stayed locked by the atomic transaction '" + locked.getTransaction() + "'"
                            + (locked.getGroup().isEmpty() ? "." : ", which waits for '" + locked.getGroup() + "'."));
        }
        settle(loss);
    }

    /** Notes what kept its latest attempt or read from a key, in case time runs out. */
    void met(Optional<LockedKey> lock) {
        locked = lock.orElse(null);
    }

    void loseAsStale(String why) {
        settle(loss(Reason.STALE).setRetryable(true).setMessage(why));
    }

    private io.landfall.api.Outcome.Builder loss(Reason reason) {
        return io.landfall.api.Outcome.newBuilder()
                .setId(id())
                .setOutcome(Kind.LOST)
                .setReason(reason);
    }

    /**
     * A partial that is older than the retention expires when it is closed. The ledger then refuses a new repair's ID as
     * expired, but only if no repair has landed or is open. So that refusal means that it was acknowledged. The ledger is
     * asked again, since the error may be the function's own.
     */
    private void fail(Throwable error) {
        if (!isRepair || !isExpiry(error)) {
            result.completeExceptionally(error);
            return;
        }
        then(ledger.lookup(id(), deadline), (known, again) -> {
            if (isExpiry(again)) {
                result.complete(Outcome.of(loss(Reason.PARTIAL_CLOSED)
                        .setMessage("Its partial has been acknowledged, and has expired.")
                        .build()));
            } else {
                result.completeExceptionally(error);
            }
        });
    }

    private static boolean isExpiry(@Nullable Throwable error) {
        return error instanceof LandfallException e && e.code() == Status.Code.OUT_OF_RANGE;
    }

    /** A step that throws fails the call, rather than leaving it open for ever. */
    <T> void then(CompletionStage<T> stage, BiConsumer<T, @Nullable Throwable> step) {
        stage.whenComplete((value, error) -> {
            try {
                step.accept(value, error == null ? null : LandfallException.unwrap(error));
            } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        });
    }

    /** The present attempt is known to be lost. */
    void advance() {
        number++;
    }

    long deadline() {
        return deadline;
    }

    int number() {
        return number;
    }

    String id() {
        return number == 1 ? name : name + "~" + number;
    }
}
