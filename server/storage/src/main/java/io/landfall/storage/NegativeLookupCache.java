package io.landfall.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.landfall.storage.Store.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Says that a key is absent without asking RocksDB, which would consult a filter for each of its sorted runs.
///
/// A group whose new keys are often looked for, as only its leader does, gets one [KeyFilter] of all its keys. So does
/// one that this node may soon lead. This is a cache with a budget: a group that has none is merely slower.
///
/// A Bloom filter cannot forget, and each layer that it adds makes it slower and less exact. So once it has grown
/// eightfold, or is overfull, another is filled from the rows to replace it. Its size thus follows the keys that exist,
/// not all that ever did, and each key is read about once for it.
///
/// Invariant: the filter in use holds every key of its generation. It is begun, filled from the rows and told of
/// each write on the group's one writing thread, so no key can slip between those.
final class NegativeLookupCache implements Runnable {
    static final int WORTH_A_FILTER = 1_000;

    private static final Duration UNUSED_AFTER = Duration.ofMinutes(2);
    private static final int RETRY_MISSES = 100_000;
    private static final int STEP_KEYS = 1_000;
    private static final int ROW_BYTES_LIKE_A_KEY = 256;

    private static final int MOST_LAYERS = 4;

    /// A new filter has room for twice its keys. One with this many times as much is replaced at once.
    private static final int OVERSIZED = 8;

    /// Filling rests this many times as long as it works.
    private static final int REST = 4;

    /// What is known of one generation of a group's keys.
    final class Known {
        private final KeyPrefix prefix;

        /// These three are only hints, so any thread may count them.
        private int misses;

        private boolean used = true;

        /// Whether its writes stand for the lookups that its leader has made for them.
        private boolean isExpected;

        /// The rest belong to the group's writing thread.
        private volatile @Nullable KeyFilter filter;

        /// The filter that is being filled, and the key to go on from.
        private @Nullable KeyFilter next;

        private byte[] fillFrom = new byte[0];
        private boolean isFillWanted;

        /// The rows that the last filling read, less the writes since. A filter may be refilled once that is paid off.
        private long fillDebt;

        private Known(KeyPrefix prefix) {
            this.prefix = prefix;
        }

        boolean rulesOut(byte[] key) {
            used = true;
            KeyFilter keys = filter;
            return keys != null && !keys.mayHold(key);
        }

        void expect() {
            used = true;
            isExpected = true;
        }

        void missed() {
            if (misses < WORTH_A_FILTER && ++misses == WORTH_A_FILTER) {
                wanted.add(this);
            }
        }

        private void add(byte[] bytes, int keyAt, int keyBytes) {
            KeyFilter keys = filter;
            if (keys != null) {
                keys.add(bytes, keyAt, keyBytes);
                fillDebt--;
                if (!isFillWanted && isWorn(keys)) {
                    isFillWanted = true;
                    wanted.add(this);
                }
            } else if (isExpected) {
                missed();
            }
            if (next != null) {
                next.add(bytes, keyAt, keyBytes);
            }
        }

        /// A filter that the budget keeps too small is always overfull, and must not be filled without pause.
        private boolean isWorn(KeyFilter keys) {
            return keys.layers() > MOST_LAYERS || (keys.keys() > keys.capacity() && fillDebt < 0);
        }

        /// Takes in some more of the stored keys, and says whether any are left.
        private boolean fill() {
            if (!equals(byGroup.get(prefix.group()))
                    || !generations.live().of(prefix.group()).equals(prefix)) {
                drop();
                return false;
            }
            KeyFilter filling = next == null ? begin() : next;
            if (filling == null) {
                // The budget is spent. More lookups will ask again, and others may have given some back by then.
                isFillWanted = false;
                misses = -RETRY_MISSES;
                return false;
            }
            int[] taken = {0};
            try (ReadSnapshot rows = ReadSnapshot.now(database, generations, prefix.group())) {
                rows.scan(Table.KEYS, fillFrom, (key, row) -> {
                    filling.add(key, 0, key.length);
                    fillDebt++;
                    taken[0] += 1 + row.length / ROW_BYTES_LIKE_A_KEY;
                    if (taken[0] >= STEP_KEYS) {
                        fillFrom = Arrays.copyOf(key, key.length + 1);
                    }
                    return taken[0] < STEP_KEYS;
                });
            }
            return taken[0] >= STEP_KEYS || finish(filling);
        }

