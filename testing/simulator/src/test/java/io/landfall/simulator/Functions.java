package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Entry;
import io.landfall.api.Finish;
import io.landfall.api.FreshRead;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.ReadRequest;
import io.landfall.api.ReadResponse;
import io.landfall.api.Reason;
import io.landfall.api.Run;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import io.landfall.server.auth.Caller;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Calls of `transact` on counters in a [Scene]. They read, route, resend and end as the client libraries do.
final class Functions {
    static final long SECOND = 1_000_000_000;
    private static final long DEADLINE_NANOS = 30 * SECOND;
    private static final long TRIP_NANOS = 200_000;

    enum Use {
        /// Reads it, and puts one more.
        INCREMENT,
        /// Reads it, and puts one less, or gives up at 0.
        TAKE,
        CHECK,
        ADD,
        PUT
    }

    enum End {
        OPEN,
        COMMITTED,
        DECLINED,
        SATURATED,
        OTHER
    }

    record Step(String collection, String key, Use use) {
        boolean reads() {
            return use != Use.ADD && use != Use.PUT;
        }
    }

    /// @param together whether it sends its reads side by side, and not one after another
    /// @param workMillis between its last read and its finish
    record Function(List<Step> steps, boolean together, int workMillis) {
        Function(Step... steps) {
            this(List.of(steps), false, 0);
        }

        Function taking(int millis) {
            return new Function(steps, together, millis);
        }
    }

    final List<Booking> all = new ArrayList<>();

    private final Scene scene;
    private final Catalog catalog;
    private final Requester requester = new Requester(ClientIds.of("app", 1));

    /// By collection or shard.
    private final Map<Object, Integer> routes = new HashMap<>();

    private int ended;
    private int names;
    private int avoidedShard = -1;

    Functions(Scene scene) {
        this.scene = scene;
        catalog = NewCollectionsTest.catalogOf(scene.cluster.host(0));
    }

    Booking start(Function function) {
        String name = Stream.generate(() -> "f" + names++)
                .filter(each -> shardOf(each) != avoidedShard)
                .findFirst()
                .orElseThrow();
        Booking booking = new Booking(name, function);
        all.add(booking);
        booking.run();
        return booking;
    }

    /// At random times, and without waiting for that time to pass.
    void offer(double perSecond, double seconds, Supplier<Function> functions) {
        var random = scene.world.random();
        for (double at = 0; at < seconds; at += random.nextExponential() / perSecond) {
            scene.world.after((long) (at * SECOND), () -> start(functions.get()));
        }
    }

    /// Over the last so many seconds.
    double commitsPerSecond(double seconds) {
        long since = now() - (long) (seconds * SECOND);
        return all.stream()
                        .filter(each -> each.end == End.COMMITTED && each.endedNanos >= since)
                        .count()
                / seconds;
    }

    List<Booking> begunSince(long nanos) {
        return all.stream().filter(each -> each.beganNanos >= nanos).toList();
    }

    /// Waits for all to end. Each counter that nothing puts or takes from must then equal its commits.
    void finishAndCheck() {
        assertThat(scene.world.runUntil(() -> ended == all.size(), Simulation.PATIENCE))
                .isTrue();
        Map<List<String>, Long> expected = new HashMap<>();
        for (Booking booking : all) {
            for (Step step : booking.function.steps) {
                long delta = booking.end != End.COMMITTED || step.use == Use.CHECK ? 0 : 1;
                expected.merge(
                        List.of(step.collection, step.key),
                        step.use == Use.PUT || step.use == Use.TAKE ? -1 : delta,
                        (one, other) -> one < 0 || other < 0 ? -1 : one + other);
            }
        }
        Map<String, List<String>> stored = new TreeMap<>();
        expected.keySet().forEach(place -> stored.put(place.getFirst(), List.of()));
        stored.replaceAll((collection, _) -> scene.keys(collection));
        expected.forEach((place, count) -> {
            if (count > 0) {
                assertThat(stored.get(place.getFirst())).contains(place.getLast() + "=" + count);
            }
        });
    }

