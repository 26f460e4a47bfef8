package io.landfall.transact;

import static io.landfall.transact.Steps.codeOf;

import io.grpc.Status;
import io.landfall.api.Action;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Declined;
import io.landfall.api.Failure;
import io.landfall.api.Fate;
import io.landfall.api.Finish;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Put;
import io.landfall.api.Reason;
import io.landfall.api.Run;
import io.landfall.api.Transaction;
import io.landfall.transact.Room.Progress;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// One [Finish], from its checks to its answer: submits what the run wrote, and decides what a loss, a refusal
/// or the function's own verdict means for the call.
public final class FinishedRun {
    private static final Pattern NAME = Pattern.compile("[^~]++(?:~repair)*+");
    private static final Set<Reason> FAILED_ADDS =
            EnumSet.of(Reason.OUT_OF_BOUNDS, Reason.NOT_AN_INTEGER, Reason.OVERFLOW);

    private static final Set<Reason> LOST_TO_RIVALS = EnumSet.of(Reason.STALE, Reason.BUSY);

    /// What the function drafted is refused, perhaps only because its reads never held together.
    private static final Set<Status.Code> REFUSED_CONTENT =
            EnumSet.of(Status.Code.INVALID_ARGUMENT, Status.Code.NOT_FOUND, Status.Code.PERMISSION_DENIED);

    /// Without what its puts write. A call that waits in the room has only this.
    private final Finish finish;
    /// The whole transaction, until the first step takes it.
    private Transaction draft;

    private final CallState state;
    private final Steps steps;
    private final NameWalk walk;
    private final Reruns reruns;
    private final ReadSet reads;
    private final ReadCheck check;
    private final RoomVisit visit;
    private final boolean wasTurnedAway;
    private final boolean mayHaveBeenSubmitted;

    /// For a cluster without a waiting room.
    public FinishedRun(
            Finish finish,
            Cluster cluster,
            Clocks clocks,
            long startNanos,
            long deadlineMillis,
            Consumer<Answer> client) {
        this(finish, cluster, Room.NONE, clocks, startNanos, deadlineMillis, client);
    }

    /// Throws a [BadRun]. Otherwise call [#start] or [#onSubmitted], once.
    ///
    /// @param startNanos when the request arrived, from which its deadline counts
    /// @param client is given the one answer, without a tag
    public FinishedRun(
            Finish given,
            Cluster cluster,
            Room room,
            Clocks clocks,
            long startNanos,
            long deadlineMillis,
            Consumer<Answer> client) {
        finish = withoutValues(given);
        draft = given.getTransaction();
        state = checkedState(finish);
        // A build without the room marks any read that had to wait, and submits that run.
        wasTurnedAway = room.mayExist() && wasTurnedAway(finish, state);
        mayHaveBeenSubmitted = wasTurnedAway
                && room.isNew(Integer.toUnsignedLong(finish.getRun().getLeftMillis()));
        steps = new Steps(cluster, clocks, startNanos, deadlineMillis, answer -> answer(answer, client));
        state.sinceMicros = state.sinceMicros(finish.getRun(), clocks.nowMicros() - steps.spentNanos() / 1_000);
        walk = new NameWalk(steps, state, finish);
        reads = new ReadSet(finish);
        reads.readIn.addAll(state.turnsIn);
        visit = new RoomVisit(room, steps, state, reads, finish);
        reruns = new Reruns(steps, state, walk, visit, finish);
        check = new ReadCheck(steps, state, walk, reruns, reads, finish);
    }

    private static Finish withoutValues(Finish given) {
        if (!given.hasTransaction()) {
            return given;
        }
        Transaction.Builder keys = given.getTransaction().toBuilder().clearParts();
        for (Part part : given.getTransaction().getPartsList()) {
            Part.Builder bare = part.toBuilder().clearActions().clearReplaced();
            for (Action action : part.getActionsList()) {
                bare.addActions(
                        action.hasPut()
                                ? Action.newBuilder()
                                        .setPut(Put.newBuilder()
                                                .setKey(action.getPut().getKey()))
                                        .build()
                                : action);
            }
            keys.addParts(bare);
        }
        return given.toBuilder().setTransaction(keys).build();
    }

