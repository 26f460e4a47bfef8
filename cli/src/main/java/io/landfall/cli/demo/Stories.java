package io.landfall.cli.demo;

import com.google.protobuf.util.Durations;
import io.landfall.api.Faults;
import io.landfall.api.LongPending;
import io.landfall.api.OverviewRequest;
import io.landfall.api.PartOutcome;
import io.landfall.cli.demo.Narrator.Line;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// Real faults on the demo's real nodes. Both stories stop a booking half-way, by losing every COMMIT to one capacity
/// collection. They end differently because only one has a rival.
public final class Stories {
    private static final String ORDERS = "orders-001";
    private static final String INVOICES = "invoices-001";
    private static final String CAPACITY = "capacity-001";
    private static final String LANE = "lane/HAM-LIS";
    /// Shorter than the default, so that nobody has to wait, and so that the other bookings outlast the fault.
    private static final Duration SHORT_HOLD = Duration.ofSeconds(2);

    private static final Duration LONG_HOLD = Duration.ofSeconds(30);
    private static final Duration TIME_TO_READ = Duration.ofSeconds(2);
    private static final Duration TIME_TO_LOOK = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final LocalCluster cluster;
    private final Landfall landfall;
    private int number = 80;

    public Stories(LocalCluster cluster, Landfall landfall) {
        this.cluster = cluster;
        this.landfall = landfall.withDeadline(PATIENCE);
    }

    void play(Story story, Consumer<Line> say) {
        String id = "freight-" + ++number;
        if (running().size() < cluster.members().size()) {
            throw new IllegalStateException("a node is down; start it first");
        }
        try {
            switch (story) {
                case KILL_A_COORDINATOR -> killACoordinator(id, say);
                case CUT_CAPACITY_OFF -> cutCapacityOff(id, say);
            }
        } finally {
            heal();
        }
    }

    private void killACoordinator(String id, Consumer<Line> say) {
        CompletableFuture<Outcome> outcome = landHalf(id, LONG_HOLD, say);
        int coordinator = await(() -> coordinatorOf(id));
        cluster.kill(coordinator);
        heal();
        say.accept(new Line("Its coordinator is node %d. That has just had a kill -9.".formatted(coordinator), ""));
        say.accept(new Line(
                "Another node found %s in the ledger and finished it: %s. Bookings go on with four nodes."
                        .formatted(id, nameOf(outcome.join())),
                id));
        pause(TIME_TO_LOOK);
        say.accept(new Line("Starting node %d again.".formatted(coordinator), ""));
        cluster.start(coordinator);
        await(() -> Optional.of(cluster.health()).filter(health -> health.failuresTolerated() == 2));
        say.accept(new Line("It has caught up, and any two nodes may fail again.", ""));
    }

    private void cutCapacityOff(String id, Consumer<Line> say) {
        CompletableFuture<Outcome> outcome = landHalf(id, SHORT_HOLD, say);
        pause(SHORT_HOLD);
        say.accept(new Line(
                "Its hold of %d s is over. Two-phase commit would keep the pallets locked; capacity may free them."
                        .formatted(SHORT_HOLD.toSeconds()),
                ""));
        pause(TIME_TO_READ);
        String rival = "rival-" + number;
        var _ = submit(rival, LONG_HOLD);
        await(() -> stateIn(CAPACITY, rival).filter(PartOutcome.State.STAGED::equals));
        say.accept(new Line("%s reserves those two pallets, and the link heals.".formatted(rival), rival));
        heal();
        Outcome ended = outcome.join();
        say.accept(new Line(
                ended instanceof Outcome.Partial
                        ? "%s is partial: ordered and invoiced, but with no room. Open it to see why.".formatted(id)
                        : "%s was quicker than its rival after all: %s.".formatted(id, nameOf(ended)),
                id));
    }

    /// Returns once the invoice has landed, while capacity is staged and no COMMIT can reach it.
    private CompletableFuture<Outcome> landHalf(String id, Duration hold, Consumer<Line> say) {
        landfall.transact("restock-" + number, tx -> tx.put(CAPACITY, LANE, 2));
        setFaults(Faults.newBuilder()
                .addStalls(Faults.Stall.newBuilder()
                        .setStep(Faults.Stall.Step.COMMIT)
                        .setCollection(CAPACITY))
                .build());
        CompletableFuture<Outcome> outcome = submit(id, hold);
        await(() -> stateIn(INVOICES, id).filter(PartOutcome.State.LANDED::equals));
        say.accept(new Line(
                "%s takes a lane's last two pallets. Its invoice lands, but commits cannot reach %s."
                        .formatted(id, CAPACITY),
                id));
        return outcome;
    }

    private CompletableFuture<Outcome> submit(String id, Duration hold) {
        Draft booking = new Draft()
                .insert(ORDERS, "order/" + id, "2 pallets, Hamburg to Lisbon")
                .insert(INVOICES, "invoice/" + id, "EUR 950")
                .add(CAPACITY, LANE, -2, 0);
        return landfall.async()
                .submit(booking.toBuilder(id)
                        .setHold(Durations.fromMillis(hold.toMillis()))
                        .setTimeout(Durations.fromMillis(LONG_HOLD.toMillis()))
                        .build());
    }

    private Optional<PartOutcome.State> stateIn(String collection, String id) {
        return landfall.lookup(id).stream()
                .flatMap(outcome -> outcome.parts().stream())
                .filter(part -> part.getCollection().equals(collection))
                .map(PartOutcome::getState)
                .findFirst();
    }

    private Optional<Integer> coordinatorOf(String id) {
        return cluster.admin(0).overview(OverviewRequest.getDefaultInstance()).getLongPendingList().stream()
                .filter(pending -> pending.getId().equals(id))
                .map(LongPending::getCoordinator)
                .findFirst();
    }

    private void heal() {
        setFaults(Faults.getDefaultInstance());
    }

    private void setFaults(Faults faults) {
        running().forEach(node -> cluster.setFaults(node, faults));
    }

    private List<Integer> running() {
        return cluster.members().stream().filter(cluster::isRunning).toList();
    }

    private static String nameOf(Outcome outcome) {
        return outcome.getClass().getSimpleName().toLowerCase(Locale.ROOT);
    }

    private static <T> T await(Supplier<Optional<T>> source) {
        long limit = System.nanoTime() + PATIENCE.toNanos();
        for (; System.nanoTime() - limit < 0; pause(Duration.ofMillis(100))) {
            Optional<T> found = source.get();
            if (found.isPresent()) {
                return found.get();
            }
        }
        throw new IllegalStateException("the cluster took too long; is this machine very busy?");
    }

    private static void pause(Duration time) {
        try {
            Thread.sleep(time);
        } catch (InterruptedException e) {
            throw new IllegalStateException("the demo is stopping", e);
        }
    }
}
