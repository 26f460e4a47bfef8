package io.landfall.simulator;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Finish;
import io.landfall.api.Finish.Ending;
import io.landfall.api.FreshRead;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.ReadRequest;
import io.landfall.api.Run;
import io.landfall.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/// One call of `transact`, as a client makes it: it runs a function, and leaves every decision to the nodes.
/// Copies of its finishes also arrive late, after it has gone on or ended.
final class FunctionCall {
    private static final int MOST_RUNS = 8;
    private static final int MOST_SENDS = 6;

    /// What is the same in every delivery of a request.
    ///
    /// @param reads the collections whose key it rewrites
    /// @param otherEnding how half of its runs end, so that deliveries and runs disagree
    /// @param insert a key that it inserts in `other`, or empty
    record Function(List<String> reads, String key, Ending otherEnding, String other, String insert, boolean atomic) {}

    private final World world;
    private final Calls calls;
    private final SimulatedWorkload workload;
    private final String name;
    private final Function function;
    private final int callId;
    private final long beganNanos;
    private final long runsNanos;
    private ByteString state = ByteString.EMPTY;
    private int runs;
    private List<FreshRead> fresh = List.of();
    private boolean contended;
    private boolean gaveUp;

    FunctionCall(World world, Calls calls, SimulatedWorkload workload, String name, Function function) {
        this.world = world;
        this.calls = calls;
        this.workload = workload;
        this.name = name;
        this.function = function;
        callId = world.random().nextInt() | 1;
        beganNanos = world.nowNanos();
        runsNanos = world.pick(List.of(5, 50, 3000, 3000)) * 1_000_000L;
    }

    static Function draw(World world, Plan plan, SimulatedWorkload workload, String name) {
        List<String> reads = new ArrayList<>(workload.collections());
        String other = world.pick(reads);
        reads.removeIf(_ -> world.chance(0.5));
        return new Function(
                reads,
                "stock/" + (world.chance(0.5) ? 0 : world.random().nextInt(plan.keys())),
                world.pick(List.of(Ending.GAVE_UP, Ending.THREW, Ending.RETURNED)),
                other,
                world.pick(List.of("", "own/" + name, "order/" + world.random().nextInt(plan.keys()))),
                workload.drawAtomic());
    }

    void begin() {
        if (name.contains("~")) {
            send(Finish.newBuilder().setEnding(Ending.NOT_RUN));
        } else {
            run();
        }
    }

    private void run() {
        if (++runs > MOST_RUNS || world.nowNanos() - beganNanos >= runsNanos) {
            send(Finish.newBuilder().setEnding(Ending.OUT_OF_TIME));
        } else {
            contended = false;
            read(new ArrayList<>());
        }
    }

    private void read(List<Entry> seen) {
        if (workload.hasStopped()) {
            return;
        }
        if (seen.size() == function.reads.size()) {
            send(decide(seen));
            return;
        }
        for (FreshRead given : fresh) {
            for (Entry entry : given.getResponse().getEntriesList()) {
                if (given.getCollection().equals(function.reads.get(seen.size()))
                        && entry.getKey().equals(function.key)) {
                    seen.add(entry);
                    read(seen);
                    return;
                }
            }
        }
        var read = ReadRequest.newBuilder()
                .setCollection(function.reads.get(seen.size()))
                .addKeys(function.key)
                .setRun(thisRun().setEarlierReads(seen.size()));
        calls.send(Call.newBuilder().setRead(read).setBegun(runs > 1 || !seen.isEmpty()), result -> {
            if (result.heard().hasRead()) {
                contended |= result.heard().getRead().getContended();
                seen.add(result.heard().getRead().getEntries(0));
                read(seen);
            } else {
                Ending ending = result.heard().getFailure().hasSaturatedKey() ? Ending.FAILED : Ending.OUT_OF_TIME;
                send(Finish.newBuilder().setEnding(ending).addAllReads(checksOf(seen)));
            }
        });
    }