    void avoidShard(int shard) {
        avoidedShard = shard;
    }

    private int shardOf(String name) {
        return catalog.shardOf(Bytes.of(name));
    }

    long now() {
        return scene.world.nowNanos();
    }

    /// After silence or overload it asks any other node.
    private void send(Object route, Call.Builder call, long deadlineNanos, Consumer<Answer> answered) {
        List<Host> running = scene.cluster.running();
        Host host = running.stream()
                .filter(each -> Integer.valueOf(each.id()).equals(routes.get(route)))
                .findAny()
                .orElseGet(() -> scene.world.pick(running));
        boolean[] isOver = {false};
        Consumer<Answer> once = answer -> {
            if (isOver[0]) {
                return;
            }
            isOver[0] = true;
            routes.put(route, answer.hasRoute() ? answer.getRoute().getNode() : host.id());
            boolean passes = answer.getResponseCase() == Answer.ResponseCase.RESPONSE_NOT_SET
                    || answer.getOutcome().getOutcome() == Outcome.Kind.PENDING
                    || (answer.hasFailure()
                            && !answer.getFailure().getEndsCall()
                            && !answer.getFailure().hasSaturatedKey());
            if (passes && now() < deadlineNanos) {
                routes.remove(route);
                scene.world.after(20_000_000, () -> send(route, call, deadlineNanos, answered));
            } else {
                answered.accept(answer);
            }
        };
        scene.world.after(2_300_000_000L, () -> once.accept(Answer.getDefaultInstance()));
        var node = Caller.ANYONE.runnerAt(host.nodeService(), requester);
        host.machine
                .process()
                .after(
                        TRIP_NANOS,
                        () -> node.call(
                                List.of(call.setDeadlineMillis(2_000).build()),
                                answer -> scene.world.after(TRIP_NANOS, () -> once.accept(answer))));
    }

    final class Booking {
        final Function function;
        final long beganNanos = now();
        End end = End.OPEN;
        long endedNanos;
        int runs;
        int attempts = 1;
        Answer last = Answer.getDefaultInstance();

        private final String name;
        private final Map<Step, Entry> seen = new LinkedHashMap<>();
        private boolean contended;
        private boolean tentative;

        private Booking(String name, Function function) {
            this.name = name;
            this.function = function;
        }

        long tookMillis() {
            return (endedNanos - beganNanos) / 1_000_000;
        }

        private void run() {
            if (thisRun().getLeftMillis() == 0) {
                finish(Finish.newBuilder().setEnding(Finish.Ending.OUT_OF_TIME));
                return;
            }
            runs++;
            seen.clear();
            contended = false;
            tentative = false;
            List<Step> reads = function.steps.stream().filter(Step::reads).toList();
            if (reads.isEmpty()) {
                work();
            }
            for (int i = 0; i < (function.together ? reads.size() : Math.min(1, reads.size())); i++) {
                read(reads, i, runs);
            }
        }

        private void read(List<Step> reads, int index, int run) {
            Step step = reads.get(index);
            Consumer<ReadResponse> next = found -> {
                found.getEntriesList().stream()
                        .filter(entry -> entry.getKey().equals(step.key))
                        .forEach(entry -> seen.put(step, entry));
                contended |= found.getContended();
                tentative |= found.getTentative();
                if (seen.size() == reads.size()) {
                    work();
                } else if (!function.together) {
                    read(reads, index + 1, run);
                }
            };
            for (FreshRead fresh : last.getAgain().getReadsList()) {
                if (fresh.getCollection().equals(step.collection)
                        && fresh.getResponse().getEntriesList().stream()
                                .anyMatch(entry -> entry.getKey().equals(step.key))) {
                    next.accept(fresh.getResponse());
                    return;
                }
            }
            var read = ReadRequest.newBuilder()
                    .setCollection(step.collection)
                    .addKeys(step.key)
                    .setRun(thisRun().setEarlierReads(index).setOnlyChecks(step.use == Use.CHECK));
            send(step.collection, Call.newBuilder().setRead(read), beganNanos + DEADLINE_NANOS, answer -> {
                if (run != runs) {
                    return;
                }
                if (answer.hasRead()) {
                    next.accept(answer.getRead());
                } else {
                    runs += 1_000;
                    end(answer.getFailure().hasSaturatedKey() ? End.SATURATED : End.OTHER);
                    finish(Finish.newBuilder()
                            .setEnding(Finish.Ending.ABANDONED)
                            .addAllReads(parts(false)));
                }
            });
        }