    private Transaction takeDraft() {
        Transaction taken = draft;
        draft = Transaction.getDefaultInstance();
        return taken;
    }

    private void answer(Answer answer, Consumer<Answer> client) {
        visit.tell(answer.getOutcome().getOutcome() == Outcome.Kind.COMMITTED ? Progress.COMMITTED : Progress.LEFT);
        client.accept(answer);
    }

    /// The fields that complete the run's transaction, if its first step is to submit that. A node may then make
    /// that step by itself, and needs nothing else from here if it commits. Throws a [BadRun].
    ///
    /// @param finish its transaction may be left out
    public static @Nullable Transaction headerOf(Finish finish, long nowMicros) {
        CallState state = checkedState(finish);
        return submitsFirst(finish) && state.leaseMillis == 0 && !wasTurnedAway(finish, state)
                ? header(finish, state, state.sinceMicros(finish.getRun(), nowMicros))
                : null;
    }

    /// Such a run would most likely lose, so it only shows which keys to wait for. This goes by the finish alone,
    /// so that no copy of it is submitted while another is refused in the room.
    private static boolean wasTurnedAway(Finish finish, CallState state) {
        return finish.getContended()
                && finish.getRun().getTurns() != Run.Turns.NEVER
                && !new TurnPolicy(finish.getRun(), state).waits();
    }

    /// A repair's plan must not be judged by the loss of an earlier one, so it begins by looking for a free ID.
    private static boolean submitsFirst(Finish finish) {
        return finish.getEnding() == Finish.Ending.RETURNED
                && (finish.getRun().getName().indexOf('~') < 0
                        || !finish.getRun().getState().isEmpty());
    }

    private static Transaction header(Finish finish, CallState state, long sinceMicros) {
        return Transaction.newBuilder()
                .setId(state.id(finish.getRun().getName()))
                .setCallId(finish.getCallId())
                .setFingerprint(finish.getFingerprint())
                .setSinceMicros(sinceMicros)
                .setDatedByPing(true)
                .build();
    }

    private static CallState checkedState(Finish finish) {
        String name = finish.getRun().getName();
        if (name.isEmpty() || (name.indexOf('~') >= 0 && !NAME.matcher(name).matches())) {
            throw new BadRun("a name must not be empty or contain '~', which numbers its attempts");
        }
        if (finish.getCallId() == 0) {
            throw new BadRun("give a call_id: a random number other than 0, the same for all the runs of this call");
        }
        Transaction given = finish.getTransaction();
        if (!given.getId().isEmpty()
                || given.getCallId() != 0
                || !given.getFingerprint().isEmpty()
                || given.getSinceMicros() != 0) {
            throw new BadRun("the node fills in the transaction's id, call_id, fingerprint and age; leave them out");
        }
        if (finish.getRun().getOnlyChecks()) {
            throw new BadRun("only_checks is for a read; leave it out");
        }
        CallState state = CallState.of(finish.getRun());
        var _ = new TurnPolicy(finish.getRun(), state);
        return state;
    }

