package io.landfall.server.budget;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/// Time here is counted, not measured: each task says how long it takes.
class FairnessTest {
    private static final int GREEDY = ClientIds.of("greedy", 1);
    private static final int MODEST = ClientIds.of("modest", 1);
    private static final long BULK = MemoryBudget.BULK_BYTES + 1;

    private record Timer(long dueNanos, Runnable task) {}

    private final PriorityQueue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos));
    private long nowNanos;
    private final FairScheduler scheduler =
            new FairScheduler(() -> nowNanos, (delay, task) -> timers.add(new Timer(nowNanos + delay, task)));
    private int greedyDone;
    private long longestWaitNanos;

    @Test
    void aModestClientWaitsForNoBacklogOfSmallWork() {
        flood(100_000, 0, MICROSECONDS.toNanos(10));
        runBesideModestClient(1_000);
        assertThat(longestWaitNanos).isLessThan(MILLISECONDS.toNanos(5));
        assertThat(greedyDone).isBetween(10_000, 60_000);
    }

    @Test
    void tenantsShareALoopByTimeHoweverLongTheirTasksAre() {
        flood(1_000, 0, MILLISECONDS.toNanos(10));
        assertThat(smallTasksDoneInASecond(MODEST)).isCloseTo(100 * greedyDone, within(200));
        // The loop rests for at most half of its time.
        assertThat(greedyDone).isBetween(25, 50);
    }

    @Test
    void bulkWorkGetsNoMoreOfALoopThanAnotherBusyTenant() {
        flood(1_000, BULK, MILLISECONDS.toNanos(10));
        assertThat(smallTasksDoneInASecond(MODEST)).isCloseTo(100 * greedyDone, within(200));
        assertThat(greedyDone).isBetween(25, 40);
    }

    @Test
    void bulkWorkLeavesHalfOfALoopFreeBesideAModestTenant() {
        flood(1_000, BULK, MILLISECONDS.toNanos(5));
        runBesideModestClient(1_000);
        // It gets the first 16 tasks without a rest, until the other tenant counts as active.
        assertThat(greedyDone).isBetween(100, 108);
        assertThat(longestWaitNanos).as("at most one bulk task").isLessThanOrEqualTo(MILLISECONDS.toNanos(5));
    }

    @Test
    void aTenantsBulkWorkLeavesHalfOfALoopToItsSmallWork() {
        flood(1_000, BULK, MILLISECONDS.toNanos(10));
        assertThat(smallTasksDoneInASecond(GREEDY)).isBetween(4_800, 5_200);
    }

    @Test
    void aTaskThatThrowsStopsNoOther() {
        scheduler.run(GREEDY, BULK, () -> {
            throw new IllegalStateException("a bug");
        });
        flood(2, BULK, 1);
        assertThatIllegalStateException().isThrownBy(() -> runUntil(1_000));
        runUntil(1_000);
        flood(1, BULK, 1);
        runUntil(1_000);
        assertThat(greedyDone).isEqualTo(3);
    }

    @Test
    void workThatThrowsNeitherKeepsItsPermitNorStopsTheSemaphore() {
        FairSemaphore one = new FairSemaphore(1, 1);
        FairSemaphore.Permit first = one.acquire(GREEDY, 1, _ -> {});
        var _ = one.acquire(GREEDY, 1, _ -> {
            throw new IllegalStateException("a bug");
        });
        FairSemaphore.Work work = permit -> {
            greedyDone++;
            permit.release();
        };
        var _ = one.acquire(GREEDY, 1, work);
        assertThatIllegalStateException().isThrownBy(first::release);
        var _ = one.acquire(GREEDY, 1, work);
        assertThat(greedyDone).isEqualTo(2);
    }

    /// Of 10,000 that take 0.1 ms each.
    private int smallTasksDoneInASecond(int client) {
        int[] done = {0};
        for (int i = 0; i < 10_000; i++) {
            scheduler.run(client, 0, () -> {
                nowNanos += MICROSECONDS.toNanos(100);
                done[0]++;
            });
        }
        runUntil(MILLISECONDS.toNanos(1_000));
        return done[0];
    }

    @Test
    void bulkWorkAloneGetsTheWholeLoop() {
        flood(100, BULK, MILLISECONDS.toNanos(10));
        runUntil(MILLISECONDS.toNanos(1_000));
        assertThat(greedyDone).isEqualTo(100);
    }

    @Test
    void aSemaphoreServesTenantsInTurnHoweverManyConnectionsOneHas() {
        FairSemaphore threads = new FairSemaphore(1, 1);
        List<String> order = new ArrayList<>();
        List<FairSemaphore.Permit> running = new ArrayList<>();
        for (int connection = 0; connection < 100; connection++) {
            var _ = threads.acquire(ClientIds.of("greedy", connection), 1, permit -> {
                order.add("greedy");
                running.add(permit);
            });
        }
        var _ = threads.acquire(MODEST, 1, permit -> {
            order.add("modest");
            running.add(permit);
        });
        FairSemaphore.Permit withdrawn = threads.acquire(MODEST, 1, _ -> order.add("withdrawn"));
        assertThat(withdrawn.withdraw()).isTrue();
        while (!running.isEmpty()) {
            running.removeFirst().release();
        }
        assertThat(order).hasSize(101).startsWith("greedy", "greedy", "modest");
    }

    @Test
    void aTenantAtItsLimitHoldsUpNoOther() {
        FairSemaphore window = new FairSemaphore(Long.MAX_VALUE, 10);
        List<Integer> started = new ArrayList<>();
        for (int client : List.of(GREEDY, GREEDY, GREEDY, MODEST)) {
            var _ = window.acquire(client, 6, _ -> started.add(client));
        }
        assertThat(started).containsExactly(GREEDY, GREEDY, MODEST);
    }

    @Test
    void callersShareOnlyAQueryThatStartsAfterThem() {
        List<CompletableFuture<Integer>> queries = new ArrayList<>();
        Coalescer<Integer> status = new Coalescer<>(() -> {
            queries.add(new CompletableFuture<>());
            return queries.getLast();
        });
        List<CompletableFuture<Integer>> results = List.of(status.get(), status.get(), status.get());
        queries.getFirst().complete(1);
        queries.getLast().complete(2);
        assertThat(results).extracting(CompletableFuture::resultNow).containsExactly(1, 2, 2);
        assertThat(queries).hasSize(2);
    }

    private void flood(int tasks, long bytes, long eachNanos) {
        for (int i = 0; i < tasks; i++) {
            scheduler.run(GREEDY, bytes, () -> {
                nowNanos += eachNanos;
                greedyDone++;
            });
        }
    }

    /// It sends one small task each millisecond.
    private void runBesideModestClient(int millis) {
        long startNanos = nowNanos;
        for (int i = 0; i < millis; i++) {
            long sentNanos = startNanos + MILLISECONDS.toNanos(i);
            timers.add(new Timer(
                    sentNanos - 1,
                    () -> scheduler.run(
                            MODEST, 0, () -> longestWaitNanos = Math.max(longestWaitNanos, nowNanos - sentNanos))));
        }
        runUntil(startNanos + MILLISECONDS.toNanos(millis));
    }

    private void runUntil(long endNanos) {
        while (!timers.isEmpty() && nowNanos < endNanos) {
            Timer next = timers.remove();
            nowNanos = Math.max(nowNanos, next.dueNanos);
            next.task.run();
        }
    }
}