    private Finish.Builder decide(List<Entry> seen) {
        Finish.Builder finish = Finish.newBuilder();
        if (world.chance(0.1)) {
            Ending rare = world.pick(List.of(Ending.FAILED, Ending.MISREAD, Ending.ABANDONED));
            return finish.setEnding(rare).addAllReads(checksOf(seen));
        }
        if (function.otherEnding != Ending.RETURNED && world.chance(0.5)) {
            finish.getWhyBuilder().setNote("run " + runs + " of " + callId);
            Ending ending = gaveUp && world.chance(0.5) ? Ending.THREW : function.otherEnding;
            gaveUp |= ending == Ending.GAVE_UP;
            return finish.setEnding(ending).addAllReads(checksOf(seen));
        }
        var transaction =
                workload.described(finish.getTransactionBuilder(), name, callId).setAtomic(function.atomic);
        transaction.addAllParts(checksOf(seen));
        for (int i = 0; i < seen.size(); i++) {
            long left = seen.get(i).getInt();
            transaction
                    .getPartsBuilder(i)
                    .addActionsBuilder()
                    .getPutBuilder()
                    .setKey(function.key)
                    .setInt(left > 0 ? left - 1 : 4);
        }
        Part.Builder other = function.reads.contains(function.other)
                ? transaction.getPartsBuilder(function.reads.indexOf(function.other))
                : transaction.addPartsBuilder().setCollection(function.other);
        if (!function.insert.isEmpty()) {
            other.addChecksBuilder().setKey(function.insert).setInserts(true);
            other.addActionsBuilder().getPutBuilder().setKey(function.insert).setText(name);
        } else if (other.getActionsCount() == 0) {
            other.addActionsBuilder()
                    .getAddBuilder()
                    .setKey(function.key)
                    .setDelta(-1)
                    .setMin(0);
        }
        return finish;
    }

    private List<Part> checksOf(List<Entry> seen) {
        List<Part> parts = new ArrayList<>();
        for (Entry entry : seen) {
            parts.add(Part.newBuilder()
                    .setCollection(function.reads.get(parts.size()))
                    .addChecks(Check.newBuilder().setKey(entry.getKey()).setRevision(entry.getRevision()))
                    .build());
        }
        return parts;
    }

    private void send(Finish.Builder finish) {
        // A caller over HTTP need not say so, and a wrong word must cost only time.
        finish.setContended(contended != world.chance(0.1));
        Finish whole = finish.setRun(thisRun()).setCallId(callId).build();
        if (world.chance(whole.getEnding() == Ending.GAVE_UP ? 0.5 : 0.1)) {
            // It stops waiting for its first copy, and goes by the next.
            calls.sendStray(Call.newBuilder().setTransact(whole));
            world.after(
                    world.random().nextLong(100_000_000),
                    () -> send(finish.setRun(thisRun()).build(), 1));
        } else {
            send(whole, 1);
        }
        if (world.chance(0.2)) {
            world.after(world.random().nextLong(world.pick(List.of(5_000_000L, 300_000_000L))), () -> {
                if (!workload.hasStopped()) {
                    calls.sendStray(Call.newBuilder().setTransact(whole));
                }
            });
        }
    }

    private void send(Finish finish, int times) {
        if (workload.hasStopped() || times > MOST_SENDS) {
            return;
        }
        calls.send(Call.newBuilder().setTransact(finish).setBegun(true), result -> {
            Answer answer = result.heard();
            if (answer.hasAgain()) {
                state = answer.getAgain().getState();
                fresh = world.chance(0.7) ? answer.getAgain().getReadsList() : List.of();
                world.after(1_000L * answer.getAgain().getPauseMicros(), this::run);
            } else if (result.answer() == null
                    || answer.getOutcome().getOutcome() == Outcome.Kind.PENDING
                    || (answer.hasFailure() && !answer.getFailure().getEndsCall())) {
                if (result.failedWith(Status.Code.INVALID_ARGUMENT)) {
                    throw new AssertionError("a sound finish was refused: " + answer);
                }
                world.after(world.random().nextLong(100_000_000), () -> send(finish, times + 1));
            }
        });
    }

    private Run.Builder thisRun() {
        long elapsedNanos = world.nowNanos() - beganNanos;
        return Run.newBuilder()
                .setName(name)
                .setState(state)
                .setElapsedMicros(elapsedNanos / 1_000)
                .setLeftMillis((int) Math.max(0, (runsNanos - elapsedNanos) / 1_000_000));
    }
}
