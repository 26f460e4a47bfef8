package io.landfall.transact;

import static io.landfall.transact.NameWalk.begun;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Finish;
import io.landfall.api.Outcome;
import io.landfall.api.ReadRequest;
import io.landfall.api.Run;
import io.landfall.api.Transaction;
import io.landfall.api.Turn;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/// Confirms the reads of a function that gave up or threw, and ends its turns.
///
/// Nothing has checked those reads. They may be tentative, and separate reads are no snapshot. So its verdict is
/// passed on only if they held together, and otherwise it runs again, under the same ID.
final class ReadCheck {
    /// As many as a transaction has parts. Any further turns run out by themselves.
    private static final int MOST_RELEASES = 64;

    /// Fewer than a call's state remembers, so that the same ones are not news for ever.
    private static final int MOST_CONTRADICTIONS = 16;

    private final Steps steps;
    private final CallState state;
    private final NameWalk walk;
    private final Reruns reruns;
    private final ReadSet reads;
    private final Run run;
    private final int callId;
    private final boolean wasTentative;
    private boolean mayHoldTurns;

    ReadCheck(Steps steps, CallState state, NameWalk walk, Reruns reruns, ReadSet reads, Finish finish) {
        this.steps = steps;
        this.state = state;
        this.walk = walk;
        this.reruns = reruns;
        this.reads = reads;
        run = finish.getRun();
        callId = finish.getCallId();
        TurnPolicy policy = new TurnPolicy(run, state);
        wasTentative = !finish.getConfirmed() && policy.isTentative();
        mayHoldTurns = policy.takesTurn();
    }

    /// One key is confirmed by reading it. Several, or a whole collection, need a transaction that checks them
    /// all, during which the turns are kept, so that rivals leave the keys alone.
    ///
    /// @param onHopeless takes a check by hand that has failed in an earlier run too, and so would in every
    /// later one
    void ifReadsHeld(Runnable verdict, Consumer<Dependency> onHopeless) {
        if (reads.hasProvisionalValue()) {
            runOnConfirmedReads();
        } else if (reads.isMoreThanOneRead()) {
            checkTogether(Texts.isTimed(run.getName()), verdict, onHopeless);
        } else if (wasTentative && reads.dependsOnAnything()) {
            releaseTurns();
            Dependency only = reads.reads().findFirst().orElseThrow();
            readKey(only.collection(), only.key(), revision -> {
                if (revision == only.revision()) {
                    onReadsHeld(verdict);
                } else {
                    runOnConfirmedReads();
                }
            });
        } else {
            onReadsHeld(verdict);
        }
    }

    /// The ID is a digest of the call and the checks. So a resend, or a run that read the same, joins a check
    /// that is slow, and does not start another. Each check that is lost counts as a torn run, which gives the
    /// next a new ID.
    private void checkTogether(boolean isTimed, Runnable verdict, Consumer<Dependency> onHopeless) {
        Transaction.Builder check = Transaction.newBuilder().addAllParts(reads.asChecks());
        String call = run.getName() + " " + callId + " " + state.number + " " + state.tornRuns;
        long random = Texts.digest(call, check.build().toByteArray()).getLong();
        check.setId(isTimed ? Texts.idBeside(run.getName(), random) : Texts.idUnder(run.getName(), random))
                .setSinceMicros(state.sinceMicros)
                .setDatedByPing(true);
        steps.askWithin(TurnPolicy.leftMillis(run), begun().setSubmit(check), checked -> {
            Outcome outcome = checked.getOutcome();
            if (isTimed && Steps.codeOf(checked.getFailure()) == Status.Code.PERMISSION_DENIED) {
                // The token may be limited to IDs that start with the whole name.
                checkTogether(false, verdict, onHopeless);
            } else if (checked.hasFailure()) {
                onFailed(checked, reruns::atOnce);
            } else if (outcome.getOutcome() == Outcome.Kind.COMMITTED) {
                onReadsHeld(verdict);
            } else if (outcome.getOutcome() == Outcome.Kind.PENDING) {
                // Only the client knows how much time is left by now.
                state.locked = outcome.hasLocked() ? outcome.getLocked() : state.locked;
                reruns.atOnce();
            } else {
                reads.unreadExpectedBehind(outcome)
                        .ifPresentOrElse(missed -> onMissed(missed, onHopeless), this::runOnConfirmedReads);
            }
        });
    }

    /// A check by hand that disagrees with them may only come from an earlier plain read, which a new run will
    /// show.
    private void onReadsHeld(Runnable verdict) {
        boolean isNews = false;
        for (long miss : reads.contradictions().limit(MOST_CONTRADICTIONS).toList()) {
            isNews |= state.failsFirstTime(miss);
        }
        if (isNews) {
            runOnConfirmedReads();
        } else {
            releaseTurns();
            verdict.run();
        }
    }

    private void onMissed(Dependency check, Consumer<Dependency> onHopeless) {
        LongConsumer judge = actualRevision -> {
            if ((check.isAbsence() && actualRevision == 0) || state.failsFirstTime(check.missedAt(actualRevision))) {
                runOnConfirmedReads();
            } else {
                onHopeless.accept(check);
            }
        };
        if (check.isAbsence()) {
            readKey(check.collection(), check.key(), judge);
        } else {
            judge.accept(0);
        }
    }

    /// Gives the key's revision, up to date.
    void readKey(String collection, String key, LongConsumer next) {
        var read = ReadRequest.newBuilder().setCollection(collection).addKeys(key);
        steps.askWithin(TurnPolicy.leftMillis(run), begun().setRead(read), found -> {
            if (found.hasFailure()) {
                onFailed(found, this::runOnConfirmedReads);
            } else {
                next.accept(found.getRead().getEntries(0).getRevision());
            }
        });
    }

    /// Silence goes back as another run, and not as a resend. The client then notices when its time is out, and
    /// the call can still end in a certain loss.
    private void onFailed(Answer failed, Runnable rerun) {
        if (Steps.codeOf(failed.getFailure()) == Status.Code.UNAVAILABLE) {
            state.locked = failed.getFailure().hasLocked() ? failed.getFailure().getLocked() : state.locked;
            rerun.run();
        } else if (Steps.isPassing(failed.getFailure())) {
            steps.passOn(failed);
        } else {
            releaseTurns();
            walk.failUnlessDecided(failed.getFailure());
        }
    }

    /// A call that goes to the waiting room must hold nothing there. Any other keeps its turns for its next run.
    void runOnConfirmedReads() {
        reruns.onConfirmedReads(this::releaseTurns);
    }

    /// For a run that sends no part which would end them.
    void releaseTurns() {
        if (mayHoldTurns) {
            mayHoldTurns = false;
            release(reads.readIn.stream());
        }
    }

    /// Turns were taken for the keys of the last run, which this one may not have used.
    void releaseTurnsOutside(Transaction submitted) {
        release(state.turnsIn.stream()
                .filter(collection -> submitted.getPartsList().stream()
                        .noneMatch(part -> part.getCollection().equals(collection))));
    }

    private void release(Stream<String> collections) {
        Turn turn = Turn.newBuilder().setName(run.getName()).setRelease(true).build();
        collections
                .limit(MOST_RELEASES)
                .forEach(collection -> steps.release(begun().setRead(ReadRequest.newBuilder()
                        .setCollection(collection)
                        .setTentative(true)
                        .setTurn(turn))));
    }
}
