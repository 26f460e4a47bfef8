package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.PartialFeedRequest;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Waiting for news costs next to nothing, and still brings the news at once. All times are simulated.
class IdleFollowersTest {
    private static final int SHARDS = 2;

    private final World world = new World(1);
    private final Plan plan = Plans.idle(SHARDS, List.of("orders"));
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);

    @BeforeEach
    void form() {
        Calls calls = new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
        cluster.members().forEach(Host::start);
        new SimulatedWorkload(world, plan, calls).create("orders");
        world.runFor(Duration.ofSeconds(20));
    }

    @Test
    void aKeepAliveTakesOneRoundOfEachGroupAndNoResend() {
        long atFirst = count("round");
        world.runFor(Duration.ofMillis(5_300));
        long rounds = count("round");
        long withNobodyWaiting = rounds - atFirst;
        long resends = count("resend_joined");
        List<Answer> changes = send(follower(), changes(5), 15_000);
        List<Answer> partials = send(
                follower(),
                Call.newBuilder().setPartialFeed(PartialFeedRequest.newBuilder().setWait(Durations.fromSeconds(5))),
                15_000);
        world.runFor(Duration.ofMillis(4_900));
        assertThat(changes).isEmpty();
        assertThat(partials).isEmpty();

        world.runFor(Duration.ofMillis(400));
        assertThat(changes).singleElement().matches(Answer::hasChanges);
        assertThat(partials.getFirst().getPartialFeed().getCaughtUp()).isTrue();
        // A page of partials also begins with a round of each shard.
        assertThat(count("round") - rounds).isLessThanOrEqualTo(withNobodyWaiting + 1 + 2 * SHARDS);
        assertThat(count("resend_joined")).isEqualTo(resends);
    }

    @Test
    void aChangeEndsALongWaitAtOnce() {
        List<Answer> changes = send(follower(), changes(5), 15_000);
        world.runFor(Duration.ofSeconds(2));

        write();

        assertThat(changes.getFirst().getChanges().getChangesList()).hasSize(1);
    }

    @Test
    void aWaitGoesOnUnderANewLeaderAndEndsOnTime() {
        Host follower = follower();
        List<Answer> changes = send(follower, changes(6), 8_000);
        world.runFor(Duration.ofSeconds(3));
        cluster.host(leader()).machine.crash();

        world.runFor(Duration.ofMillis(3_300));

        assertThat(changes).singleElement().matches(Answer::hasChanges);
    }

    @Test
    void aChangeUnderANewLeaderEndsTheWaitAtOnce() {
        List<Answer> changes = send(follower(), changes(5), 15_000);
        world.runFor(Duration.ofMillis(500));
        cluster.host(leader()).machine.crash();
        world.runFor(Duration.ofMillis(2_500));

        write();

        assertThat(changes.getFirst().getChanges().getChangesList()).hasSize(1);
    }

    @Test
    void aLostRequestIsSentAgainWithinAShortDeadline() {
        Host follower = follower();
        world.wires().cut(follower.id(), leader());
        List<Answer> changes = send(follower, changes(5), 2_000);
        world.runFor(Duration.ofMillis(50));
        world.wires().heal();

        write();
        world.runFor(Duration.ofSeconds(2));

        assertThat(changes.getFirst().getChanges().getChangesList()).hasSize(1);
    }

    private void write() {
        Transaction.Builder put = Transaction.newBuilder().setId("booking");
        put.addPartsBuilder()
                .setCollection("orders")
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey("k").setText("v"));
        var _ = send(cluster.running().getFirst(), Call.newBuilder().setSubmit(put), 15_000);
        world.runFor(Duration.ofMillis(300));
    }

    private static Call.Builder changes(int waitSeconds) {
        return Call.newBuilder()
                .setChanges(ChangesRequest.newBuilder()
                        .setCollection("orders")
                        .setWait(Durations.fromSeconds(waitSeconds)));
    }

    private List<Answer> send(Host gateway, Call.Builder call, int deadlineMillis) {
        List<Answer> answers = new ArrayList<>();
        gateway.nodeService()
                .runnerFor(new Requester(ClientIds.of("client", 0)))
                .call(List.of(call.setDeadlineMillis(deadlineMillis).build()), answers::add);
        return answers;
    }

    private int leader() {
        return cluster.members().getFirst().status().getGroupsList().stream()
                .filter(group -> group.getName().equals("orders"))
                .findFirst()
                .orElseThrow()
                .getLeader();
    }

    private Host follower() {
        return cluster.host((leader() + 1) % 5);
    }

    private long count(String counter) {
        cluster.members().forEach(Host::refreshStatus);
        world.runFor(Duration.ofMillis(20));
        return cluster.members().stream()
                .mapToLong(host -> host.status().getCountersOrDefault(counter, 0))
                .sum();
    }
}
