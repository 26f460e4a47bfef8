package io.landfall.simulator;

import com.google.protobuf.util.Durations;
import io.landfall.api.Action;
import io.landfall.api.Add;
import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Delete;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.Part;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.Transaction;
import io.landfall.api.Turn;
import io.landfall.checker.Operation;
import io.landfall.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/// One name, from its reads to its outcome. Its client is as awkward as the API allows: it resends, asks, resolves,
/// starts another attempt or declines the name while one may be open, and walks away.
final class Booking {
    private static final int MAX_ATTEMPTS = 4;
    private static final long EPOCH_MICROS = 1_798_761_600_000_000L;

    private enum Shape {
        READ_THEN_WRITE,
        ADD,
        WHOLE_COLLECTION,
        CHECKS_ALONE,
        BLIND_WRITE,
        CHECKED_ADD,
        CHECK_ONE_WRITE_ANOTHER
    }

    private static final List<Shape> SHAPES = List.of(
            Shape.READ_THEN_WRITE,
            Shape.READ_THEN_WRITE,
            Shape.READ_THEN_WRITE,
            Shape.ADD,
            Shape.ADD,
            Shape.ADD,
            Shape.WHOLE_COLLECTION,
            Shape.CHECKS_ALONE,
            Shape.BLIND_WRITE,
            Shape.CHECKED_ADD,
            Shape.CHECK_ONE_WRITE_ANOTHER);

    /// The own checks of such parts cannot keep rivals in one serial order.
    private static final List<Shape> RACING_SHAPES =
            List.of(Shape.CHECKS_ALONE, Shape.BLIND_WRITE, Shape.BLIND_WRITE, Shape.ADD);

    private static final List<Shape> QUEUEING_SHAPES = List.of(
            Shape.READ_THEN_WRITE,
            Shape.READ_THEN_WRITE,
            Shape.READ_THEN_WRITE,
            Shape.READ_THEN_WRITE,
            Shape.CHECKED_ADD,
            Shape.CHECK_ONE_WRITE_ANOTHER,
            Shape.CHECKS_ALONE,
            Shape.ADD);

    /// Blind writes are staged behind each other, and the rest must not be.
    private static final List<Shape> PILING_SHAPES = List.of(
            Shape.BLIND_WRITE,
            Shape.BLIND_WRITE,
            Shape.BLIND_WRITE,
            Shape.BLIND_WRITE,
            Shape.BLIND_WRITE,
            Shape.READ_THEN_WRITE,
            Shape.CHECKS_ALONE,
            Shape.ADD);

    /// All that a joint may have.
    private static final List<Shape> FLOCKING_SHAPES =
            SHAPES.stream().filter(shape -> shape != Shape.WHOLE_COLLECTION).toList();

    private static final int FLOCKING_KEYS = 3;

    private final World world;
    private final Plan plan;
    private final Calls calls;
    private final SimulatedWorkload workload;
    private final String name;
    private final long sinceMicros;
    private final Runnable done;
    private final int callId;
    private final String fingerprint;
    private List<String> collections;
    private boolean racing;
    private boolean queueing;
    private List<Shape> shapes = SHAPES;
    private int keys;
    private int attempts;
    private int firstAttempt = 1;

    Booking(World world, Plan plan, Calls calls, SimulatedWorkload workload, String name, Runnable done) {
        this.world = world;
        this.plan = plan;
        this.calls = calls;
        this.workload = workload;
        this.name = name;
        this.sinceMicros = EPOCH_MICROS + world.nowNanos() / 1000;
        this.done = done;
        keys = plan.keys();
        callId = world.chance(0.8) ? world.random().nextInt() : 0;
        fingerprint = world.chance(0.5) ? "request of " + name : "";
        List<String> all = new ArrayList<>(workload.collections());
        Collections.shuffle(all, world.random());
        this.collections = all.subList(0, Math.min(all.size(), world.pick(List.of(1, 2, 2, 2, 3, 4))));
    }

