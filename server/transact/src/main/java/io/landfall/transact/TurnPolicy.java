package io.landfall.transact;

import io.landfall.api.ReadRequest;
import io.landfall.api.Run;
import io.landfall.api.Turn;

/// How a run reads: whether tentatively, and with what turn.
public final class TurnPolicy {
    private static final long DEFAULT_PATIENCE_MILLIS = 2_000;

    /// So many may have a key or wait for it ahead of a run's first read. That holds nothing meanwhile, and such a
    /// short wait costs less than running twice.
    private static final int MOST_RIVALS_OF_FIRST_READ = 1;

    /// A function whose keys differ from run to run must get through too.
    private static final int MOST_STRAYS = 2;

    /// Whether others wait in the room for the keys of a read.
    public enum Line {
        UNKNOWN,
        NONE,
        SOME
    }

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
        boolean isRetry = state.number > 1 || state.tornRuns > 0 || state.visits > 0;
        return switch (run.getTurns()) {
            case ALWAYS -> isRetry || !run.getOnlyChecks();
            case ON_RETRY -> isRetry;
            case NEVER, UNRECOGNIZED -> false;
        };
    }

    /// Whether its turn is one that knows of no waiting room.
    public boolean queuesAtKeys() {
        return state.queuesAtKeys;
    }

    /// Whether it waits for its keys, however many want them.
    public boolean waits() {
        return state.queuesAtKeys
                || state.line != Line.UNKNOWN
                || (state.leaseMillis > 0 && state.strays >= MOST_STRAYS);
    }

    /// Whether it goes to the room if others wait there for a key that it reads.
    public boolean heedsLines() {
        return run.getTurns() != Run.Turns.NEVER && state.leaseMillis == 0 && !waits();
    }

    /// Unless it waits, it is turned away from a key that more have or wait for.
    public int mostRivals() {
        return run.getEarlierReads() == 0 && state.leaseMillis == 0 ? MOST_RIVALS_OF_FIRST_READ : 0;
    }

    /// 0 unless it has a pass.
    public int leaseMillis() {
        return state.leaseMillis;
    }

    public Line line() {
        return state.line;
    }

    public long sinceMicros(long nowMicros) {
        return state.sinceMicros(run, nowMicros);
    }

    public int patienceMillis() {
        return (int) Math.min(patienceOfCallMillis(run), leftMillis(run) / 2);
    }

    /// What a caller is told of a saturated key's line, wherever that is.
    public static String adviceOnLine(boolean isWholeCollection, long millis) {
        return "its line is " + millis + " ms long; "
                + (isWholeCollection
                        ? "check single keys instead of the whole collection"
                        : "if it is a counter, change it with `add` instead of reading it first, or else spread it over several keys");
    }

    static long patienceOfCallMillis(Run run) {
        return run.hasPatienceMillis() ? Integer.toUnsignedLong(run.getPatienceMillis()) : DEFAULT_PATIENCE_MILLIS;
    }

    static long leftMillis(Run run) {
        return Integer.toUnsignedLong(run.hasLeftMillis() ? run.getLeftMillis() : -1);
    }
}
