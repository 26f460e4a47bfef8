package io.landfall.server.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.landfall.api.Call;
import io.landfall.api.ReadRequest;
import io.landfall.api.Throttle;
import io.landfall.api.Transaction;
import io.landfall.api.Turn;
import io.landfall.replication.loop.Loop;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.ThrottleReporter;
import io.landfall.server.calls.ClientCall;
import io.landfall.server.gateway.Door.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Time is counted. Each test begins with an idle node whose commits take 10 ms.
class DoorTest {
    private static final long MS = 1_000_000;
    private static final int GREEDY = ClientIds.of("greedy", 1);
    private static final int MODEST = ClientIds.of("modest", 2);
    private static final int[] OWN = {0};
    private static final int[] OTHER = {1};
    private static final int[] BOTH = {0, 1};
    private static final int FIRST = CreditPool.FIRST_SIZE;

    private record Timer(long dueNanos, long order, Runnable task) {}

    private final class Caller extends Door.Entrant {
        private final Consumer<Caller> start;
        private final String groups = nextGroups;
        boolean started;
        boolean refused;
        long delayMillis = -1;

        Caller(int client, int[] cells, Work work, int bytes, long deadlineMillis, Consumer<Caller> start) {
            super(client, cells, work, bytes, nowNanos, MILLISECONDS.toNanos(deadlineMillis));
            this.start = start;
            if (door.enter(this, nowNanos)) {
                waited(true);
            }
        }

        @Override
        protected Object groups() {
            return groups;
        }

        @Override
        protected boolean isSubmit() {
            return areSubmits;
        }

        @Override
        protected void waited(boolean admitted) {
            assertThat(started || refused).as("told twice").isFalse();
            started = admitted;
            refused = !admitted;
            if (admitted) {
                loop.execute(() -> start.accept(this));
            }
        }

