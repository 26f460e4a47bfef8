package io.landfall.core.fuzz;

import static java.util.Objects.requireNonNull;

import io.landfall.core.message.Message;
import io.landfall.core.message.MessageCodec;
import io.landfall.core.message.ToCollection;
import io.landfall.core.model.Ticket;
import io.landfall.core.runtime.Metric;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// What all the parts of one seed share: time, chance, the groups and the network between them.
final class Scene {
    static final long FIRST_SEED_WITH_ATOMIC = 500;
    static final long MILLI = 1_000_000;
    static final long FIRST_WALL_MILLIS = 1_800_000_000_000L;

    /// Ledger shards are numbered from 1, and collections from this.
    static final int FIRST_COLLECTION = 10;

    private static final int MOST_EVENTS_AT_ONE_TIME = 2_000_000;

    private record Event(long atNanos, long order, Runnable task) {}

    final Dice dice;
    final Mix mix;

    /// The share of the attempts that are atomic.
    final double atomic;

    final Map<Integer, Group> groups = new TreeMap<>();
    final CommittedLogs logs = new CommittedLogs();
    final Gateway gateway = new Gateway(this);

    /// When a coordinator first sent each transaction's COMMIT.
    final Map<Ticket, Long> commitSentNanos = new HashMap<>();

    boolean faultsHaveEnded;

    private final Map<Metric, Long> metrics;
    private final boolean verbose;
    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::atNanos).thenComparingLong(Event::order));
    private long nowNanos;
    private long scheduled;

    /// @param metrics counts the branches that are reached
    Scene(long seed, Map<Metric, Long> metrics, boolean verbose) {
        dice = new Dice(seed);
        mix = Mix.draw(dice);
        atomic = seed < FIRST_SEED_WITH_ATOMIC ? 0 : dice.pick(0.0, 0.1, 0.5, 0.5, 0.9, 1.0);
        this.metrics = metrics;
        this.verbose = verbose;
    }

    static void require(boolean holds, String otherwise, @Nullable Object... about) {
        if (!holds) {
            throw new AssertionError(otherwise + " " + Arrays.toString(about));
        }
    }

    Group group(int id) {
        return requireNonNull(groups.get(id));
    }

    long nowNanos() {
        return nowNanos;
    }

    long wallMillis() {
        return FIRST_WALL_MILLIS + nowNanos / MILLI;
    }

    void after(long nanos, Runnable task) {
        events.add(new Event(nowNanos + nanos, scheduled++, task));
    }

    void repeat(LongSupplier gapNanos, BooleanSupplier goesOn, Runnable task) {
        after(gapNanos.getAsLong(), () -> {
            if (goesOn.getAsBoolean()) {
                task.run();
                repeat(gapNanos, goesOn, task);
            }
        });
    }

    void runFor(long nanos) {
        long endNanos = nowNanos + nanos;
        int atOneTime = 0;
        while (!events.isEmpty() && events.element().atNanos <= endNanos) {
            Event event = events.remove();
            atOneTime = event.atNanos == nowNanos ? atOneTime + 1 : 0;
            require(atOneTime < MOST_EVENTS_AT_ONE_TIME, "something spins");
            nowNanos = event.atNanos;
            event.task.run();
        }
        nowNanos = endNanos;
    }

    /// Delivers what the wire makes of the message: late, twice or never.
    void carry(Message message, Consumer<Message> arrival) {
        Encoder out = new Encoder();
        MessageCodec.write(message, out);
        Message copy = MessageCodec.read(new Decoder(out.toArray()));
        double lost = mix.faults().lost();
        double late = isCommit(message) ? 2 * mix.faults().late() : mix.faults().late() / 3;
        int copies = faultsHaveEnded ? 1 : dice.chance(lost) ? 0 : dice.chance(lost) ? 2 : 1;
        for (int i = 0; i < copies; i++) {
            long mostNanos = !faultsHaveEnded && dice.chance(late)
                    ? dice.pick(50, 700, 3000) * MILLI
                    : mix.shape().hopMicros() * 1000L;
            after(dice.below(mostNanos), () -> arrival.accept(copy));
        }
    }

    static boolean isCommit(Message message) {
        return message instanceof ToCollection.Step step && step.verb() == ToCollection.Step.Verb.COMMIT;
    }

    void mark(Metric metric) {
        metrics.merge(metric, 1L, Long::sum);
    }

    void note(Supplier<String> text) {
        if (verbose) {
            System.out.printf("%9.3f %s%n", nowNanos / 1e6, text.get().replaceAll("\\.{10,}", "..."));
        }
    }
}
