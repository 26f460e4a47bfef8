package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Faults;
import io.landfall.api.Outcome;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.PartialsRequest;
import io.landfall.api.PartialsResponse;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.core.directory.Catalog;
import io.landfall.core.runtime.LongPolls;
import io.landfall.core.wire.Bytes;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A gateway holds nothing for a call that it has not charged to that call's client. All times are simulated.
class GatewayMemoryTest {
    private static final int SHARDS = 2;
    private static final List<String> COLLECTIONS = List.of("orders", "stock");
    private static final Duration A_SECOND = Duration.ofSeconds(1);

    private final World world = new World(1);
    private final Plan plan = Plans.idle(SHARDS, COLLECTIONS);
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);
    private final Requester requester = new Requester(ClientIds.of("client", 0));

    @BeforeEach
    void form() {
        Calls calls = new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(Duration.ofSeconds(20));
    }

    @Test
    void aListOfPartialsEndsItsPageWhereThereIsNoRoomToKeepItAndMissesNothing() {
        List<String> ids = List.of(makePartial(1, 300_000), makePartial(2, 10));
        assertThat(list("").getPartialsList()).extracting(Outcome::getId).isEqualTo(ids);

        gateway().node().orElseThrow().leaveMemory(2 << 20);
        PartialsResponse first = list("");
        assertThat(first.getPartialsList()).extracting(Outcome::getId).containsExactly(ids.getFirst());
        assertThat(list(first.getNextPageToken()).getPartialsList())
                .extracting(Outcome::getId)
                .containsExactly(ids.getLast());
    }

    @Test
    void aPageOfTheFeedIsRefusedIfThereIsNoRoomToKeepIt() {
        var _ = makePartial(1, 300_000);
        Call.Builder feed = Call.newBuilder().setPartialFeed(PartialFeedRequest.getDefaultInstance());
        gateway().node().orElseThrow().leaveMemory(100_000);
        assertThat(answer(feed).getFailure().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED.value());
        gateway().node().orElseThrow().leaveMemory(1 << 20);
        for (int i = 0; i < 10; i++) {
            assertThat(answer(feed).getPartialFeed().getEventsList()).hasSize(1);
        }
    }

    @Test
    void aPageOfTheFeedLeavesNoRequestOpenAtTheShardsThatHadNoNews() {
        List<Answer> page = send(
                Call.newBuilder().setPartialFeed(PartialFeedRequest.newBuilder().setWait(Durations.fromSeconds(50))));
        // Or the partial would come just as the other shard's wait runs out, and there might be nothing to cancel.
        world.runFor(Duration.ofMillis(LongPolls.LONGEST_WAIT_MILLIS / 2));
        var _ = makePartial(1, 10);
        assertThat(page.getFirst().getPartialFeed().getEventsList()).hasSize(1);
        assertThat(cluster.members().stream()
                        .mapToLong(host -> host.status().getCountersOrDefault("cancelled", 0))
                        .sum())
                .isOne();
    }

    @Test
    void aCallThatWaitsForTheDirectoryEndsWhenItsCallerGoes() {
        int cutOff = gateway().id();
        cluster.members().stream()
                .filter(other -> other.id() != cutOff)
                .forEach(other -> world.wires().cutBothWays(cutOff, other.id()));
        List<Answer> answers = send(Call.newBuilder()
                .setRead(ReadRequest.newBuilder().setCollection("unknown").addKeys("k")));
        world.runFor(A_SECOND);
        assertThat(answers).isEmpty();
        requester.leave();
        world.runFor(A_SECOND);
        assertThat(answers).hasSize(1);
    }

    private String makePartial(int shard, int bytes) {
        Catalog catalog = Catalog.founded(
                IntStream.range(0, 5)
                        .mapToObj(id -> new Catalog.Node(id, "", "", "", "m" + id))
                        .toList(),
                SHARDS);
        String id = IntStream.range(0, 100)
                .mapToObj(number -> "load-" + number)
                .filter(name -> catalog.shardOf(Bytes.of(name)) == shard)
                .findFirst()
                .orElseThrow();
        Faults.Builder stall = Faults.newBuilder();
        stall.addStallsBuilder().setStep(Faults.Stall.Step.COMMIT).setCollection("stock");
        cluster.members().forEach(host -> host.nodeService().setFaults(stall.build()));
        List<Answer> outcome =
                send(Call.newBuilder().setSubmit(puts(id, bytes, COLLECTIONS).setHold(Durations.ZERO)));
        world.runFor(A_SECOND);
        var _ = send(Call.newBuilder().setSubmit(puts("rival-of-" + id, 1, List.of("stock"))));
        world.runFor(A_SECOND);
        cluster.members().forEach(host -> host.nodeService().setFaults(Faults.getDefaultInstance()));
        world.runFor(Duration.ofSeconds(5));
        assertThat(outcome.getFirst().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.PARTIAL);
        return id;
    }

    private static Transaction.Builder puts(String id, int bytes, List<String> collections) {
        Transaction.Builder transaction = Transaction.newBuilder().setId(id);
        collections.forEach(collection -> transaction
                .addPartsBuilder()
                .setCollection(collection)
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey("k").setText("x".repeat(bytes))));
        return transaction;
    }

    private PartialsResponse list(String token) {
        return answer(Call.newBuilder().setPartials(PartialsRequest.newBuilder().setPageToken(token)))
                .getPartials();
    }

    private Answer answer(Call.Builder call) {
        List<Answer> answers = send(call);
        world.runFor(A_SECOND.multipliedBy(2));
        assertThat(answers).hasSize(1);
        return answers.getFirst();
    }

    private List<Answer> send(Call.Builder call) {
        List<Answer> answers = new ArrayList<>();
        gateway()
                .nodeService()
                .runnerFor(requester)
                .call(List.of(call.setDeadlineMillis(60_000).build()), answers::add);
        return answers;
    }

    /// It leads no shard, so that only its gateway is short of memory.
    private Host gateway() {
        return cluster.members().stream()
                .filter(host -> host.status().getGroupsList().stream()
                        .noneMatch(group -> group.getName().startsWith("ledger/") && group.getLeader() == host.id()))
                .findFirst()
                .orElseThrow();
    }
}
