package io.landfall.transact;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.api.Again;
import io.landfall.api.Finish;
import io.landfall.api.Run;

/// The answers that have a function run again, and their pauses.
final class Reruns {
    /// Pauses are spread evenly, and shorter than a power of two of milliseconds: at most 1,024 and 32.
    private static final int LONGEST_BACK_OFF_BITS = 10;

    private static final int LONGEST_RERUN_PAUSE_BITS = 5;

    private final Steps steps;
    private final CallState state;
    private final Run run;
    private final int callId;

    Reruns(Steps steps, CallState state, Finish finish) {
        this.steps = steps;
        this.state = state;
        run = finish.getRun();
        callId = finish.getCallId();
    }

    void atOnce() {
        after(0);
    }

    /// One loss is bad luck. More mean that its keys are asked for more than they can serve, and each attempt
    /// then holds some of them for nothing. So it stays away for longer each time, and keeps its age, which puts
    /// it first.
    void afterLoss() {
        if (++state.losses == 1) {
            atOnce();
        } else {
            within(1L << Math.min(2 * state.losses, LONGEST_BACK_OFF_BITS));
        }
    }

    /// From now on its reads are confirmed, and take turns.
    void onConfirmedReads() {
        within(1L << Math.min(state.tornRuns++, LONGEST_RERUN_PAUSE_BITS));
    }

    private void within(long millis) {
        long leftMillis = TurnPolicy.leftMillis(run) - steps.spentMillis();
        long mostMicros = Math.min(MILLISECONDS.toMicros(millis), MILLISECONDS.toMicros(leftMillis) / 2);
        long random = Texts.digest(run.getName() + " " + callId + " " + state.losses + " " + state.tornRuns)
                .getLong();
        after(Math.floorMod(random, Math.max(1, mostMicros)));
    }

    private void after(long pauseMicros) {
        steps.answer(to -> to.setAgain(Again.newBuilder()
                .setState(state.encode(run.getName()))
                .setPauseMicros((int) pauseMicros)
                .setAttempt(state.number)));
    }
}
