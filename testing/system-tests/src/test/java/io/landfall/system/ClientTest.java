package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.api.Reason;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.client.Settings;
import io.landfall.client.Tx;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The Java client against real nodes.
class ClientTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5);

    final Landfall landfall = cluster.client();
    final String first = cluster.newCollection("first");
    private final String second = cluster.newCollection("second");

    /// A leader may move at any time, which costs a call or two. Chance would have four calls in five forwarded.
    @Test
    void callsGoStraightToTheirLeadersOnceThoseAreKnown() {
        Runnable book = () -> IntStream.range(0, 100)
                .forEach(_ -> assertThat(landfall.transact(
                                unique("direct"), tx -> tx.put(first, "n", tx.readInt(first, "n") + 1)))
                        .isInstanceOf(Outcome.Committed.class));
        cluster.awaitEvenLeaders();
        book.run();
        long before = cluster.counter("forwarded");
        book.run();
        long forwarded = cluster.counter("forwarded") - before;

        assertThat(before).isPositive();
        assertThat(forwarded).isLessThan(30);
    }

    @Test
    void aTransactionThatIsSlowToCrossIsNotStartedAgain() throws IOException {
        try (var link = new SlowUplink(cluster.nodes().node(0).api(), 150_000);
                Landfall far = Landfall.connect(
                                link.address(), Settings.defaults().withDiscovery(false))
                        .withDeadline(Await.LIMIT)) {
            var large = new Draft().put(first, "k", "x".repeat(900_000)).build(unique("large"));
            assertThat(far.submit(large)).isInstanceOf(Outcome.Committed.class);
            // The client gives up on a connection after 5 s of silence, and this takes 6 s to cross.
            assertThat(link.connections()).isOne();
        }
    }

    @Test
    void callsInFlightOnAKilledNodeEachLandOnce() {
        addWhile(() -> cluster.nodes().kill(cluster.leaderOf(first)));
    }

    @Test
    void callsInFlightOnAPausedNodeEachLandOnceEvenWhenItWakes() {
        int paused = cluster.leaderOf(first);
        long added = addWhile(() -> cluster.nodes().pause(paused));

        cluster.nodes().resume(paused);
        cluster.awaitQuiet();
        assertThat(cluster.clientOf(paused).read(first, "n").getInt()).isEqualTo(added);
    }

    @Test
    void callsInFlightOnANodeThatIsCutOffEachLandOnce() {
        addWhile(() -> cluster.partition(List.of(cluster.leaderOf(first))));
    }

    /// Uses `add`, which no revision check protects from being applied twice. Returns how many there were.
    private long addWhile(Runnable fault) {
        AtomicInteger done = new AtomicInteger();
        AtomicInteger stopAt = new AtomicInteger(Integer.MAX_VALUE);
        var clients = inParallel(50, () -> {
            while (done.get() < stopAt.get()) {
                Outcome outcome = landfall.transact(
                        UUID.randomUUID().toString(),
                        tx -> tx.add(first, "n", 1).add(second, "n", 1));
                assertThat(outcome).isInstanceOf(Outcome.Committed.class);
                done.incrementAndGet();
            }
            return true;
        });
        try {
            Await.until("some have committed", () -> done.get() > 200);
            fault.run();
        } finally {
            stopAt.set(done.get() + 500);
        }
        clients.forEach(CompletableFuture::join);
        assertThat(landfall.read(first, "n").getInt()).isEqualTo(done.get());
        assertThat(landfall.read(second, "n").getInt()).isEqualTo(done.get());
        return done.get();
    }

    @ParameterizedTest
    @CsvSource({"ALWAYS, PER_KEY", "ON_RETRY, PER_KEY", "NEVER, PER_KEY", "ALWAYS, WHOLE_COLLECTION"})
    void rivalsLoseNoUpdateAndSellExactlyTheStock(Settings.Turns turns, Settings.Checks checks) {
        landfall.transact(unique("stock"), tx -> tx.put(first, "stock", 20));
        Settings settings = Settings.defaults()
                .withTurns(turns)
                .withChecks(checks)
                .withDeadline(Await.LIMIT)
                .withPatience(Await.LIMIT);
        try (Landfall rivals = Landfall.connect(cluster.addresses(), settings)) {
            List<Outcome> outcomes = inParallel(30, () -> rivals.transact(unique("buy"), this::buy)).stream()
                    .map(CompletableFuture::join)
                    .toList();

            assertThat(outcomes).filteredOn(Outcome.Committed.class::isInstance).hasSize(20);
            assertThat(outcomes)
                    .filteredOn(o -> o instanceof Outcome.Lost lost && lost.gaveUp())
                    .hasSize(10);
        }
        assertThat(landfall.read(first, "stock").getInt()).isZero();
        assertThat(landfall.read(second, "sold").getInt()).isEqualTo(20);
    }

    @Test
    void anInsertWhoseKeyCameFromAStaleReadIsTriedAgain() {
        Outcome outcome = landfall.transact(unique("number"), tx -> {
            long next = tx.check(first, "next").getInt();
            if (tx.attempt() == 1) {
                landfall.transact(unique("rival"), rival -> rival.insert(second, "invoice/0", "rival"));
            } else {
                next++;
            }
            tx.insert(second, "invoice/" + next, "mine");
        });

        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        assertThat(landfall.scan(second, "invoice/").map(Entry::getText)).containsExactly("rival", "mine");
    }

    @Test
    void aNameIsNotDeclinedOnReadsThatNeverHeldTogether() {
        landfall.transact(unique("open"), tx -> tx.put(first, "funds", 50).put(second, "funds", 50));
        String transfer = unique("transfer");
        String longestName = unique("booking") + "é".repeat(120);
        Outcome outcome = landfall.transact(longestName, tx -> {
            long cash = tx.check(first, "funds").getInt();
            landfall.transact(transfer, rival -> rival.add(first, "funds", 1).add(second, "funds", -1));
            if (cash + tx.check(second, "funds").getInt() < 100) {
                tx.giveUp("no funds");
            } else {
                tx.insert(second, "booked", 1);
            }
        });

        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    }

    @Test
    void anInsertOfAnExistingKeyIsRefusedForGood() {
        landfall.transact(unique("earlier"), tx -> tx.insert(second, "order", "earlier"));
        List<Consumer<Tx>> functions = List.of(
                tx -> tx.insert(second, "order", "blind"),
                tx -> tx.insert(second, "order", tx.readInt(first, "another key")),
                tx -> tx.insert(second, "order", tx.readText(second, "order").orElseThrow()));

        for (Consumer<Tx> function : functions) {
            assertThat(landfall.transact(unique("later"), function))
                    .isInstanceOfSatisfying(Outcome.Lost.class, lost -> {
                        assertThat(lost.reason()).isEqualTo(Reason.EXISTS);
                        assertThat(lost.retryable()).isFalse();
                    });
        }
        assertThat(landfall.changes(second, 0)).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"1", "5"})
    void callingAgainAfterACrashReportsTheEarlierLandingEvenIfItTookTheLastUnit(int stock) {
        landfall.transact(unique("stock"), tx -> tx.put(first, "stock", stock));
        String name = unique("buy");
        Outcome earlier = landfall.transact(name, tx -> {
            tx.check(second, "price");
            if (tx.attempt() == 1) {
                landfall.transact(unique("rival"), rival -> rival.put(second, "price", 2));
            }
            buy(tx);
        });
        assertThat(earlier.id()).isEqualTo(name + "~2");

        try (Landfall restarted = Landfall.connect(cluster.addresses()).withDeadline(Await.LIMIT)) {
            assertThat(restarted.transact(name, this::buy)).isEqualTo(earlier);
        }
        assertThat(landfall.read(first, "stock").getInt()).isEqualTo(stock - 1);
    }

    @Test
    void callingAgainWhileTheCrashedCallIsStillOpenLandsOnce() {
        landfall.transact(unique("stock"), tx -> tx.put(first, "stock", 5));
        String name = unique("buy");
        cluster.setFaults(stall("", COMMIT));
        CompletableFuture<Outcome> crashed;
        try (Landfall doomed = Landfall.connect(cluster.addresses()).withDeadline(Await.LIMIT)) {
            crashed =
                    doomed.async().transact(name, tx -> CompletableFuture.completedFuture(tx.add(first, "stock", -1)));
            Await.until("it is open", () -> landfall.lookup(name).isPresent());
        }
        assertThat(crashed.join()).isInstanceOf(Outcome.Pending.class);

        var again =
                landfall.async().transact(name, tx -> CompletableFuture.completedFuture(tx.add(first, "stock", -2)));
        Await.during("the second call waits", Duration.ofMillis(500), () -> !again.isDone());
        cluster.heal();

        assertThat(again.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(landfall.read(first, "stock").getInt()).isEqualTo(4);
    }

    @Test
    void anAttemptThatLandedOutOfOrderIsFoundAndNotRepeated() {
        String name = unique("buy");
        Outcome earlier = landfall.submit(new Draft().add(first, "n", 1).build(name + "~7"));

        assertThat(landfall.transact(name, tx -> tx.add(first, "n", 1))).isEqualTo(earlier);
        assertThat(landfall.changes(first, 0).map(Change::getTransaction)).containsExactly(name + "~7");
    }

    @Test
    void aWriteThatComesAfterItsFunctionHasFinishedFails() {
        List<Draft> leaked = new ArrayList<>();
        landfall.transact(unique("late"), tx -> leaked.add(tx.put(first, "early", 1)));
        assertThatThrownBy(() -> leaked.getFirst().put(first, "late", 1))
                .hasMessageContaining("is no part of its transaction");
    }

    @Test
    void aCallThatGaveUpShutsOutALateSubmitAndALaterCall() {
        String name = unique("buy");
        assertThat(landfall.transact(name, this::buy)).isInstanceOf(Outcome.Lost.class);
        assertThat(landfall.submit(new Draft().add(second, "sold", 1).build(name)))
                .isInstanceOf(Outcome.Lost.class);

        landfall.transact(unique("stock"), tx -> tx.put(first, "stock", 1));
        assertThat(landfall.transact(name, this::buy).message()).isEqualTo("sold out");
        assertThat(landfall.read(second, "sold").getInt()).isZero();
        assertThat(landfall.transact(unique("buy"), this::buy)).isInstanceOf(Outcome.Committed.class);
    }

    private void buy(Tx tx) {
        long stock = tx.readInt(first, "stock");
        if (stock == 0) {
            tx.giveUp("sold out");
            return;
        }
        tx.put(first, "stock", stock - 1);
        tx.put(second, "sold", tx.readInt(second, "sold") + 1);
    }

    private static <T> List<CompletableFuture<T>> inParallel(int count, Supplier<T> task) {
        return IntStream.range(0, count)
                .mapToObj(_ -> CompletableFuture.supplyAsync(task, Thread::startVirtualThread))
                .toList();
    }
}