        private void work() {
            scene.world.after(function.workMillis * 1_000_000L, () -> {
                Finish.Builder finish =
                        Finish.newBuilder().setContended(contended).setConfirmed(!tentative);
                if (seen.entrySet().stream()
                        .anyMatch(read ->
                                read.getKey().use == Use.TAKE && read.getValue().getInt() == 0)) {
                    finish.setEnding(Finish.Ending.GAVE_UP).addAllReads(parts(false));
                } else {
                    finish.getTransactionBuilder().addAllParts(parts(true));
                }
                finish(finish);
            });
        }

        /// One that writes also inserts its name, in the collection `orders`.
        private List<Part> parts(boolean withActions) {
            Map<String, Part.Builder> parts = new LinkedHashMap<>();
            for (Step step : function.steps) {
                Part.Builder part = parts.computeIfAbsent(
                        step.collection, _ -> Part.newBuilder().setCollection(step.collection));
                Entry entry = seen.getOrDefault(step, Entry.getDefaultInstance());
                if (seen.containsKey(step)) {
                    part.addChecksBuilder().setKey(step.key).setRevision(entry.getRevision());
                }
                if (withActions && step.use == Use.ADD) {
                    part.addActionsBuilder().getAddBuilder().setKey(step.key).setDelta(1);
                } else if (withActions && step.use != Use.CHECK) {
                    long value = entry.getInt() + (step.use == Use.TAKE ? -1 : 1);
                    part.addActionsBuilder().getPutBuilder().setKey(step.key).setInt(value);
                }
            }
            if (withActions) {
                Part.Builder order = Part.newBuilder().setCollection("orders");
                order.addChecksBuilder().setKey(name).setInserts(true);
                order.addActionsBuilder().getPutBuilder().setKey(name).setInt(1);
                parts.put("orders", order);
            }
            return parts.values().stream().map(Part.Builder::build).toList();
        }

        private void finish(Finish.Builder finish) {
            var call = Call.newBuilder().setTransact(finish.setRun(thisRun()).setCallId(1));
            send(shardOf(name), call, beganNanos + DEADLINE_NANOS, answer -> {
                last = answer;
                if (answer.hasAgain()) {
                    attempts = answer.getAgain().getAttempt();
                    scene.world.after(1_000L * answer.getAgain().getPauseMicros(), this::run);
                } else if (answer.getOutcome().getOutcome() == Outcome.Kind.COMMITTED) {
                    end(End.COMMITTED);
                } else if (answer.getOutcome().getReason() == Reason.DECLINED) {
                    end(End.DECLINED);
                } else {
                    end(answer.getFailure().hasSaturatedKey() ? End.SATURATED : End.OTHER);
                }
            });
        }

        private void end(End how) {
            if (end == End.OPEN) {
                end = how;
                ended++;
                endedNanos = now();
            }
        }

        private Run.Builder thisRun() {
            long elapsedNanos = now() - beganNanos;
            return Run.newBuilder()
                    .setName(name)
                    .setState(last.getAgain().getState())
                    .setElapsedMicros(elapsedNanos / 1_000)
                    .setLeftMillis((int) Math.max(0, (DEADLINE_NANOS - 2 * SECOND - elapsedNanos) / 1_000_000));
        }
    }
}
