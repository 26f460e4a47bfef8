package io.landfall.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.storage.Store.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/// Says that a key is absent without asking RocksDB, which would consult a filter for each of its sorted runs.
///
/// A group whose new keys are often looked for, as only its leader does, gets one [KeyFilter] of all its keys. This is
/// a cache with a budget: a group that has none is merely slower.
///
/// Invariant: a complete filter holds every key of its generation. It is begun, filled from the rows and told of
/// each write on the group's one writing thread, so no key can slip between those.
final class Absences implements Runnable {
    static final int WORTH_A_FILTER = 1_000;

    private static final Duration UNUSED_AFTER = Duration.ofMinutes(2);
    private static final int STEP_KEYS = 1_000;
    private static final int ROW_BYTES_LIKE_A_KEY = 256;

    /// Filling rests this many times as long as it works.
    private static final int REST = 4;

    /// What is known of one generation of a group's keys.
    final class Known {
        private final Prefix prefix;
        private volatile boolean complete;

        /// These two are only hints, so any thread may count them.
        private int misses;

        private boolean used = true;

        /// These belong to the group's writing thread. The filter is null until it is begun, and once it is dropped.
        private volatile @Nullable KeyFilter filter;

        private byte @Nullable [] fillFrom = new byte[0];

        private Known(Prefix prefix) {
            this.prefix = prefix;
        }

        boolean rulesOut(byte[] key) {
            used = true;
            KeyFilter keys = complete ? filter : null;
            return keys != null && !keys.mayHold(key);
        }

        void missed() {
            if (misses < WORTH_A_FILTER && ++misses == WORTH_A_FILTER) {
                wanted.add(this);
            }
        }

        /// Call before the key is written.
        void add(byte[] key) {
            KeyFilter keys = filter;
            if (keys != null && hasRoom(keys)) {
                keys.add(key);
            }
        }

        private boolean hasRoom(KeyFilter keys) {
            long needed = keys.bytesNeeded();
            if (needed > 0 && spareBytes.addAndGet(-needed) < 0) {
                spareBytes.addAndGet(needed);
                drop();
                return false;
            }
            if (needed > 0) {
                keys.grow();
            }
            return true;
        }

        /// Takes in some more of the stored keys, and says whether any are left.
        private boolean fill() {
            byte[] from = fillFrom;
            if (from == null) {
                return false;
            }
            if (!equals(byGroup.get(prefix.group()))
                    || !generations.live().of(prefix.group()).equals(prefix)) {
                drop();
                return false;
            }
            if (filter == null) {
                filter = new KeyFilter();
            }
            fillFrom = null;
            int[] taken = {0};
            try (Moment rows = Moment.now(database, generations, prefix.group())) {
                rows.scan(Table.KEYS, from, (key, row) -> {
                    add(key);
                    taken[0] += 1 + row.length / ROW_BYTES_LIKE_A_KEY;
                    if (taken[0] >= STEP_KEYS && filter != null) {
                        fillFrom = Arrays.copyOf(key, key.length + 1);
                    }
                    return taken[0] < STEP_KEYS;
                });
            }
            complete = fillFrom == null;
            return !complete;
        }

        private void drop() {
            KeyFilter keys = filter;
            filter = null;
            fillFrom = null;
            spareBytes.addAndGet(keys == null ? 0 : keys.bytes());
        }
    }

    private final Database database;
    private final Generations generations;
    private final IntFunction<Executor> writingThread;
    private final AtomicLong spareBytes;
    private final Map<Integer, Known> byGroup = new ConcurrentHashMap<>();
    private final BlockingQueue<Known> wanted = new LinkedBlockingQueue<>();

    Absences(Database database, Generations generations, IntFunction<Executor> writingThread, long budgetBytes) {
        this.database = database;
        this.generations = generations;
        this.writingThread = writingThread;
        spareBytes = new AtomicLong(budgetBytes);
    }

    /// For a lookup.
    Known of(Prefix prefix) {
        Known known = byGroup.get(prefix.group());
        if (known == null || !known.prefix.equals(prefix)) {
            known = new Known(prefix);
            forget(byGroup.put(prefix.group(), known));
        }
        return known;
    }

    /// For a write, on the group's writing thread.
    @Nullable
    Known toTell(Prefix prefix) {
        Known known = byGroup.get(prefix.group());
        return known != null && known.prefix.equals(prefix) ? known : null;
    }

    /// Fills one filter at a time, and drops those that are no longer asked.
    @Override
    public void run() {
        try {
            for (long sweepAt = System.nanoTime(); ; ) {
                Known next = wanted.poll(sweepAt - System.nanoTime(), NANOSECONDS);
                if (next != null) {
                    fill(next);
                }
                if (System.nanoTime() - sweepAt >= 0) {
                    sweepAt = System.nanoTime() + UNUSED_AFTER.toNanos();
                    sweep();
                }
            }
        } catch (InterruptedException | RejectedExecutionException | ExecutionException _) {
            // The store is closing, or has already reported the failure.
        }
    }

    private void fill(Known known) throws InterruptedException, ExecutionException {
        Executor thread = writingThread.apply(known.prefix.group());
        for (long start = System.nanoTime();
                CompletableFuture.supplyAsync(known::fill, thread).get();
                start = System.nanoTime()) {
            NANOSECONDS.sleep(REST * (System.nanoTime() - start));
        }
    }

    private void sweep() {
        byGroup.forEach((group, known) -> {
            if (!known.used && byGroup.remove(group, known)) {
                forget(known);
            }
            known.used = false;
        });
    }

    private void forget(@Nullable Known known) {
        if (known != null) {
            writingThread.apply(known.prefix.group()).execute(known::drop);
        }
    }
}
