package io.landfall.core;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.TryTurn;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGateway.RoomAnswer.Verdict;
import io.landfall.core.message.ToLedger;
import io.landfall.core.message.ToLedger.PassUsed.Progress;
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
import io.landfall.core.model.WantedKey;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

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
        /// A `transact` that has no waiting room, and so queues at its keys.
        QUEUED,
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
    private final int number;
    private long sinceMicros;
    private int visits;
    private boolean wasTurnedAway;
    private boolean hasPass;
    private boolean queuesAtKeys;
    int attempt = 1;
    private boolean tentative = true;

    HotKeyCaller(Leaders leaders, Kind kind, int number) {
        this(leaders, kind, number, Collections.nCopies(kind.collections.size(), HOT));
    }

    /// @param keys one for each of the kind's collections
    HotKeyCaller(Leaders leaders, Kind kind, int number, List<Bytes> keys) {
        this.keys = keys;
        this.leaders = leaders;
        this.kind = kind;
        this.number = number;
        name = Bytes.of("b" + number);
        beganMillis = leaders.millis();
        sinceMicros = leaders.wallMicros();
    }

    long tookMillis() {
        return endedMillis - beganMillis;
    }

    void run() {
        wasTurnedAway = false;
        if (leftMillis() <= 0) {
            finish(End.TIMED_OUT);
        } else {
            readNext(new ArrayList<>());
        }
    }

    private boolean reads() {
        return kind.use == Use.READ_AND_PUT || kind.use == Use.CHECK;
    }

    private void readNext(List<Long> revisions) {
        int index = revisions.size();
        if (index == kind.collections.size()) {
            leaders.after(kind.workMillis, () -> onRan(revisions));
            return;
        }
        if (!reads()) {
            revisions.add(Part.UNCHECKED);
            readNext(revisions);
            return;
        }
        Message read = turnOn(index);
        if (kind.use == Use.CHECK && attempt == 1 && visits == 0) {
            read = new ToCollection.Read(List.of(keys.get(index)), tentative);
        } else if (mayWaitInRoom()) {
            read = new TryTurn(turnOn(index), index == 0 ? 1 : 0, 0, TryTurn.Line.UNKNOWN);
        }
        leaders.call(kind.collections.get(index), read, answer -> {
            if (answer instanceof ToGateway.KeyStates found) {
                wasTurnedAway |= found.contended() && mayWaitInRoom();
                revisions.add(found.states().getFirst().revision());
                readNext(revisions);
            } else {
                releaseTurns(() -> {});
                finish(End.SATURATED);
            }
        });
    }

    private boolean mayWaitInRoom() {
        return kind.style == Style.TRANSACT && !queuesAtKeys;
    }

    private ToCollection.TakeTurn turnOn(int index) {
        var read = new ToCollection.Read(List.of(keys.get(index)), tentative);
        return new ToCollection.TakeTurn(read, name, since(), false, patienceMillis(), kind.use == Use.CHECK);
    }

    private int patienceMillis() {
        return (int) Math.clamp(leftMillis() / 2, 0, PATIENCE_MILLIS);
    }

    private void releaseTurns(Runnable next) {
        var release = new ToCollection.EndTurn(new ToCollection.Read(List.of(), true), name);
        askEach(_ -> release, _ -> next.run());
    }

    private void askEach(IntFunction<Message> request, Consumer<List<Message>> next) {
        Map<Integer, Message> answers = new TreeMap<>();
        for (int i = 0; i < kind.collections.size(); i++) {
            int index = i;
            leaders.call(kind.collections.get(i), request.apply(i), answer -> {
                answers.put(index, answer);
                if (answers.size() == kind.collections.size()) {
                    next.accept(List.copyOf(answers.values()));
                }
            });
        }
    }

    private void onRan(List<Long> revisions) {
        boolean jumpsALine = kind.use != Use.READ_AND_PUT
                && mayWaitInRoom()
                && wanted().stream().anyMatch(leaders::hasLine);
        if (hasPass || !(wasTurnedAway || jumpsALine)) {
            submit(revisions);
        } else if (reads()) {
            releaseTurns(this::enterRoom);
        } else {
            enterRoom();
        }
    }

    private List<WantedKey> wanted() {
        WantedKey.Use use = switch (kind.use) {
            case PUT -> WantedKey.Use.PUT;
            case ADD -> WantedKey.Use.ADD;
            case READ_AND_PUT -> WantedKey.Use.REWRITE;
            case CHECK -> WantedKey.Use.CHECK;
        };
        return IntStream.range(0, keys.size())
                .mapToObj(
                        i -> new WantedKey(kind.collections.get(i), keys.get(i).hashCode(), use))
                .toList();
    }

    private void enterRoom() {
        if (visits >= 6) {
            queuesAtKeys = true;
            run();
            return;
        }
        int leaseMillis = Math.clamp(kind.workMillis + Math.min(kind.workMillis, 2_000L), 200, 15_000);
        var visit = new ToLedger.EnterRoom(
                number, ++visits, sinceMicros, attempt > 1, wanted(), leaseMillis, patienceMillis(), 1_500);
        leaders.call(Leaders.LEDGER, visit, message -> {
            var answer = (ToGateway.RoomAnswer) message;
            for (int i = 0; i < keys.size(); i++) {
                if (answer.keys().contains(i) || answer.verdict() == Verdict.PASS) {
                    leaders.noteLine(visit.keys().get(i), answer.keys().contains(i));
                }
            }
            queuesAtKeys = answer.verdict() == Verdict.GO_WITHOUT;
            switch (answer.verdict()) {
                case PASS -> runWith(answer, leaseMillis);
                case SATURATED -> finish(End.SATURATED);
                case LOOK_AGAIN, GO_WITHOUT -> run();
                case NOT_YET -> {
                    if (leaseMillis > 400 && leaseMillis + 6_000 < leftMillis()) {
                        visits--;
                        enterRoom();
                    } else {
                        run();
                    }
                }
            }
        });
    }

    private void runWith(ToGateway.RoomAnswer pass, int leaseMillis) {
        hasPass = true;
        sinceMicros = pass.sinceMicros();
        if (!reads()) {
            run();
            return;
        }
        askEach(
                i -> new TryTurn(
                        turnOn(i),
                        TryTurn.WAITS,
                        leaseMillis,
                        pass.keys().contains(i) ? TryTurn.Line.SOME : TryTurn.Line.NONE),
                answers -> {
                    if (answers.stream().allMatch(ToGateway.KeyStates.class::isInstance)) {
                        readNext(answers.stream()
                                .map(found -> ((ToGateway.KeyStates) found)
                                        .states()
                                        .getFirst()
                                        .revision())
                                .toList());
                    } else {
                        tell(Progress.LEFT);
                        releaseTurns(() -> {});
                        finish(End.SATURATED);
                    }
                });
    }

    private void tell(Progress progress) {
        if (hasPass) {
            leaders.call(Leaders.LEDGER, new ToLedger.PassUsed(number, visits, progress), _ -> {});
            hasPass = progress == Progress.SUBMITTED;
        }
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
        tell(Progress.SUBMITTED);
        leaders.call(
                Leaders.LEDGER, submit, answer -> onOutcome(((ToGateway.OutcomeReply) answer).outcome(), revisions));
    }

    private void onOutcome(TransactionOutcome outcome, List<Long> revisions) {
        queuesAtKeys |= hasPass && (attempt > 3 || leaders.millis() - beganMillis > 5_000);
        boolean roomMayHelp = mayWaitInRoom() && (outcome.reason() == Reason.STALE || outcome.reason() == Reason.BUSY);
        tell(outcome.landed() ? Progress.COMMITTED : Progress.LEFT);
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
            if (roomMayHelp) {
                leaders.after(0, this::enterRoom);
            } else {
                leaders.after(attempt == 1 ? 0 : leaders.random.nextDouble(1 << Math.min(2 * attempt, 10)), this::run);
            }
            attempt++;
        }
    }

    private static boolean isSaturated(TransactionOutcome loss) {
        return loss.parts().stream()
                .anyMatch(part ->
                        part.partState() instanceof PartState.Refused refused && refused.reason() == Reason.SATURATED);
    }

    private long since() {
        return kind.style == Style.TRANSACT || kind.style == Style.QUEUED ? sinceMicros : leaders.wallMicros();
    }

    private long leftMillis() {
        return beganMillis + DEADLINE_MILLIS - leaders.millis();
    }

    private void finish(End how) {
        end = how;
        endedMillis = leaders.millis();
    }
}