    /// Keeps its IDs apart from those of other bookings of the same name.
    Booking after(int otherBookings) {
        firstAttempt += otherBookings * MAX_ATTEMPTS;
        return this;
    }

    /// Has it go for one key of each of these collections, with no hold.
    Booking racingFor(List<String> contested) {
        collections = contested;
        shapes = RACING_SHAPES;
        racing = true;
        return this;
    }

    /// Has it queue for one key of each of these collections, and start from what the booking ahead has staged.
    Booking queueingFor(List<String> contested) {
        collections = contested;
        shapes = QUEUEING_SHAPES;
        queueing = true;
        return this;
    }

    /// Has it overwrite one key of each of these collections, most often without reading it.
    Booking pilingOn(List<String> contested) {
        queueingFor(contested);
        shapes = PILING_SHAPES;
        return this;
    }

    /// Has it choose among a few more keys than the others do.
    Booking flocking() {
        shapes = FLOCKING_SHAPES;
        keys += FLOCKING_KEYS;
        return this;
    }

    void attempt() {
        if (workload.hasStopped() || ++attempts > MAX_ATTEMPTS) {
            done.run();
            return;
        }
        if (!name.contains("~") && world.chance(attempts == 1 ? 0.03 : 0.1)) {
            workload.decline(name, callId, fingerprint);
            // Half the time another delivery of the request goes ahead all the same.
            world.after(world.random().nextLong(10_000_000), world.chance(0.5) ? this::attempt : done);
            return;
        }
        int number = firstAttempt + attempts - 1;
        Transaction.Builder transaction = Transaction.newBuilder()
                .setId(number == 1 ? name : name + "~" + number)
                .setCallId(callId)
                .setFingerprint(fingerprint);
        workload.described(transaction, name, callId).setAtomic(workload.drawAtomic());
        if (racing) {
            transaction.setHold(Durations.ZERO);
        } else if (world.chance(plan.shortHolds())) {
            transaction.setHold(Durations.fromMillis(world.pick(List.of(0, 0, 5, 50, 500))));
        }
        if (world.chance(0.6)) {
            transaction.setTimeout(Durations.fromMillis(world.pick(List.of(20, 300, 1500))));
        }
        if (queueing || world.chance(0.5)) {
            transaction.setSinceMicros(sinceMicros).setDatedByPing(isDatedByPing());
        }
        for (String collection : collections) {
            draftPart(collection, transaction.getId(), part -> {
                if (transaction.addParts(part).getPartsCount() == collections.size()) {
                    submit(transaction.build());
                }
            });
        }
    }

    private void draftPart(String collection, String id, Consumer<Part.Builder> drafted) {
        Shape shape = world.pick(shapes);
        Part.Builder part = Part.newBuilder().setCollection(collection);
        boolean adds = shape == Shape.ADD || shape == Shape.CHECKED_ADD;
        String key = racing || queueing
                ? "stock/0"
                : (adds ^ world.chance(0.1) ? "stock/" : "order/")
                        + world.random().nextInt(keys);
        if (shape == Shape.CHECK_ONE_WRITE_ANOTHER) {
            part.addActions(write("own/" + name, id));
        } else if (shape != Shape.CHECKS_ALONE) {
            part.addActions(adds ? add(key) : write(key, id));
            if (world.chance(0.3)) {
                part.addActions(write("own/" + name, id));
            }
        }
        if (shape == Shape.ADD || shape == Shape.BLIND_WRITE) {
            drafted.accept(part);
            return;
        }
        boolean whole = shape == Shape.WHOLE_COLLECTION || (shape == Shape.CHECKS_ALONE && world.chance(0.3));
        ReadRequest.Builder read =
                ReadRequest.newBuilder().setCollection(collection).addKeys(key);
        read.setTentative(queueing || world.chance(0.5));
        if (queueing || world.chance(attempts > 1 ? 0.7 : 0.1)) {
            read.setTurn(Turn.newBuilder()
                    .setName(name)
                    .setSinceMicros(sinceMicros)
                    .setDatedByPing(isDatedByPing())
                    .setWhole(whole));
            // A reader may take a key alone and then only check it, as no shared one can, at a provisional revision.
            boolean onlyChecks = shape == Shape.CHECKS_ALONE || shape == Shape.CHECK_ONE_WRITE_ANOTHER;
            read.getTurnBuilder().setShared(onlyChecks && world.chance(0.5));
            // So few clients never make a line of 2 s, so some accept none at all.
            if (name.hashCode() % 4 == 0) {
                read.getTurnBuilder().setPatienceMillis(0);
            }
        }
        calls.send(Call.newBuilder().setRead(read), result -> {
            // After a failed read it guesses that nothing is there.
            ReadResponse seen = result.heard().getRead();
            long revision = seen.getEntriesCount() == 0 ? 0 : seen.getEntries(0).getRevision();
            drafted.accept(
                    whole
                            ? part.setRevision(seen.getRevision())
                            : part.addChecks(Check.newBuilder().setKey(key).setRevision(revision)));
        });
    }

