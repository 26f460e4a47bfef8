package io.landfall.system;

import static io.landfall.api.PartOutcome.State.LANDED;
import static io.landfall.api.PartOutcome.State.NOT_LANDED;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Entry;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.client.Settings;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// The protocol without faults, through the Java client.
class OutcomesTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5).withSteadyLeaders();

    private final Landfall landfall = cluster.client();
    private final String orders = cluster.newCollection("orders");
    private final String capacity = cluster.newCollection("capacity");
    private final String id = unique("booking");

    @Test
    void whatIsCommittedIsReadFromEveryNode() {
        Outcome.Committed outcome = commit(
                id,
                new Draft()
                        .insert(orders, "order/1", "2 pallets")
                        .put(orders, "label/1", new byte[] {0, -1})
                        .put(capacity, "lane", 8));

        assertThat(outcome.parts())
                .extracting(PartOutcome::getCollection, PartOutcome::getState, PartOutcome::getRevision)
                .containsExactly(tuple(orders, LANDED, 1L), tuple(capacity, LANDED, 1L));
        for (int node : cluster.running()) {
            Landfall any = cluster.clientOf(node);
            assertThat(any.read(orders, "order/1"))
                    .isEqualTo(Entry.newBuilder()
                            .setKey("order/1")
                            .setText("2 pallets")
                            .setRevision(1)
                            .setTransaction(id)
                            .build());
            assertThat(any.read(orders, "label/1").getBytes().toByteArray()).containsExactly(0, -1);
            assertThat(any.read(capacity, "lane").getInt()).isEqualTo(8);
            assertThat(any.resolve(id)).isEqualTo(outcome);
        }
    }

    @Test
    void nothingOfALossAppearsOrStaysReserved() {
        commit(unique("stock"), new Draft().put(capacity, "lane", 8));
        commit(unique("stock"), new Draft().put(capacity, "lane", 6));

        Outcome.Lost lost = lose(
                id,
                new Draft()
                        .put(orders, "order/1", "x")
                        .expect(capacity, "lane", 1)
                        .put(capacity, "lane", 0));

        assertThat(lost.reason()).isEqualTo(Reason.STALE);
        assertThat(lost.retryable()).isTrue();
        assertThat(lost.parts()).extracting(PartOutcome::getState).containsOnly(NOT_LANDED);
        assertThat(lost.parts().get(1).getKey()).isEqualTo("lane");
        cluster.awaitQuiet();
        assertThat(landfall.read(orders, "order/1").getRevision()).isZero();
        assertThat(landfall.changes(orders, 0)).isEmpty();
        assertThat(landfall.read(capacity, "lane").getInt()).isEqualTo(6);
        assertThat(landfall.lookup(id)).contains(lost);
    }

    @Test
    void aResendHasNoSecondEffect() {
        Transaction booking =
                new Draft().add(orders, "count", 1).add(capacity, "lane", -2).build(id);

        List<CompletableFuture<Outcome>> atOnce = IntStream.range(0, 20)
                .mapToObj(i -> cluster.clientOf(i % 5).async().submit(booking))
                .toList();
        Outcome first = atOnce.getFirst().join();

        assertThat(first).isInstanceOf(Outcome.Committed.class);
        assertThat(atOnce.stream().map(CompletableFuture::join)).containsOnly(first);
        cluster.awaitQuiet();
        assertThat(landfall.submit(booking)).isEqualTo(first);
        assertThat(landfall.read(orders, "count").getInt()).isEqualTo(1);
        assertThat(landfall.read(capacity, "lane").getInt()).isEqualTo(-2);
    }

    @Test
    void aLossStaysLostWhenItsCauseHasGone() {
        Draft booking = new Draft().add(capacity, "lane", -2, 0);
        Outcome.Lost lost = lose(id, booking);
        commit(unique("stock"), new Draft().put(capacity, "lane", 8));

        assertThat(lose(id, booking)).isEqualTo(lost);
        assertThat(landfall.read(capacity, "lane").getInt()).isEqualTo(8);
    }

    @Test
    void ofANamesAttemptsAtMostOneLands() {
        lose(id, new Draft().add(capacity, "lane", -2, 0));
        commit(id + "~2", new Draft().add(orders, "count", 1));

        Outcome.Lost third = lose(id + "~3", new Draft().add(orders, "count", 1));

        assertThat(third.reason()).isEqualTo(Reason.OTHER_ATTEMPT);
        assertThat(third.otherAttempt()).isEqualTo(id + "~2");
        assertThat(landfall.transact(id, tx -> tx.add(orders, "count", 1)).id()).isEqualTo(id + "~2");
        assertThat(landfall.read(orders, "count").getInt()).isEqualTo(1);
    }

    @Test
    void transactReportsALandingPastAnyLossAndTheLossStaysTheSame() {
        Draft soldOut = new Draft().add(capacity, "lane", -2, 0);
        Outcome.Lost lost = lose(id, soldOut);
        Outcome.Lost stale =
                lose(id + "s", new Draft().expect(capacity, "lane", 7).put(capacity, "lane", 0));
        Outcome landed = commit(id + "~5", new Draft().add(orders, "count", 1));
        Outcome landedPastStale = commit(id + "s~2", new Draft().add(orders, "count", 1));

        assertThat(landfall.transact(id, tx -> tx.add(capacity, "lane", -2, 0))).isEqualTo(landed);
        assertThat(landfall.transact(id, tx -> tx.add(orders, "count", 1))).isEqualTo(landed);
        assertThat(landfall.transact(id, tx -> tx.giveUp("sold out"))).isEqualTo(landed);
        assertThat(landfall.transact(id + "s", tx -> tx.add(orders, "count", 1)))
                .isEqualTo(landedPastStale);

        assertThat(lose(id, soldOut)).isEqualTo(lost);
        assertThat(landfall.lookup(id)).contains(lost);
        assertThat(landfall.lookup(id + "s")).contains(stale);
        assertThat(landfall.read(orders, "count").getInt()).isEqualTo(2);
    }

    @Test
    void attemptsThatRaceLandAtMostOnce() {
        List<CompletableFuture<Outcome>> attempts = IntStream.rangeClosed(2, 11)
                .mapToObj(n -> cluster.clientOf(n % 5)
                        .async()
                        .submit(new Draft()
                                .add(orders, "n", 1)
                                .add(capacity, "n", 1)
                                .build(id + "~" + n)))
                .toList();

        assertThat(attempts.stream().map(CompletableFuture::join))
                .filteredOn(outcome -> !(outcome instanceof Outcome.Lost))
                .singleElement()
                .isInstanceOf(Outcome.Committed.class);
        assertThat(landfall.read(orders, "n").getInt()).isEqualTo(1);
        assertThat(landfall.read(capacity, "n").getInt()).isEqualTo(1);
    }

    @Test
    void lookingUpAnUnknownIdDoesNotLoseIt() {
        assertThat(landfall.lookup(id)).isEmpty();
        commit(id, new Draft().put(orders, "order/1", "x"));
    }

    @Test
    void resolvingAnUnknownIdShutsOutALateSubmit() {
        assertThat(landfall.resolve(id)).isInstanceOf(Outcome.Lost.class);

        assertThat(lose(id, new Draft().put(orders, "order/1", "late")).reason())
                .isEqualTo(Reason.RESOLVED);
        cluster.awaitQuiet();
        assertThat(landfall.changes(orders, 0)).isEmpty();
        commit(id + "~2", new Draft().put(orders, "order/1", "again"));
    }

    @Test
    void aKeyCheckIgnoresOtherKeysButACollectionCheckDoesNot() {
        commit(unique("a"), new Draft().put(capacity, "lane", 8));
        long read = landfall.read(capacity, List.of("lane")).getRevision();
        commit(unique("b"), new Draft().put(capacity, "other lane", 1));

        assertThat(lose(
                                unique("c"),
                                new Draft().expectCollection(capacity, read).put(capacity, "lane", 7))
                        .reason())
                .isEqualTo(Reason.STALE);
        commit(unique("d"), new Draft().expect(capacity, "lane", read).put(capacity, "lane", 6));
        commit(unique("e"), new Draft().expectCollection(capacity, read + 2).put(capacity, "lane", 5));
    }

    @Test
    void aPartOfChecksAloneGuardsTheOthersAndChangesNothing() {
        commit(unique("open"), new Draft().put(capacity, "open", "yes"));

        commit(unique("a"), new Draft().expect(capacity, "open", 1).put(orders, "a", "x"));
        Outcome.Lost lost =
                lose(unique("b"), new Draft().expect(capacity, "open", 0).put(orders, "b", "x"));

        assertThat(lost.reason()).isEqualTo(Reason.EXISTS);
        assertThat(landfall.read(capacity, List.of("open")).getRevision()).isEqualTo(1);
        assertThat(landfall.scan(orders, "").map(Entry::getKey)).containsExactly("a");
    }

    @Test
    void aSellOutSellsExactlyTheStock() {
        commit(unique("stock"), new Draft().put(capacity, "lane", 50));

        List<Outcome> outcomes = inParallel(
                80,
                n -> landfall.transact(
                        id + n, tx -> tx.add(capacity, "lane", -1, 0).put(orders, "order/" + n, "1 pallet")));

        assertThat(outcomes).filteredOn(Outcome.Committed.class::isInstance).hasSize(50);
        assertThat(outcomes)
                .filteredOn(outcome -> outcome instanceof Outcome.Lost lost && lost.reason() == Reason.OUT_OF_BOUNDS)
                .hasSize(30);
        assertThat(landfall.read(capacity, "lane").getInt()).isZero();
        assertThat(landfall.scan(orders, "order/")).hasSize(50);
    }

    @Test
    void rivalsThatReadThenWriteAllGetThroughAndLoseNoUpdate() {
        Settings patient = Settings.defaults().withDeadline(Await.LIMIT).withPatience(Await.LIMIT);
        try (Landfall rivals = Landfall.connect(cluster.addresses(), patient)) {
            List<Outcome> outcomes = inParallel(
                    60,
                    n -> rivals.transact(id + n, tx -> {
                        for (String collection : n % 2 == 0 ? List.of(orders, capacity) : List.of(capacity, orders)) {
                            tx.put(collection, "count", tx.readInt(collection, "count") + 1);
                        }
                    }));

            assertThat(outcomes).hasOnlyElementsOfType(Outcome.Committed.class);
        }
        assertThat(landfall.read(orders, "count").getInt()).isEqualTo(60);
        assertThat(landfall.read(capacity, "count").getInt()).isEqualTo(60);
    }

    @Test
    void scansGoByPrefixOrRangeInPagesAndInByteOrder() {
        Draft draft = new Draft();
        List.of("b/2", "a", "b/\uD83D\uDEA2", "b/1", "b/\uFB01", "b/gone", "c")
                .forEach(key -> draft.put(orders, key, 1));
        commit(id, draft);
        commit(unique("delete"), new Draft().delete(orders, "b/gone"));

        ScanRequest.Builder scan =
                ScanRequest.newBuilder().setCollection(orders).setPrefix("b/").setLimit(3);
        ScanResponse first = landfall.scan(scan.build());
        ScanResponse second =
                landfall.scan(scan.setPageToken(first.getNextPageToken()).build());
        ScanResponse range = landfall.scan(ScanRequest.newBuilder()
                .setCollection(orders)
                .setStart("a")
                .setEnd("b/2")
                .build());

        assertThat(first.getEntriesList()).extracting(Entry::getKey).containsExactly("b/1", "b/2", "b/\uFB01");
        assertThat(first.getEntriesList()).extracting(Entry::getTransaction).containsOnly(id);
        assertThat(second.getEntriesList()).extracting(Entry::getKey).containsExactly("b/\uD83D\uDEA2");
        assertThat(second.getNextPageToken()).isEmpty();
        assertThat(range.getEntriesList()).extracting(Entry::getKey).containsExactly("a", "b/1");
    }

    @Test
    void changesGiveTheCommitOrderWithoutGaps() {
        commit(id + "a", new Draft().put(capacity, "lane", 8));
        lose(id + "b", new Draft().add(capacity, "lane", 5, 0, 10));
        commit(id + "c", new Draft().add(capacity, "lane", -3));
        commit(id + "d", new Draft().delete(capacity, "lane"));

        List<Change> changes = landfall.changes(capacity, 0).toList();

        assertThat(changes).extracting(Change::getRevision).containsExactly(1L, 2L, 3L);
        assertThat(changes).extracting(Change::getTransaction).containsExactly(id + "a", id + "c", id + "d");
        assertThat(changes.get(1).getWrites(0).getInt()).isEqualTo(5);
        assertThat(changes.get(2).getWrites(0).getDeleted()).isTrue();
        assertThat(landfall.changes(ChangesRequest.newBuilder()
                                .setCollection(capacity)
                                .setCursor(changes.getFirst().getCursor())
                                .setLimit(1)
                                .build())
                        .getChangesList())
                .containsExactly(changes.get(1));
    }

    private Outcome.Committed commit(String attempt, Draft draft) {
        return submit(attempt, draft, Outcome.Committed.class);
    }

    private Outcome.Lost lose(String attempt, Draft draft) {
        return submit(attempt, draft, Outcome.Lost.class);
    }

    private <T extends Outcome> T submit(String attempt, Draft draft, Class<T> expected) {
        Outcome outcome = landfall.submit(draft.build(attempt));
        assertThat(outcome).isInstanceOf(expected);
        return expected.cast(outcome);
    }

    private static List<Outcome> inParallel(int count, IntFunction<Outcome> booking) {
        return IntStream.range(0, count)
                .mapToObj(n -> CompletableFuture.supplyAsync(() -> booking.apply(n), Thread::startVirtualThread))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }
}