    /// @param begun as in the client's [Call]
    public void start(boolean begun) {
        Transaction drafted = takeDraft();
        switch (finish.getEnding()) {
            case RETURNED -> {
                if (!submitsFirst(finish)) {
                    check.releaseTurns();
                    walk.skipLostRepairs(reruns::atOnce);
                } else if (mayHaveBeenSubmitted) {
                    check.releaseTurns();
                    walk.shutOut(reruns::afterTurnedAway);
                } else if (wasTurnedAway) {
                    check.releaseTurns();
                    reruns.afterTurnedAway();
                } else if (!walk.isRepair() && visit.wouldJumpALine()) {
                    submitInItsTurn(drafted);
                } else {
                    submit(drafted, begun);
                }
            }
            case NOT_RUN -> {
                if (walk.isRepair()) {
                    walk.skipLostRepairs(reruns::atOnce);
                } else {
                    reruns.atOnce();
                }
            }
            case GAVE_UP -> declineIfReadsHeld(finish.getWhy(), List.of());
            case THREW -> failIfReadsHeld(NameWalk.OWN_ERROR);
            case FAILED -> {
                check.releaseTurns();
                walk.failUnlessDecided(NameWalk.OWN_ERROR);
            }
            case OUT_OF_TIME -> {
                check.releaseTurns();
                state.locked = finish.hasLocked() ? finish.getLocked() : state.locked;
                String why = Texts.shortened(finish.getWhy().getNote());
                walk.runOutOfTime(
                        why.isEmpty() ? "Rivals or faults kept it from committing before the deadline." : why);
            }
            case MISREAD -> check.runOnConfirmedReads();
            case ABANDONED, UNRECOGNIZED -> {
                check.releaseTurns();
                steps.answer(to -> to.setRethrow(true));
            }
        }
    }

    /// A node that has not heard of the line may submit another copy of this finish. So the function must not run
    /// again as this attempt, or its caller would take the wrong run for the one that landed.
    private void submitInItsTurn(Transaction drafted) {
        check.releaseTurns();
        steps.afterReleases(() -> visit.enterToSubmit(() -> submit(drafted, true), saturated -> {
            walk.mayDecline(); // That copy's submit would be as bad as a late decline.
            reruns.refuse(saturated);
        }));
    }

    private void submit(Transaction drafted, boolean begun) {
        check.releaseTurnsOutside(finish.getTransaction());
        visit.tell(Progress.SUBMITTED);
        Transaction whole = drafted.toBuilder()
                .mergeFrom(header(finish, state, state.sinceMicros))
                .build();
        steps.keepsOnly(finish, whole.getSerializedSize());
        steps.askWithin(
                Long.MAX_VALUE, Call.newBuilder().setSubmit(whole).setBegun(begun || hasBegun()), this::onSubmitted);
    }

    /// Over HTTP a caller cannot say so.
    private boolean hasBegun() {
        return reads.dependsOnAnything() || !finish.getRun().getState().isEmpty();
    }

    /// Goes on from the answer to the submit that [#headerOf] described.
    public void onSubmitted(Answer answer) {
        var _ = takeDraft();
        steps.keepAdviceOf(answer);
        Failure refusal = answer.getFailure();
        if (answer.hasOutcome()) {
            onOutcome(answer.getOutcome());
        } else if (Steps.isPassing(refusal)) {
            steps.passOn(answer);
        } else if (REFUSED_CONTENT.contains(codeOf(refusal))) {
            failIfReadsHeld(refusal);
        } else {
            check.releaseTurns();
            if (refusal.hasFirst()) {
                walk.onTaken(refusal.getFirst(), reruns::atOnce);
            } else {
                walk.onRefused(refusal);
            }
        }
    }

    private void onOutcome(Outcome outcome) {
        if (outcome.getReplay()) {
            check.releaseTurns(); // No part was sent that would end them.
        }
        if (outcome.getOutcome() != Outcome.Kind.LOST) {
            steps.answer(outcome);
            return;
        }
        state.locked = outcome.hasLocked() ? outcome.getLocked() : null;
        // A failed add is never final after a read of a staged value, and a hot key would show one every time.
        // Nor may staged values be followed for ever: their writers may be giving way to this call's own turns.
        if (reads.hasProvisionalValue()
                && (state.losses > 0
                        || outcome.getPartsList().stream().anyMatch(part -> FAILED_ADDS.contains(part.getReason())))) {
            state.tornRuns++;
        }
        if (insertThatWouldFailAgain(outcome) instanceof PartOutcome insert) {
            state.number++;
            walk.mayDecline();
            onInsertRefused(insert, outcome.getPartsList());
        } else if (expectationWouldFailAgain(outcome)) {
            walk.onKnown(outcome, () -> steps.answer(outcome));
        } else {
            walk.onKnown(outcome, outcome.getReplay() ? reruns::atOnce : () -> retryUnlessSaturated(outcome));
        }
    }