    /// The others are dated by the nodes, call by call.
    private boolean isDatedByPing() {
        return name.hashCode() % 5 != 0;
    }

    private Action add(String key) {
        Add.Builder add = Add.newBuilder().setKey(key).setDelta(world.pick(List.of(-3, -1, -1, 1, 2, 4)));
        if (world.chance(0.7)) {
            add.setMin(world.pick(List.of(0, 0, -2)));
        }
        if (world.chance(0.3)) {
            add.setMax(world.pick(List.of(6, 12)));
        }
        return Action.newBuilder().setAdd(add).build();
    }

    private Action write(String key, String id) {
        Put.Builder put = Put.newBuilder().setKey(key);
        if (world.chance(0.1)) {
            return Action.newBuilder()
                    .setDelete(Delete.newBuilder().setKey(key))
                    .build();
        }
        return Action.newBuilder()
                .setPut(key.startsWith("stock/") ? put.setInt(world.random().nextInt(8)) : put.setText(text(id)))
                .build();
    }

    /// Half are longer than a leader loads at first, and some of those are too long for its cache. A few of
    /// those would fill a small message, as no legal transaction can fill a real one.
    private String text(String id) {
        return id.hashCode() % 2 == 0 || world.hasSmallMessages()
                ? id
                : id + ".".repeat(500 + Math.floorMod(id.hashCode(), 8) * 50);
    }

    private void submit(Transaction transaction) {
        if (workload.hasStopped()) {
            done.run();
            return;
        }
        workload.remember(transaction);
        calls.send(Call.newBuilder().setSubmit(transaction), result -> heard(transaction, result));
        if (world.chance(0.15)) {
            world.after(world.random().nextLong(10_000_000), () -> workload.meddleWith(transaction));
        }
    }

    private void heard(Transaction transaction, Operation result) {
        Outcome outcome = result.heard().getOutcome();
        switch (outcome.getOutcome()) {
            case COMMITTED, PARTIAL -> {
                if (outcome.getWithoutRevisions()) {
                    workload.lookFor(transaction);
                }
                if (world.chance(0.03)) {
                    attempt(); // as if the application had crashed before it heard
                } else {
                    done.run();
                }
            }
            case LOST -> world.after(0, outcome.getRetryable() && world.chance(0.8) ? this::attempt : done);
            default -> world.after(world.random().nextLong(100_000_000), () -> inDoubt(transaction));
        }
    }

    private void inDoubt(Transaction transaction) {
        OutcomeRequest.Builder request = OutcomeRequest.newBuilder()
                .setId(transaction.getId())
                .setCallId(callId)
                .setFingerprint(fingerprint)
                .setWait(Durations.fromMillis(world.pick(List.of(0, 300))));
        switch (workload.hasStopped() ? -1 : world.random().nextInt(8)) {
            case 0, 1, 2 -> submit(transaction);
            case 3 -> calls.send(Call.newBuilder().setLookup(request), result -> heard(transaction, result));
            case 4 -> calls.send(Call.newBuilder().setResolve(request), result -> heard(transaction, result));
            case 5 -> attempt();
            default -> done.run();
        }
    }
}
