package io.landfall.core;

import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.ProvisionalRevisions;
import io.landfall.core.model.Reason;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/// One call on the hot key of each of some collections. It reads, retries and gives up as the clients do.
final class HotKeyCaller {
    static final int DEADLINE_MILLIS = 30_000;

    private static final int PATIENCE_MILLIS = 2_000;
    private static final Bytes HOT = Bytes.of("hot");

    enum Use {
        PUT,
        ADD,
        READ_AND_PUT,
        CHECK
    }

    enum Style {
        /// One attempt.
        SUBMIT,
        TRANSACT,
        /// It retries by hand and gives no age, so each of its requests is dated when it is sent.
        UNDATED
    }

    enum End {
        OPEN,
        COMMITTED,
        SATURATED,
        LOST,
        TIMED_OUT
    }

    /// @param workMillis between its last read and its submit
    record Kind(Style style, Use use, List<Integer> collections, int workMillis) {}

    final Kind kind;
    final long beganMillis;
    End end = End.OPEN;
    long endedMillis;

    private final Leaders leaders;
    private final List<Bytes> keys;
    private final Bytes name;
    private final long sinceMicros;
    private int attempt = 1;
    private boolean tentative = true;

    HotKeyCaller(Leaders leaders, Kind kind, int number) {
        this(leaders, kind, number, Collections.nCopies(kind.collections.size(), HOT));
    }

    /// @param keys one for each of the kind's collections
    HotKeyCaller(Leaders leaders, Kind kind, int number, List<Bytes> keys) {
        this.keys = keys;
        this.leaders = leaders;
        this.kind = kind;
        name = Bytes.of("b" + number);
        beganMillis = leaders.millis();
        sinceMicros = leaders.wallMicros();
    }

    long tookMillis() {
        return endedMillis - beganMillis;
    }

    void run() {
        if (leftMillis() <= 0) {
            finish(End.TIMED_OUT);
        } else {
            readNext(new ArrayList<>());
        }
    }

    private void readNext(List<Long> revisions) {
        if (revisions.size() == kind.collections.size()) {
            leaders.after(kind.workMillis, () -> submit(revisions));
            return;
        }
        if (kind.use == Use.PUT || kind.use == Use.ADD) {
            revisions.add(Part.UNCHECKED);
            readNext(revisions);
            return;
        }
        var read = new ToCollection.Read(List.of(keys.get(revisions.size())), tentative);
        boolean checks = kind.use == Use.CHECK;
        int patienceMillis = (int) Math.clamp(leftMillis() / 2, 0, PATIENCE_MILLIS);
        var turn = new ToCollection.TakeTurn(read, name, since(), false, patienceMillis, checks);
        leaders.call(kind.collections.get(revisions.size()), checks && attempt == 1 ? read : turn, answer -> {
            if (answer instanceof ToGateway.KeyStates found) {
                revisions.add(found.states().getFirst().revision());
                readNext(revisions);
                return;
            }
            var release = new ToCollection.EndTurn(new ToCollection.Read(List.of()), name);
            kind.collections.subList(0, revisions.size()).forEach(held -> leaders.call(held, release, _ -> {}));
            finish(End.SATURATED);
        });
    }

    private void submit(List<Long> revisions) {
        Action action = switch (kind.use) {
            case PUT, READ_AND_PUT -> new Action.Put(new Value.Int(1));
            case ADD -> new Action.Add(1, 0, Long.MAX_VALUE);
            case CHECK -> Action.none();
        };
        List<byte[]> bodies = new ArrayList<>();
        for (long revision : revisions) {
            Encoder body = new Encoder();
            new Part(Part.UNCHECKED, List.of(new Part.Touch(keys.get(bodies.size()), revision, action))).write(body);
            bodies.add(body.toArray());
        }
        TransactionHeader header = new TransactionHeader(new TransactionId(name, attempt), 1, since(), 10_000);
        boolean retried = kind.style != Style.SUBMIT;
        var submit = new ToLedger.Submit(header, kind.collections, bodies, 5_000, 60_000, CallOrigin.NONE, retried);
        leaders.call(
                Leaders.LEDGER, submit, answer -> onOutcome(((ToGateway.OutcomeReply) answer).outcome(), revisions));
    }

    private void onOutcome(TransactionOutcome outcome, List<Long> revisions) {
        if (outcome.landed()) {
            finish(End.COMMITTED);
        } else if (isSaturated(outcome)
                && (kind.style == Style.SUBMIT || leaders.millis() - beganMillis >= PATIENCE_MILLIS)) {
            finish(End.SATURATED);
        } else if (kind.style == Style.SUBMIT) {
            finish(End.LOST);
        } else {
            tentative &= attempt == 1
                    || revisions.stream()
                            .noneMatch(seen -> seen != Part.UNCHECKED && ProvisionalRevisions.isProvisional(seen));
            leaders.after(attempt == 1 ? 0 : leaders.random.nextDouble(1 << Math.min(2 * attempt, 10)), this::run);
            attempt++;
        }
    }

    private static boolean isSaturated(TransactionOutcome loss) {
        return loss.parts().stream()
                .anyMatch(part ->
                        part.partState() instanceof PartState.Refused refused && refused.reason() == Reason.SATURATED);
    }

    private long since() {
        return kind.style == Style.TRANSACT ? sinceMicros : leaders.wallMicros();
    }

    private long leftMillis() {
        return beganMillis + DEADLINE_MILLIS - leaders.millis();
    }

    private void finish(End how) {
        end = how;
        endedMillis = leaders.millis();
    }
}
