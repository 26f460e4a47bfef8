package io.landfall.transact;

import io.landfall.api.ReadRequest;
import io.landfall.api.Run;
import io.landfall.api.Turn;

/// How a run reads: whether tentatively, and with what turn.
public final class TurnPolicy {
    private static final long DEFAULT_PATIENCE_MILLIS = 2_000;

    private final Run run;
    private final CallState state;

    /// Throws a [BadRun].
    public TurnPolicy(Run run) {
        this(run, CallState.of(run));
    }

    TurnPolicy(Run run, CallState state) {
        if (run.getTurns() == Run.Turns.UNRECOGNIZED) {
            throw new BadRun("this node does not know that value of Run.turns; upgrade the cluster, or leave it out");
        }
        this.run = run;
        this.state = state;
    }

    /// The plain read that a function's read stands for. Throws a [BadRun].
    public static ReadRequest plain(ReadRequest read, long nowMicros) {
        TurnPolicy policy = new TurnPolicy(read.getRun());
        ReadRequest.Builder plain = read.toBuilder().clearRun().setTentative(policy.isTentative());
        if (policy.takesTurn()) {
            plain.setTurn(Turn.newBuilder()
                    .setName(read.getRun().getName())
                    .setSinceMicros(policy.sinceMicros(nowMicros))
                    .setDatedByPing(true)
                    .setWhole(read.getRun().getWhole())
                    .setShared(read.getRun().getOnlyChecks())
                    .setPatienceMillis(policy.patienceMillis()));
        }
        return plain.build();
    }

    /// No check of a whole collection passes at a tentative revision.
    public boolean isTentative() {
        return state.tornRuns == 0 && !run.getWhole();
    }

    /// Mere checks share their keys, so they queue only after a loss, and together.
    public boolean takesTurn() {
        boolean isRetry = state.number > 1 || state.tornRuns > 0;
        return switch (run.getTurns()) {
            case ALWAYS -> isRetry || !run.getOnlyChecks();
            case ON_RETRY -> isRetry;
            case NEVER, UNRECOGNIZED -> false;
        };
    }

    public long sinceMicros(long nowMicros) {
        return state.sinceMicros(run, nowMicros);
    }

    public int patienceMillis() {
        return (int) Math.min(patienceOfCallMillis(run), leftMillis(run) / 2);
    }

    static long patienceOfCallMillis(Run run) {
        return run.hasPatienceMillis() ? Integer.toUnsignedLong(run.getPatienceMillis()) : DEFAULT_PATIENCE_MILLIS;
    }

    static long leftMillis(Run run) {
        return Integer.toUnsignedLong(run.hasLeftMillis() ? run.getLeftMillis() : -1);
    }
}