    /// Revisions never come back, so a function that expects a stale one twice does not take it from a read.
    private boolean expectationWouldFailAgain(Outcome loss) {
        return reads.expectedBehind(loss)
                .filter(missed -> !missed.isAbsence() && !state.failsFirstTime(missed.missedAt(0)))
                .isPresent();
    }

    /// A retry keeps its age. So if calls stayed until their deadlines, the key's line would stay as long as
    /// those.
    private void retryUnlessSaturated(Outcome loss) {
        Optional<PartOutcome> saturated =
                loss.getPartsList().stream().filter(PartOutcome::getSaturated).findFirst();
        if (saturated.isEmpty() || reruns.ageMillis() < TurnPolicy.patienceOfCallMillis(finish.getRun())) {
            reruns.afterLoss(LOST_TO_RIVALS.contains(loss.getReason()));
        } else {
            reruns.refuse(saturated.get().getCollection(), saturated.get().getKey(), 0);
        }
    }

    /// The part, if a new attempt would only insert the same existing key. A function that read anything gets a
    /// second chance, because it may have made the key from a stale read, such as of the next free number. An
    /// earlier call's loss only explains a decline that stands, since the key may be gone by now.
    private @Nullable PartOutcome insertThatWouldFailAgain(Outcome loss) {
        if ((loss.getReplay() && loss.getFate().getState() != Fate.State.DECLINED) || NameWalk.isLostForGood(loss)) {
            return null;
        }
        return loss.getPartsList().stream()
                .filter(part ->
                        part.getReason() == Reason.EXISTS && !reads.hasRead(part.getCollection(), part.getKey()))
                .findFirst()
                .filter(insert -> !reads.dependsOnAnything()
                        || !state.failsFirstTime(
                                Texts.digest("insert", insert.toByteArray()).getLong()))
                .orElse(null);
    }

    /// The key's existence counts as one more read, which must have held together with the function's own.
    private void onInsertRefused(PartOutcome insert, List<PartOutcome> refused) {
        Declined why = Declined.newBuilder()
                .setCause(Reason.EXISTS)
                .setNote(insert.getKey() + " in " + insert.getCollection() + " exists.")
                .build();
        if (!reads.dependsOnAnything()) {
            walk.decline(completed(why), refused, reruns::atOnce);
            return;
        }
        check.readKey(insert.getCollection(), insert.getKey(), revision -> {
            if (revision == 0) {
                reruns.atOnce();
            } else {
                reads.add(new Dependency(insert.getCollection(), insert.getKey(), revision));
                declineIfReadsHeld(why, refused);
            }
        });
    }

    /// A check that no run can pass is no read, and an error decides nothing, so the error need not wait for it.
    private void failIfReadsHeld(Failure failure) {
        check.ifReadsHeld(givingUp(() -> walk.failUnlessDecided(failure)), hopeless -> {
            reads.leaveOut(hopeless);
            failIfReadsHeld(failure);
        });
    }

    /// A check that no run can pass may stand for an old copy of the data, so the name is not declined on it.
    private void declineIfReadsHeld(Declined given, List<PartOutcome> refused) {
        Declined why = completed(given);
        walk.mayDecline();
        check.ifReadsHeld(givingUp(() -> walk.decline(why, refused, reruns::atOnce)), hopeless -> {
            check.releaseTurns();
            walk.loseAsStale("The name was not declined (" + why.getNote() + "), because the function keeps expecting "
                    + (hopeless.key().isEmpty() ? "" : hopeless.key() + " in ") + hopeless.collection()
                    + " at revision " + hopeless.revision() + ", which it is not at. Read it again.");
        });
    }

    private Runnable givingUp(Runnable verdict) {
        return () -> {
            visit.tell(Progress.GAVE_UP);
            verdict.run();
        };
    }

    private Declined completed(Declined why) {
        return why.toBuilder()
                .setNote(Texts.shortened(why.getNote()))
                .addAllCollections(why.getCollectionsCount() == 0 ? reads.touched : List.of())
                .build();
    }
}
