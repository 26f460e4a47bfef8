package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.COMMIT;
import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.stall;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.landfall.api.Change;
import io.landfall.api.Collection;
import io.landfall.api.NodeStatus;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// Seven nodes hold groups on two sets of five. Without nodes 2, 3 and 4, one set has no majority and the other has.
/// The directory is on the first.
class NoMajorityTest {
    @RegisterExtension
    static final TestCluster cluster = new TestCluster(7).withSteadyLeaders();

    private static final List<Integer> LOST_NODES = List.of(2, 3, 4);

    private final Landfall landfall = cluster.clientOf(5);
    private String dead = "";
    private String alive = "";

    @BeforeEach
    void findACollectionOnEachSet() {
        for (int i = 0; i < 7; i++) {
            Collection collection = landfall.createCollection(unique("lanes"));
            if (collection.getMembersList().containsAll(LOST_NODES)) {
                dead = collection.getName();
            } else {
                alive = collection.getName();
            }
        }
        assertThat(List.of(dead, alive)).doesNotContain("");
        cluster.awaitEvenLeaders();
    }

    @Test
    void whatNeedsTheLostGroupsWaitsOrIsLostAndTheRestFlows() {
        LOST_NODES.forEach(cluster.nodes()::kill);
        Names names = sortNames(1200);

        List<Outcome> independent = submitAll(names.live().subList(0, 50), Await.LIMIT, alive);
        List<String> blockedIds = names.live().subList(50, 150);
        List<Outcome> blocked = submitAll(blockedIds, Await.LIMIT, alive, dead);
        List<Outcome> leaderless = submitAll(names.dead().subList(0, 50), Duration.ofSeconds(3), alive);
        List<Outcome> later = submitAll(names.live().subList(150, 200), Await.LIMIT, alive);

        assertThat(independent).hasOnlyElementsOfType(Outcome.Committed.class);
        assertThat(later).hasOnlyElementsOfType(Outcome.Committed.class);
        assertThat(blocked).hasOnlyElementsOfType(Outcome.Lost.class);
        assertThat(leaderless).hasOnlyElementsOfType(Outcome.Pending.class);
        assertThat(landfall.read(alive, "n").getInt()).isEqualTo(100);
        assertThatExceptionOfType(LandfallException.class)
                .as("a read without a majority")
                .isThrownBy(() ->
                        cluster.clientOf(0).withDeadline(Duration.ofSeconds(2)).read(dead, "n"));
        Await.until(
                "the losses leave nothing open, although one collection never heard of their end",
                () -> cluster.statuses()
                                .mapToLong(NodeStatus::getOpenTransactions)
                                .sum()
                        == 0);
        Command.Result status = Command.landfall("status", "--cluster", cluster.addresses(), "--json");
        assertThat(status.exit()).isEqualTo(1);
        assertThat(status.json().path("groups_not_serving"))
                .map(JsonNode::asText)
                .contains(dead)
                .doesNotContain(alive);

        cluster.nodes().up();

        cluster.awaitQuiet();
        List<String> landed = Stream.of(independent, later, leaderless)
                .flatMap(List::stream)
                .map(Outcome::id)
                .filter(id -> landfall.resolve(id) instanceof Outcome.Committed)
                .toList();
        assertThat(writers(alive)).containsExactlyInAnyOrderElementsOf(landed);
        assertThat(writers(dead)).isEmpty();
        assertThat(blockedIds).map(landfall::resolve).isEqualTo(blocked);
    }

    @Test
    void whatWasHalfCommittedStaysPendingAndFinishesWhenTheMajorityReturns() {
        cluster.setFaults(stall(dead, COMMIT));
        List<String> ids =
                IntStream.range(0, 60).mapToObj(_ -> unique("booking")).toList();
        try (Landfall caller = Landfall.connect(cluster.addresses())) {
            ids.forEach(id -> {
                var _ = caller.async()
                        .submit(booking(id, alive, dead).setTimeout(seconds(60)).build());
            });
            Await.until("each has half landed", () -> landfall.read(alive, "n").getInt() == ids.size());
        }
        LOST_NODES.forEach(cluster.nodes()::kill);
        cluster.heal();

        Landfall impatient = landfall.withDeadline(Duration.ofSeconds(3));
        assertThat(joinAll(ids.stream().map(impatient.async()::resolve))).hasOnlyElementsOfType(Outcome.Pending.class);

        cluster.nodes().start(LOST_NODES.getFirst());

        Await.until("the rest lands by itself", () -> landfall.read(dead, "n").getInt() == ids.size());
        assertThat(ids).map(landfall::resolve).hasOnlyElementsOfType(Outcome.Committed.class);
        assertThat(writers(alive)).containsExactlyInAnyOrderElementsOf(ids);
        assertThat(writers(dead)).containsExactlyInAnyOrderElementsOf(ids);
        cluster.awaitQuiet();
    }

    private record Names(List<String> live, List<String> dead) {}

    /// New names, by whether their ledger shard still answers.
    private Names sortNames(int count) {
        Await.until(
                "the surviving groups have leaders",
                () -> cluster.nodes().health().groups().stream().allMatch(group -> group.spare() < 0 || group.led()));
        List<String> names =
                IntStream.range(0, count).mapToObj(_ -> unique("booking")).toList();
        List<Boolean> answered = joinAll(names.stream()
                .map(name -> landfall.withDeadline(Duration.ofSeconds(5))
                        .async()
                        .lookup(name)
                        .handle((_, error) -> error == null)));
        return new Names(
                IntStream.range(0, count)
                        .filter(answered::get)
                        .mapToObj(names::get)
                        .toList(),
                IntStream.range(0, count)
                        .filter(i -> !answered.get(i))
                        .mapToObj(names::get)
                        .toList());
    }

    private List<Outcome> submitAll(List<String> ids, Duration deadline, String... collections) {
        return joinAll(ids.stream()
                .map(id -> landfall.withDeadline(deadline)
                        .async()
                        .submit(booking(id, collections).build())));
    }

    private static Transaction.Builder booking(String id, String... collections) {
        Draft draft = new Draft();
        Stream.of(collections).forEach(collection -> draft.add(collection, "n", 1));
        return draft.toBuilder(id);
    }

    private static <T> List<T> joinAll(Stream<CompletableFuture<T>> futures) {
        return futures.toList().stream().map(CompletableFuture::join).toList();
    }

    private List<String> writers(String collection) {
        return landfall.changes(collection, 0).map(Change::getTransaction).toList();
    }
}