        void commitAfter(long nanos, int leader) {
            loop.schedule(nanos, () -> {
                delayMillis = NANOSECONDS.toMillis(door.observe(this, Door.Path.COMMIT, new int[] {leader}, nowNanos));
                door.leave(this, nowNanos);
            });
        }
    }

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::order));
    private long nowNanos;
    private long order;
    private String nextGroups = "usual";
    private boolean areSubmits;
    private long busyUntilNanos;

    private final Loop loop = new Loop() {
        @Override
        public int index() {
            return 0;
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public void schedule(long delayNanos, Runnable task) {
            timers.add(new Timer(nowNanos + delayNanos, order++, task));
        }

        @Override
        public void afterTurn(Runnable task) {
            execute(task);
        }

        @Override
        public long nanoTime() {
            return nowNanos;
        }
    };
    private final ThrottleReporter throttles = new ThrottleReporter(() -> nowNanos);
    private final Door door = new Door(loop, 1, 1 << 20, () -> 0, throttles);

    @BeforeEach
    void learnTheDistance() {
        throttles.name(GREEDY, "greedy");
        offer(100, 1, () -> 10 * MS);
        pass(3_000);
    }

    @Test
    void aBurstStartsOnlyAsFastAsCallsAreAnswered() {
        List<Caller> burst = unanswered(GREEDY, OWN, Work.NEW, 1_000);
        assertThat(started(burst)).isEqualTo(FIRST);

        door.leave(burst.getFirst(), nowNanos);
        assertThat(started(burst)).isEqualTo(FIRST + 1);
        assertThat(burst.get(FIRST).started).as("in order").isTrue();
    }

    @Test
    void aLoopsExitGivesBackATurnsCreditsAtItsEndAndThenKnowsTheDistance() {
        DoorExit exit = new DoorExit(door, loop);
        int[] leader = {0};
        List<Caller> burst = unanswered(GREEDY, OWN, Work.NEW, 1_000);
        pass(50);
        for (Caller answered : burst.subList(0, 3)) {
            var _ = exit.observe(answered, Door.Path.COMMIT, leader, nowNanos);
            exit.leave(answered);
        }
        assertThat(started(burst)).isEqualTo(FIRST);

        pass(1);
        assertThat(started(burst)).isEqualTo(FIRST + 3);
        assertThat(exit.observe(burst.get(3), Door.Path.COMMIT, leader, nowNanos))
                .as("the delay of a call that took 51 ms where 10 is usual")
                .isBetween(35 * MS, 45 * MS);
        assertThat(exit.shareOf(GREEDY, nowNanos)).isEqualTo(door.shareOf(GREEDY, nowNanos));
    }

    @Test
    void largeCallsTakeMoreCredits() {
        List<Caller> large = IntStream.range(0, 100)
                .mapToObj(_ -> new Caller(GREEDY, OWN, Work.NEW, 60_000, 10_000, _ -> {}))
                .toList();
        assertThat(started(large)).isEqualTo(FIRST / 8);
    }

    @Test
    void aFirstReadKeepsItsCreditUntilItsSubmitCouldBeOpen() {
        List<Caller> reads = IntStream.range(0, 1_000)
                .mapToObj(_ -> new Caller(GREEDY, OWN, Work.FIRST_READ, 0, 10_000, read -> door.leave(read, nowNanos)))
                .toList();
        pass(15);
        assertThat(started(reads)).isEqualTo(FIRST);
        pass(15);
        assertThat(started(reads)).isEqualTo(2 * FIRST);
    }

    @Test
    void workThatHasBegunGoesFirstButIsBoundedToo() {
        List<Caller> fresh = unanswered(GREEDY, OWN, Work.NEW, 1_000);
        assertThat(started(unanswered(GREEDY, OWN, Work.BEGUN, 1_000))).isEqualTo(FIRST * 7 / 8);
        assertThat(started(fresh)).isEqualTo(FIRST + FIRST / 8);
    }

    @Test
    void aFirstLineThatNeverEmptiesLeavesRoomForAFollower() {
        List<Caller> pages = new ArrayList<>();
        for (int i = 0; i < 10_000; i++) {
            var _ = new Caller(GREEDY, OWN, Work.BEGUN, 0, 10_000, call -> call.commitAfter(serve(1_000), 0));
            if (i % 100 == 0) {
                int follower = ClientIds.of("greedy", 3);
                pages.add(new Caller(follower, OWN, Work.NEW, 0, 10_000, call -> door.leave(call, nowNanos)));
            }
            passNanos(MS / 2);
        }
        assertThat(started(pages)).isEqualTo(100);
    }

    @Test
    void aModestTenantStartsAtOnceBesideOneThatFloods() {
        unanswered(GREEDY, OWN, Work.BEGUN, 10_000);
        assertThat(unanswered(MODEST, OWN, Work.NEW, 100)).allMatch(call -> call.started);
    }

    @Test
    void aModestTenantIsNotRefusedThoughTheFloodHoldsFarMoreThanIsLeftAfterACut() {
        offer(50_000, 1, () -> 10 * MS);
        List<Caller> flood = unanswered(GREEDY, OWN, Work.BEGUN, 100_000);
        for (int review = 0; review < 15; review++) {
            for (int i = 0; i < 10; i++) {
                door.observe(flood.getFirst(), Door.Path.COMMIT, OWN, nowNanos + 1_000 * MS);
            }
            assertThat(unanswered(MODEST, OWN, Work.NEW, 1)).allMatch(call -> call.started);
            pass(100);
        }
    }

    @Test
    void aModestTenantsBurstWaitsOnlyForItsOwnCalls() {
        unanswered(GREEDY, OWN, Work.BEGUN, 10_000);
        List<Caller> burst = unanswered(MODEST, OWN, Work.NEW, FIRST + 1);
        assertThat(started(burst)).isEqualTo(FIRST);
        door.leave(burst.getFirst(), nowNanos);
        assertThat(started(burst)).isEqualTo(FIRST + 1);
    }

    /// Each tenant offers twice what is served.
    @Test
    void callsThatClaimToHaveBegunShutNoOtherBusyTenantOut() {
        int other = ClientIds.of("other", 4);
        List<Caller> honest = new ArrayList<>();
        for (int i = 0; i < 20_000; i++) {
            var _ = new Caller(GREEDY, OWN, Work.BEGUN, 0, 10_000, call -> call.commitAfter(serve(1_000), 0));
            honest.add(new Caller(other, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(serve(1_000), 0)));
            passNanos(MS / 2);
        }
        assertThat(started(honest.subList(8_000, 18_000))).as("of 5,000").isGreaterThan(1_250);
    }

    @Test
    void aTenantOfFewLargeCallsIsNotModest() {
        unanswered(GREEDY, OWN, Work.BEGUN, 2 * FIRST);
        List<Caller> large = new ArrayList<>();
        for (int i = 0; i < FIRST / 4; i++) {
            large.add(new Caller(MODEST, OWN, Work.NEW, 60_000, 10_000, call -> door.leave(call, nowNanos)));
            pass(1);
        }
        assertThat(large.getFirst().started).isTrue();
        assertThat(large.getLast().started).isFalse();
    }

    /// A stall leaves a queue whose calls are sent again, which trebles their cost.
    @Test
    void aCellThatFallsBehindIsNotKeptThere() {
        List<Caller> calls = new ArrayList<>();
        for (int i = 0; i < 3_000 * 20; i++) {
            busyUntilNanos += i == 3_000 ? 1_200 * MS : 0;
            calls.add(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> {
                boolean isLate = busyUntilNanos - nowNanos > 700 * MS;
                call.commitAfter(serve(isLate ? 5_000 / 3 : 5_000), 0);
            }));
            passNanos(1_000 * MS / 3_000);
        }
        pass(1_000);
        assertThat(calls.subList(57_000, 60_000).stream()
                        .allMatch(call -> call.delayMillis >= 0 && call.delayMillis < 100 && call.waitedNanos() == 0))
                .isTrue();
    }

    @Test
    void aTenantsConnectionsTakeTurns() {
        List<Caller> flood = unanswered(GREEDY, OWN, Work.NEW, 10_000);
        List<Caller> other = unanswered(ClientIds.of("greedy", 3), OWN, Work.NEW, 1);
        flood.subList(0, 2).forEach(call -> door.leave(call, nowNanos));
        assertThat(started(other)).isOne();
    }

    @Test
    void aFullCellHoldsUpOnlyTheCallsThatNeedIt() {
        List<Caller> slow = unanswered(GREEDY, OTHER, Work.NEW, FIRST);
        List<Caller> both = unanswered(GREEDY, BOTH, Work.NEW, 1);
        List<Caller> own = unanswered(GREEDY, OWN, Work.NEW, FIRST);
        assertThat(started(own)).isEqualTo(FIRST);

        door.leave(slow.getFirst(), nowNanos);
        assertThat(started(both)).as("it needs both").isZero();
        door.leave(own.getFirst(), nowNanos);
        assertThat(started(both)).isOne();
    }

    @Test
    void newWorkIsRefusedAfterASecondOrHalfItsDeadlineAndBegunWorkOnlyNearItsDeadline() {
        List<Caller> begun = unanswered(GREEDY, OWN, Work.BEGUN, 100_000);
        unanswered(GREEDY, OWN, Work.NEW, 1_000);
        Caller patient = new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, _ -> {});
        Caller hasty = new Caller(GREEDY, OWN, Work.NEW, 0, 100, _ -> {});

        pass(60);
        assertThat(hasty.refused).isTrue();
        pass(900);
        assertThat(patient.refused).isFalse();
        pass(50);
        assertThat(patient.refused).isTrue();
        pass(6_400);
        assertThat(begun.stream().anyMatch(call -> call.refused)).isFalse();
        pass(100);
        assertThat(begun.stream().allMatch(call -> call.started || call.refused))
                .isTrue();
        assertThat(throttles.current())
                .extracting(Throttle::getKind, Throttle::getTenant)
                .containsExactlyInAnyOrder(
                        tuple(Throttle.Kind.SLOWED, "greedy"), tuple(Throttle.Kind.REFUSED, "greedy"));
        pass(11_000);
        assertThat(throttles.current()).isEmpty();
    }

    @Test
    void parkedCallsShutNoOthersOut() {
        List<Caller> sound = new ArrayList<>();
        for (int millis = 0; millis < 4_000; millis++) {
            unanswered(GREEDY, OWN, Work.NEW, 10);
            sound.add(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(10 * MS, 0)));
            pass(1);
        }
        assertThat(started(sound)).isEqualTo(4_000);
        assertThat(sound.stream().skip(2_000).mapToLong(Caller::waitedNanos).max())
                .hasValue(0);
    }

    @Test
    void aSoundCallStartsAheadOfABurstOfParkedOnes() {
        nextGroups = "dead";
        List<Caller> parked = unanswered(GREEDY, OWN, Work.NEW, 4_000);
        nextGroups = "sound";
        Caller sound = new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(10 * MS, 0));
        pass(2_000);
        assertThat(sound.started).isTrue();
        assertThat(started(parked))
                .as("its answer shows that the first were parked")
                .isGreaterThan(2 * FIRST);
    }

    @Test
    void parkedCallsGetWhatSoundOnesLeave() {
        nextGroups = "dead";
        List<Caller> parked = unanswered(GREEDY, OWN, Work.NEW, 4_000);
        nextGroups = "sound";
        assertThat(offer(100, 2, () -> 10 * MS)).allMatch(call -> call.started);
        assertThat(started(parked)).isGreaterThan(4 * FIRST);
    }

    /// As after a restart of all nodes. Tentative reads are answered, but nothing commits.
    @Test
    void aCellThatCommitsNothingGetsOnePoolOfCallsAndAFewProbes() {
        List<Caller> submits = new ArrayList<>();
        for (int millis = 0; millis < 10_000; millis++) {
            submits.addAll(unanswered(GREEDY, OWN, Work.BEGUN, 2));
            var _ = new Caller(GREEDY, OWN, Work.FIRST_READ, 0, 10_000, read -> door.leave(read, nowNanos));
            pass(1);
        }
        assertThat(started(submits)).isLessThanOrEqualTo(2 * FIRST + 50 * CreditPool.PROBES);
        assertThat(door.shareOf(GREEDY, nowNanos)).isLessThanOrEqualTo(CreditPool.PROBES);
    }

    @Test
    void whenItsCallsTimeOutItGetsFewerAndWhenItAnswersAgainItGetsAll() {
        List<Caller> lost = new ArrayList<>();
        for (int millis = 0; millis < 10_000; millis++) {
            lost.add(new Caller(
                    GREEDY,
                    OWN,
                    Work.NEW,
                    0,
                    2_000,
                    call -> loop.schedule(2_000 * MS, () -> door.leave(call, nowNanos))));
            pass(1);
        }
        assertThat(started(lost.subList(4_000, 9_000))).as("in 5 s").isLessThan(FIRST);

        offer(10_000, 3, () -> 10 * MS);
        assertThat(offer(10_000, 1, () -> 10 * MS)).allMatch(call -> call.started && call.waitedNanos() == 0);
    }

    @Test
    void callsThatGiveNoSampleStillPassBesideAPoolOfParkedOnes() {
        unanswered(GREEDY, OWN, Work.NEW, FIRST);
        pass(2_000);
        for (int millis = 0; millis < 2_000; millis++) {
            assertThat(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> door.leave(call, nowNanos)).started)
                    .isTrue();
            pass(1);
        }
    }

    /// As on small machines, where a turn takes as long whatever it carries, and a few calls are lucky.
    @ParameterizedTest
    @ValueSource(ints = {1_200, 6_000})
    void callsThatTakeLongHoweverFewTheyAreDoNotShrinkThePool(int perSecond) {
        Random random = new Random(1);
        LongSupplier took = () -> (random.nextInt(20) == 0 ? 10 : 100 + random.nextInt(100)) * MS;
        offer(perSecond, 5, took);
        List<Caller> calls = offer(perSecond, 10, took);
        assertThat(calls.stream()
                        .filter(call -> call.started && call.waitedNanos() == 0)
                        .count())
                .isEqualTo(calls.size());
    }

    @Test
    void noSoundCallIsRefusedWhileCallsToADeadCollectionKeepComingAndTimingOut() {
        List<Caller> sound = new ArrayList<>();
        for (int millis = 0; millis < 8_000; millis++) {
            nextGroups = "dead";
            for (int i = 0; i < 4; i++) {
                var _ = new Caller(
                        GREEDY,
                        OWN,
                        Work.NEW,
                        0,
                        2_000,
                        call -> loop.schedule(2_000 * MS, () -> door.leave(call, nowNanos)));
            }
            nextGroups = "sound";
            if (millis % 4 == 0) {
                sound.add(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(10 * MS, 0)));
            }
            pass(1);
        }
        pass(2_000);
        assertThat(sound).allMatch(call -> call.started);
    }

    @Test
    void distanceIsNoDelay() {
        List<Caller> far = new ArrayList<>();
        for (int millis = 0; millis < 6_000; millis++) {
            for (int i = 0; i < 5; i++) {
                far.add(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(300 * MS, 1)));
            }
            pass(1);
        }
        pass(300);
        assertThat(far.stream().mapToLong(call -> call.delayMillis).max()).hasValue(0);
        assertThat(far.getLast().started).isTrue();
        assertThat(far.getLast().waitedNanos()).isZero();
    }

    @Test
    void aStandingQueueStaysADelayAndIsKeptShort() {
        List<Caller> calls = offer(3_000, 30, () -> serve(1_000));
        pass(2_000);

        List<Caller> served = calls.stream().filter(call -> call.started).toList();
        assertThat(served.size()).isBetween(30_000, 32_000);
        var delays = served.subList(5_000, 29_000).stream()
                .mapToLong(call -> call.delayMillis)
                .summaryStatistics();
        assertThat(delays.getMin()).isGreaterThan(30);
        assertThat(delays.getMax()).isLessThan(NANOSECONDS.toMillis(CreditPool.LATE_NANOS) + 10);
    }

    @Test
    void besideAModestTenantItIsKeptShorter() {
        List<Caller> modest = new ArrayList<>();
        for (int tenth = 0; tenth < 200; tenth++) {
            for (int i = 0; i < 300; i++) {
                var _ = new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(serve(1_000), 0));
                passNanos(MS / 3);
            }
            modest.add(new Caller(MODEST, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(serve(1_000), 0)));
        }
        pass(2_000);
        assertThat(modest.subList(50, 200)).allMatch(call -> call.delayMillis >= 0 && call.delayMillis < 150);
    }

    /// See "Past its ceiling" among the known issues. Nine calls in ten wait for a key, the longer the more are open,
    /// and so give no sample. The tenth is prompt, and makes the others look parked.
    @Test
    void knownIssueCallsThatWaitForEachOthersKeysAreLetInWithoutBound() {
        int[] open = {0};
        for (int i = 0; i < 50_000; i++) {
            boolean hasRival = i % 10 > 0;
            var _ = new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> {
                if (hasRival) {
                    loop.schedule(++open[0] * MS, () -> {
                        open[0]--;
                        door.leave(call, nowNanos);
                    });
                } else {
                    call.commitAfter(10 * MS, 0);
                }
            });
            passNanos(MS / 5);
        }
        assertThatThrownBy(() -> assertThat(open[0]).isLessThan(8 * FIRST)).isInstanceOf(AssertionError.class);
    }

    @Test
    void theQueueIsKeptShortWhileManySubmitsMeetARival() {
        areSubmits = true;
        List<Caller> calls = new ArrayList<>();
        Random random = new Random(1);
        for (int i = 0; i < 3_000 * 15; i++) {
            calls.add(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> {
                if (random.nextBoolean()) {
                    loop.schedule(serve(1_000), () -> door.leave(call, nowNanos));
                } else {
                    call.commitAfter(serve(1_000), 0);
                }
            }));
            passNanos(MS / 3);
        }
        assertThat(calls.stream()
                        .skip(15_000)
                        .mapToLong(call -> call.delayMillis)
                        .max()
                        .orElseThrow())
                .isBetween(30L, 100L);
    }

    /// Calls take 100 ms. Those that a stall has held up end over the next second and a half.
    @Test
    void oneStallDoesNotTakeThePoolToItsLeastSize() {
        offer(5_000, 5, () -> 100 * MS);
        long stalledNanos = nowNanos;
        Random random = new Random(1);
        List<Caller> calls = offer(
                5_000, 4, () -> 100 * MS + (nowNanos - stalledNanos < 300 * MS ? random.nextLong(1_500 * MS) : 0));
        pass(1_000);
        assertThat(started(calls)).as("of 20,000").isGreaterThan(19_000);
    }

    @Test
    void aDelayThatOthersCauseDoesNotShutTheDoor() {
        offer(2_000, 1, () -> 10 * MS);
        assertThat(started(offer(2_000, 10, () -> 200 * MS))).isEqualTo(20_000);
    }

    /// Its calls take 20 ms in the end, and at first up to 400 ms more, however few there are.
    @Test
    void aColdNodeIsNotCutToItsLeastSizeBeforeItHasShownItsRate() {
        long sinceNanos = nowNanos;
        Random random = new Random(1);
        List<Caller> calls = offer(6_000, 3, () -> {
            double cold = Math.exp((sinceNanos - nowNanos) / 1e9);
            return 20 * MS + (long) (400 * MS * cold * random.nextDouble());
        });
        pass(2_000);
        assertThat(started(calls)).isGreaterThan(17_000);
    }

    @Test
    void aPathThatHasGrownLongerIsLearnedEvenUnderLoad() {
        offer(5_000, 1, () -> 10 * MS);
        offer(5_000, 15, () -> 200 * MS);
        assertThat(started(offer(5_000, 1, () -> 200 * MS))).isEqualTo(5_000);
    }

    @Test
    void aSurgeAfterACalmIsNotAllLetThroughAtOnce() {
        offer(50_000, 2, () -> 10 * MS);
        offer(100, 5, () -> 10 * MS);
        assertThat(started(unanswered(GREEDY, OWN, Work.NEW, 10_000))).isEqualTo(FIRST);
    }

    @Test
    void creditsAreDividedOnlyAmongThoseWhoWaitFirstByTenant() {
        assertThat(door.shareOf(GREEDY, nowNanos)).isEqualTo(FIRST);
        unanswered(GREEDY, OWN, Work.BEGUN, 2 * FIRST);
        unanswered(ClientIds.of("many", 10), OWN, Work.NEW, FIRST);
        IntStream.range(10, 18).forEach(connection -> unanswered(ClientIds.of("many", connection), OWN, Work.NEW, 1));
        unanswered(GREEDY, OWN, Work.NEW, 1);

        assertThat(door.shareOf(GREEDY, nowNanos)).isEqualTo(FIRST / 2);
        assertThat(door.shareOf(ClientIds.of("many", 10), nowNanos)).isEqualTo(FIRST / 16);
        offer(100, 3, () -> 10 * MS);
        assertThat(door.shareOf(ClientIds.of("many", 10), nowNanos)).isEqualTo(FIRST);
    }

    /// One cell is slow, so the other's pool says nothing of how many calls would get in.
    @Test
    void whileCallsWaitClientsAreAskedForFewerButAModestOneIsNot() {
        for (int millis = 0; millis < 3_000; millis++) {
            unanswered(GREEDY, OTHER, Work.NEW, 1);
            var _ = new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(10 * MS, 0));
            pass(1);
        }
        assertThat(door.shareOf(GREEDY, nowNanos)).isEqualTo(FIRST / 4);
        assertThat(door.shareOf(MODEST, nowNanos)).isEqualTo(FIRST);
    }

    @Test
    void manyPromptReadsDoNotHideAQueueOfCommits() {
        List<Caller> commits = new ArrayList<>();
        for (int i = 0; i < 3_000 * 10; i++) {
            commits.add(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(serve(1_000), 0)));
            for (int reads = 0; reads < 5; reads++) {
                var _ = new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, read -> {
                    door.observe(read, Door.Path.READ, OWN, nowNanos);
                    door.leave(read, nowNanos);
                });
            }
            passNanos(1_000 * MS / 3_000);
        }
        assertThat(commits.stream()
                        .skip(10_000)
                        .mapToLong(call -> call.delayMillis)
                        .max()
                        .orElseThrow())
                .isBetween(1L, 300L);
    }

    @Test
    void onlyATransactionsFirstCallsAreNewWork() {
        ReadRequest.Builder read =
                ReadRequest.newBuilder().setTurn(Turn.newBuilder().setName("b"));
        assertThat(isNewWork(Call.newBuilder().setRead(read).build())).isTrue();
        assertThat(isNewWork(Call.newBuilder().setRead(read).setBegun(true).build()))
                .isFalse();
        read.getTurnBuilder().setRelease(true);
        assertThat(isNewWork(Call.newBuilder().setRead(read).build())).isFalse();

        Transaction.Builder submit = Transaction.newBuilder().setId("b");
        assertThat(isNewWork(Call.newBuilder().setSubmit(submit).build())).isTrue();
        assertThat(isNewWork(
                        Call.newBuilder().setSubmit(submit.setSinceMicros(1)).build()))
                .isFalse();
    }

    private static boolean isNewWork(Call call) {
        return ClientCall.of(call).isNewWork();
    }

    /// How long a call takes that joins a queue now.
    private long serve(int perSecond) {
        busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + 1_000 * MS / perSecond;
        return busyUntilNanos - nowNanos + 10 * MS;
    }

    private List<Caller> offer(int perSecond, int seconds, LongSupplier tookNanos) {
        List<Caller> calls = new ArrayList<>();
        for (int i = 0; i < perSecond * seconds; i++) {
            calls.add(new Caller(GREEDY, OWN, Work.NEW, 0, 10_000, call -> call.commitAfter(tookNanos.getAsLong(), 0)));
            passNanos(1_000 * MS / perSecond);
        }
        return calls;
    }

    private List<Caller> unanswered(int client, int[] cells, Work work, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> new Caller(client, cells, work, 0, 10_000, _ -> {}))
                .toList();
    }

    private static long started(List<Caller> calls) {
        return calls.stream().filter(call -> call.started).count();
    }

    private void pass(long millis) {
        passNanos(millis * MS);
    }

    private void passNanos(long nanos) {
        long end = nowNanos + nanos;
        while (!timers.isEmpty() && timers.element().dueNanos <= end) {
            Timer next = timers.remove();
            nowNanos = next.dueNanos;
            next.task.run();
        }
        nowNanos = end;
    }
}