        /// The filter in use stays so meanwhile, unless the budget has no room for both.
        private @Nullable KeyFilter begin() {
            KeyFilter old = filter;
            long keys = old == null ? 0 : 2 * old.keys();
            if (old != null && spareBytes.get() < 2 * KeyFilter.bytesFor(Math.min(keys, old.capacity()))) {
                drop();
            }
            // It is filled from RocksDB, and told of later writes.
            buffers.drain(prefix.group());
            isFillWanted = true;
            fillFrom = new byte[0];
            fillDebt = 0;
            next = KeyFilter.sizedFor(keys, spareBytes);
            return next;
        }

        /// Puts the filled one to use. Says whether to fill another, now that the number of keys is known.
        private boolean finish(KeyFilter filled) {
            KeyFilter old = filter;
            filter = filled;
            next = null;
            if (old != null) {
                old.close();
            }
            isFillWanted = KeyFilter.bytesFor(filled.capacity()) > OVERSIZED * KeyFilter.bytesFor(filled.keys());
            return isFillWanted;
        }

        private void drop() {
            Stream.of(filter, next).filter(Objects::nonNull).forEach(KeyFilter::close);
            filter = null;
            next = null;
        }
    }

    private final Database database;
    private final Generations generations;
    private final WriteBuffers buffers;
    private final IntFunction<Executor> writingThread;
    private final long budgetBytes;
    private final AtomicLong spareBytes;
    private final Map<Integer, Known> byGroup = new ConcurrentHashMap<>();
    private final BlockingQueue<Known> wanted = new LinkedBlockingQueue<>();

    NegativeLookupCache(
            Database database,
            Generations generations,
            WriteBuffers buffers,
            IntFunction<Executor> writingThread,
            long budgetBytes) {
        this.database = database;
        this.buffers = buffers;
        this.generations = generations;
        this.writingThread = writingThread;
        this.budgetBytes = budgetBytes;
        spareBytes = new AtomicLong(budgetBytes);
    }

    /// For a lookup.
    Known of(KeyPrefix prefix) {
        Known known = byGroup.get(prefix.group());
        if (known == null || !known.prefix.equals(prefix)) {
            known = new Known(prefix);
            forget(byGroup.put(prefix.group(), known));
        }
        return known;
    }

    /// Call on the group's writing thread, before these changes can be read.
    void tell(KeyPrefix prefix, EncodedRows write) {
        Known known = byGroup.get(prefix.group());
        if (known != null && known.prefix.equals(prefix)) {
            for (int row = 0; row < write.size(); row = write.next(row)) {
                if (write.table(row) == Table.KEYS && write.kind(row) == EncodedRows.PUT) {
                    known.add(write.bytes(), write.keyAt(row), write.keyBytes(row));
                }
            }
        }
    }

    long bytes() {
        return budgetBytes - spareBytes.get();
    }

    /// Frees the filters. Call once the writing threads have ended.
    void close() {
        byGroup.values().forEach(Known::drop);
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
        AtomicLong workedNanos = new AtomicLong();
        // A step's wait behind the thread's writes is no work. Counted as such, it would starve a busy group's filter.
        Supplier<Boolean> step = () -> {
            long start = System.nanoTime();
            boolean isUnfinished = known.fill();
            workedNanos.set(System.nanoTime() - start);
            return isUnfinished;
        };
        while (CompletableFuture.supplyAsync(step, thread).get()) {
            NANOSECONDS.sleep(REST * workedNanos.get());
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
