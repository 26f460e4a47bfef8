package io.landfall.core;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.model.WantedKey;
import io.landfall.core.runtime.GroupContext;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.runtime.LeaderLog;
import io.landfall.core.runtime.LeaderRunner;
import io.landfall.core.runtime.Metric;
import io.landfall.core.runtime.ProtocolSettings;
import io.landfall.core.runtime.Replica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/// The leaders of one ledger shard and some collections, in simulated time, with no faults and unlimited CPU. A hop
/// takes 10 ms on average and a round 22, so a key that is written exclusively serves about 22 transactions a second.
final class Leaders {
    static final int LEDGER = 0;

    private static final double HOP_MILLIS = 10;
    private static final double ROUND_MILLIS = 22;

    private record Event(long atNanos, long order, Runnable task) {}

    final Random random = new Random(1);

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
    private final List<Leader> groups = new ArrayList<>();
    private final Map<Long, Consumer<Message>> calls = new HashMap<>();
    private final Map<List<Long>, Long> linesUntilMillis = new HashMap<>();
    private long nowNanos;
    private long order;

    /// The collections are numbered from 1.
    Leaders(int collections) {
        groups.add(new Leader(LEDGER, (context, rows) -> new LedgerReplica(context, rows, Coordinator::new)));
        for (int group = 1; group <= collections; group++) {
            groups.add(new Leader(group, CollectionReplica::new));
        }
    }

    long millis() {
        return NANOSECONDS.toMillis(nowNanos);
    }

    long wallMicros() {
        return Rig.WALL_MILLIS * 1000 + NANOSECONDS.toMicros(nowNanos);
    }

    void after(double millis, Runnable task) {
        afterNanos((long) (millis * 1e6), task);
    }

    void call(int group, Message request, Consumer<Message> answer) {
        call(0, group, request, answer);
    }

    void call(int client, int group, Message request, Consumer<Message> answer) {
        ReplyAddress from = new ReplyAddress(0, -1, order++, client);
        calls.put(from.call(), answer);
        after(delay(HOP_MILLIS), () -> groups.get(group).runner.receive(from, request));
    }

    /// Whether the callers' node has lately heard that others wait for the key in the room.
    boolean hasLine(WantedKey key) {
        return millis() < linesUntilMillis.getOrDefault(List.of((long) key.collection(), key.hash()), 0L);
    }

    void noteLine(WantedKey key, boolean exists) {
        linesUntilMillis.put(List.of((long) key.collection(), key.hash()), exists ? millis() + 400 : 0);
    }

    void pass(long millis) {
        long end = nowNanos + MILLISECONDS.toNanos(millis);
        while (!events.isEmpty() && events.element().atNanos <= end) {
            Event next = events.remove();
            nowNanos = next.atNanos;
            next.task.run();
        }
        nowNanos = end;
    }

    private void afterNanos(long nanos, Runnable task) {
        events.add(new Event(nowNanos + Math.max(0, nanos), order++, task));
    }

    /// Half of a delay is fixed, and half is exponential.
    private double delay(double meanMillis) {
        return meanMillis / 2 * (1 + random.nextExponential());
    }

    private final class Leader implements GroupContext, LeaderLog {
        private final int group;

        /// Only its rows are used, and its clock stands still.
        private final Rig store;

        private final Replica replica;
        private final LeaderRunner runner;
        private long lastRoundEndsNanos;

        Leader(int group, BiFunction<GroupContext, GroupRows.View, Replica> load) {
            this.group = group;
            store = new Rig(group, load);
            replica = load.apply(this, store);
            runner = new LeaderRunner(this, replica, this);
        }

        @Override
        public int term() {
            return 1;
        }

        @Override
        public void append(byte[] entry, Runnable committed) {
            confirm(() -> {
                replica.apply(replica.appliedIndex() + 1, 1, entry);
                committed.run();
            });
        }

        @Override
        public void confirm(Runnable confirmed) {
            lastRoundEndsNanos = Math.max(lastRoundEndsNanos, nowNanos + (long) (delay(ROUND_MILLIS) * 1e6));
            afterNanos(lastRoundEndsNanos - nowNanos, confirmed);
        }

        @Override
        public void send(int to, Message message) {
            after(delay(HOP_MILLIS), () -> groups.get(to).runner.receive(new ReplyAddress(0, group, 0), message));
        }

        @Override
        public void reply(ReplyAddress to, Message message) {
            if (to.inbox() >= 0) {
                send(to.inbox(), message);
            } else {
                Consumer<Message> caller = requireNonNull(calls.remove(to.call()));
                after(delay(HOP_MILLIS), () -> caller.accept(message));
            }
        }

        @Override
        public int group() {
            return group;
        }

        @Override
        public ProtocolSettings settings() {
            return store.settings();
        }

        @Override
        public GroupRows rows() {
            soon(() -> store.pass(0));
            return store;
        }

        @Override
        public long nanoTime() {
            return nowNanos;
        }

        @Override
        public long wallMillis() {
            return wallMicros() / 1000;
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            afterNanos(delayNanos, task);
        }

        /// A busy loop's turn takes a while, so that several messages arrive between two passes of admission.
        @Override
        public void soon(Runnable task) {
            after(2, task);
        }

        @Override
        public int route(int to) {
            return 0;
        }

        @Override
        public void doubt(int to) {}

        @Override
        public void mark(Metric metric, long amount) {}
    }
}
