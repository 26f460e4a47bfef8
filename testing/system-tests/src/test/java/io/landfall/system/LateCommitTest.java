package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.api.Faults.Stall.Step.PEND;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.landfall.api.Faults;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A transaction's COMMIT reaches orders, and is kept from lanes. Its own checks in lanes would pass to the end.
class LateCommitTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    private final Landfall landfall = cluster.client();
    private final String orders = cluster.newCollection("orders");
    private final String lanes = cluster.newCollection("lanes");

    @BeforeEach
    void openTheLane() {
        assertThat(landfall.submit(new Draft().put(lanes, "lane", "open").build(unique("open"))))
                .isInstanceOf(Outcome.Committed.class);
        cluster.awaitEvenLeaders();
        cluster.awaitQuiet();
    }

    @Test
    void closingALaneThatHasNoOrderAndBookingItWhileOpenDoNotBothCommit() {
        String close = unique("close");
        Outcome closed = overtake(
                new Draft().expect(orders, "order", 0).put(lanes, "lane", "closed"),
                close,
                new Draft().put(orders, "order", "2 pallets").expect(lanes, "lane", 1));

        assertThat(closed).isInstanceOfSatisfying(Outcome.Lost.class, lost -> {
            assertThat(lost.reason()).isEqualTo(Reason.OVERTAKEN);
            assertThat(lost.retryable()).isTrue();
        });
        assertThat(landfall.read(lanes, "lane").getText()).isEqualTo("open");
        assertThat(Command.landfall("outcome", close, "--cluster", cluster.addresses())
                        .out())
                .contains("LOST (overtaken)", "a rival for its keys committed first", "overtaken at lane");
    }

    @Test
    void twoWritersOfTheSameKeysDoNotEachWinOne() {
        Outcome ada = overtake(owner("ada"), unique("ada"), owner("bob"));

        assertThat(ada)
                .isInstanceOfSatisfying(
                        Outcome.Partial.class,
                        partial -> assertThat(partial.notLanded())
                                .extracting(PartOutcome::getCollection, PartOutcome::getReason, PartOutcome::getKey)
                                .containsExactly(tuple(lanes, Reason.OVERTAKEN, "owner")));
        assertThat(Stream.of(orders, lanes)
                        .map(each -> landfall.read(each, "owner").getText()))
                .containsOnly("bob");
        try (Tab tab = new Tab("http://" + cluster.nodes().node(0).api()).open()) {
            tab.lookUp(ada.id());
            tab.awaitText(".part.partial", "owner was taken by a rival, which committed first");
        }
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void aCommitAndItsAnswerGoRoundABrokenLink(boolean cutThere, boolean cutBack) {
        int collection = cluster.leaderOf(lanes);
        while (true) {
            cluster.setFaults(stall(lanes, COMMIT));
            String id = unique("booking");
            CompletableFuture<Outcome> outcome = submit(owner(id), id, 10);
            awaitOwnerOfOrders(id);
            int coordinator = cluster.onlyCoordinator();
            if (coordinator == collection) {
                cluster.heal();
                outcome.join();
                cluster.awaitQuiet();
                continue;
            }
            cluster.nodes().setFaults(collection, cut(coordinator, cutBack));
            cluster.nodes().setFaults(coordinator, cut(collection, cutThere));

            Landfall beside = cluster.clientOf(coordinator);
            Await.until(
                    "it commits over the broken link",
                    () -> beside.lookup(id).orElseThrow() instanceof Outcome.Committed);
            assertThat(cluster.leaderOf(lanes)).as("no election helped").isEqualTo(collection);
            return;
        }
    }

    /// Its lane is staged 4 s before its COMMIT is sent, which is lost for 8 s of a hold of 10 s.
    @Test
    void theHoldRunsFromTheCommitAndNotFromTheStaging() {
        cluster.setFaults(stall(orders, PEND));
        String id = unique("booking");
        CompletableFuture<Outcome> outcome = submit(owner(id), id, 10);
        Await.until(
                "its lane is staged",
                () -> landfall.lookup(id)
                        .filter(pending -> pending.parts().getLast().getState() == PartOutcome.State.STAGED)
                        .isPresent());
        CompletableFuture<Outcome> rival = submit(new Draft().put(lanes, "owner", "rival"), unique("rival"), 10);
        Await.during("it waits for orders", Duration.ofMillis(3_500), () -> !outcome.isDone());

        cluster.setFaults(stall(lanes, COMMIT));
        awaitOwnerOfOrders(id);
        long revoked = cluster.counter("revoked");
        Await.during("it keeps its lane", Duration.ofSeconds(8), () -> cluster.counter("revoked") == revoked);
        cluster.heal();

        assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(rival.join()).isInstanceOf(Outcome.Committed.class);
        assertThat(landfall.read(lanes, "owner").getText()).isEqualTo("rival");
    }

    /// The rival comes after the first one's hold, and commits. Returns the first one's outcome.
    private Outcome overtake(Draft first, String id, Draft rival) {
        cluster.setFaults(stall(lanes, COMMIT));
        CompletableFuture<Outcome> outcome = submit(first, id, 1);
        Await.until(
                "its lane is staged",
                () -> landfall.lookup(id)
                        .filter(pending -> pending.parts().stream()
                                .noneMatch(part -> part.getState() == PartOutcome.State.UNKNOWN))
                        .isPresent());
        Await.until("only its lane is open", () -> openParts() == 1);
        String rivalId = unique("rival");
        CompletableFuture<Outcome> rivalOutcome = submit(rival, rivalId, 60);
        Await.until(
                "the rival lands in orders",
                () -> landfall.changes(orders, 0)
                        .anyMatch(change -> change.getTransaction().equals(rivalId)));
        cluster.heal();

        assertThat(rivalOutcome.join()).isInstanceOf(Outcome.Committed.class);
        return outcome.join();
    }

    private long openParts() {
        return cluster.statuses().mapToLong(status -> status.getOpenParts()).sum();
    }

    private Draft owner(String name) {
        return new Draft().put(orders, "owner", name).put(lanes, "owner", name);
    }

    private void awaitOwnerOfOrders(String name) {
        Await.until(
                "orders lands", () -> landfall.read(orders, "owner").getText().equals(name));
    }

    private CompletableFuture<Outcome> submit(Draft draft, String id, int holdSeconds) {
        Transaction transaction = draft.toBuilder(id)
                .setHold(seconds(holdSeconds))
                .setTimeout(seconds(30))
                .build();
        return landfall.async().submit(transaction);
    }

    private static Faults cut(int to, boolean cut) {
        return Faults.newBuilder()
                .addLinks(Faults.Link.newBuilder().setNode(to).setCut(cut))
                .build();
    }
}
