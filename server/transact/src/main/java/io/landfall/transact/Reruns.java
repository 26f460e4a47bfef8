package io.landfall.transact;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Status;
import io.landfall.api.Again;
import io.landfall.api.Finish;
import io.landfall.api.FreshRead;
import io.landfall.api.Run;
import io.landfall.api.SaturatedKey;
import java.util.List;

/// The answers that have a function run again, and what it waits for first: its keys, in the [Room], or else a
/// pause.
final class Reruns {
    /// Pauses are spread evenly, and shorter than a power of two of milliseconds: at most 1,024 and 32.
    private static final int LONGEST_BACK_OFF_BITS = 10;

    private static final int LONGEST_RERUN_PAUSE_BITS = 5;

    /// A call that needs more has met something that the room does not see. It then queues at its keys, where its
    /// age counts in full.
    private static final int MOST_VISITS = 6;

    private static final int MOST_FAILURES = 3;
    private static final int OLDEST_FAILURE_MILLIS = 5_000;

    private static final int LONGEST_RETRY_AFTER_MILLIS = 15_000;

    private final Steps steps;
    private final CallState state;
    private final NameWalk walk;
    private final RoomVisit visit;
    private final Run run;
    private final int callId;

    Reruns(Steps steps, CallState state, NameWalk walk, RoomVisit visit, Finish finish) {
        this.steps = steps;
        this.state = state;
        this.walk = walk;
        this.visit = visit;
        run = finish.getRun();
        callId = finish.getCallId();
    }

    void atOnce() {
        after(0);
    }

    void afterTurnedAway() {
        state.strays += visit.hadPass() ? 1 : 0;
        afterVisit();
    }

    /// One loss is bad luck. If the room cannot help with more, the call stays away for longer each time, and keeps
    /// its age, which puts it first.
    void afterLoss(boolean toRivals) {
        state.losses++;
        if (toRivals && roomMayHelp()) {
            afterVisit();
        } else if (state.losses == 1) {
            atOnce();
        } else {
            within(1L << Math.min(2 * state.losses, LONGEST_BACK_OFF_BITS));
        }
    }

    /// From now on its reads are confirmed, and take turns.
    ///
    /// @param releaseTurns runs if the call is to wait in the room
    void onConfirmedReads(Runnable releaseTurns) {
        int bits = Math.min(state.tornRuns++, LONGEST_RERUN_PAUSE_BITS);
        if (roomMayHelp()) {
            releaseTurns.run();
            afterVisit();
        } else {
            within(1L << bits);
        }
    }

    private boolean roomMayHelp() {
        state.queuesAtKeys |= visit.hadPass()
                && (Math.max(state.losses, state.tornRuns) > MOST_FAILURES || ageMillis() > OLDEST_FAILURE_MILLIS);
        return !state.queuesAtKeys && visit.isPossible();
    }

    private void afterVisit() {
        if (state.visits >= MOST_VISITS) {
            state.queuesAtKeys = true;
            atOnce();
            return;
        }
        visit.tell(Room.Progress.LEFT);
        steps.afterReleases(() -> visit.enter(reads -> answer(0, reads), this::refuse));
    }

    void refuse(Room.Verdict.Saturated line) {
        refuse(line.key().collection(), line.key().key(), line.lineMillis());
    }

    /// Ends the call because of a saturated key.
    ///
    /// @param key empty for the whole collection
    /// @param lineMillis 0 if it is not known
    void refuse(String collection, String key, long lineMillis) {
        String why = (key.isEmpty() ? "collection '" : "key '" + key + "' of '") + collection + "' is saturated: "
                + (lineMillis == 0
                        ? "more transactions write it than it can serve in time"
                        : TurnPolicy.adviceOnLine(key.isEmpty(), lineMillis));
        walk.failUnlessDecided(Steps.failure(Status.Code.RESOURCE_EXHAUSTED, why).toBuilder()
                .setRetryAfterMillis((int) Math.min(lineMillis, LONGEST_RETRY_AFTER_MILLIS))
                .setSaturatedKey(
                        SaturatedKey.newBuilder().setCollection(collection).setKey(key))
                .build());
    }

    private void within(long millis) {
        long leftMillis = TurnPolicy.leftMillis(run) - steps.spentMillis();
        long mostMicros = Math.min(MILLISECONDS.toMicros(millis), MILLISECONDS.toMicros(leftMillis) / 2);
        long random = Texts.digest(run.getName() + " " + callId + " " + state.losses + " " + state.tornRuns)
                .getLong();
        after(Math.floorMod(random, Math.max(1, mostMicros)));
    }

    private void after(long pauseMicros) {
        state.leaveRoom();
        answer(pauseMicros, List.of());
    }

    private void answer(long pauseMicros, List<FreshRead> reads) {
        state.runBeginsAt(ageMillis() + pauseMicros / 1_000);
        steps.answer(to -> to.setAgain(Again.newBuilder()
                .setState(state.encode(run.getName()))
                .setPauseMicros((int) pauseMicros)
                .setAttempt(state.number)
                .addAllReads(reads)));
    }

    long ageMillis() {
        return Long.divideUnsigned(run.getElapsedMicros(), 1_000) + steps.spentMillis();
    }
}
