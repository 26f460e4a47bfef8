package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ChangesRequest;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.Retention;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// All times are simulated.
@ParameterizedClass
@ValueSource(booleans = {false, true})
class StaleRetentionTest {
    private static final Duration A_WHILE = Duration.ofSeconds(20);
    private static final List<String> COLLECTIONS = List.of("a", "b");

    private final World world = new World(1);
    private final Plan plan;
    private final SimulatedCluster cluster;
    private final Calls calls;

    StaleRetentionTest(boolean convoys) {
        NodeSettings settings = NodeSettings.defaults().withConvoys(convoys);
        plan = new Plan(5, 5, COLLECTIONS, 0, 0, 0, List.of(), Duration.ZERO, Duration.ZERO, 1 << 20, settings, true);
        cluster = new SimulatedCluster(world, plan);
        calls = new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
    }

    @Test
    void aLeaderThatCannotHearTheDirectoryDoesNotPruneByTheRetentionThatItLastHeard() {
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(A_WHILE);
        Host directory = leaderOf("directory/0");
        String collection = leaderOf("a").equals(directory) ? "b" : "a";
        Host leader = leaderOf(collection);
        keepChanges(directory, 2);

        world.wires().loseDetours();
        world.wires().cutBothWays(directory.id(), leader.id());
        keepChanges(directory, 3600);
        // Some of these have a coordinator that the leader can reach.
        Transaction.Builder write = Transaction.newBuilder();
        write.addPartsBuilder()
                .setCollection(collection)
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey("k").setText("v"));
        for (int name = 0; name < 5; name++) {
            ask(leader, Call.newBuilder().setSubmit(write.setId("t" + name)));
        }
        world.runFor(A_WHILE);

        // The directory moves gathered leaders off a node that it cannot hear.
        if (!plan.settings().protocol().convoys()) {
            assertThat(leaderOf(collection)).isEqualTo(leader);
        }
        Answer kept = ask(
                leader, Call.newBuilder().setChanges(ChangesRequest.newBuilder().setCollection(collection)));
        assertThat(kept.getChanges().getChangesList()).as("%s", kept).isNotEmpty();
    }

    /// Whichever node is wrong takes the call, and between them they lead every group.
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void twoClocksThatAreAYearAheadExpireNothingThatIsFreshButOldNamesStillExpire(int wrong) {
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(A_WHILE);
        long year = Duration.ofDays(365).toMillis();
        List.of(wrong, (wrong + 1) % 5)
                .forEach(node -> cluster.host(node).machine.skewClocks(year * 1000, 1));

        var set = cluster.host(wrong)
                .nodeService()
                .retain(Retention.newBuilder()
                        .setOutcomes(Durations.fromHours(1))
                        .build());
        world.runFor(A_WHILE);

        assertThat(set).isCompleted();
        for (int name = 0; name < 50; name++) {
            assertThat(submitNamed(0, name).getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
            assertThat(submitNamed(Duration.ofHours(2).toMillis(), name)
                            .getFailure()
                            .getMessage())
                    .contains("expired");
        }
    }

    @Test
    void aLeapOfAllClocksPrunesNothingFreshThoughTheNodeThatTookTheCallWasAhead() {
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(A_WHILE);
        long yearMicros = Duration.ofDays(365).toMillis() * 1000;
        cluster.host(0).machine.skewClocks(2 * yearMicros, 1);
        var set = cluster.host(0)
                .nodeService()
                .retain(Retention.newBuilder()
                        .setOutcomes(Durations.fromHours(1))
                        .setChanges(Durations.fromHours(1))
                        .build());
        world.runFor(A_WHILE);
        assertThat(set).isCompleted();
        submitNamed(0, 0);

        for (long skew : new long[] {yearMicros, 0}) {
            cluster.members().forEach(host -> host.machine.skewClocks(skew, 1));
            world.runFor(A_WHILE);
        }

        for (int name = 1; name < 20; name++) {
            assertThat(submitNamed(60_000, name).getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        }
        Answer kept = ask(
                cluster.host(0),
                Call.newBuilder().setChanges(ChangesRequest.newBuilder().setCollection("a")));
        assertThat(kept.getChanges().getChangesList()).as("%s", kept).hasSize(20);
    }

    @Test
    void aRequestThatArrivesLateDoesNotShortenARetentionThatWasSetSince() {
        cluster.members().forEach(Host::start);
        world.runFor(A_WHILE);
        Host directory = leaderOf("directory/0");
        Host far = cluster.host((directory.id() + 1) % 5);
        world.wires().delay(far.id(), directory.id(), Duration.ofMillis(400));
        var _ = far.nodeService()
                .retain(Retention.newBuilder()
                        .setChanges(Durations.fromSeconds(1))
                        .build());
        world.runFor(Duration.ofMillis(100));
        keepChanges(directory, 3600);

        assertThat(directory.status().getRetention().getChanges().getSeconds()).isEqualTo(3600);
    }

    @Test
    void norDoesOneThatWasHeldUpBeforeItReachedAnyNode() {
        cluster.members().forEach(Host::start);
        world.runFor(A_WHILE);
        Host node = cluster.host(0);
        Retention heldUp = Retention.newBuilder()
                .setChanges(Durations.fromSeconds(1))
                .setCatalogVersion(node.status().getCatalogVersion())
                .build();
        // This changes nothing, and still takes the other back.
        keepChanges(node, 0);
        var late = node.nodeService().retain(heldUp);
        world.runFor(A_WHILE);

        assertThat(node.status().getRetention().getChanges().getSeconds()).isZero();
        assertThat(late.exceptionNow()).hasMessageContaining("another request has just set the retention");
    }

    private Answer submitNamed(long ageMillis, int number) {
        long millis = cluster.members().stream()
                        .mapToLong(host -> host.machine.process().wallMicros() / 1000)
                        .min()
                        .orElseThrow()
                - ageMillis;
        Transaction.Builder write =
                Transaction.newBuilder().setId(new UUID(millis << 16 | 0x7000, Long.MIN_VALUE | number).toString());
        write.addPartsBuilder()
                .setCollection("a")
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey("k").setText("v"));
        return ask(cluster.host(0), Call.newBuilder().setSubmit(write));
    }

    private void keepChanges(Host via, int seconds) {
        var set = via.nodeService()
                .retain(Retention.newBuilder()
                        .setChanges(Durations.fromSeconds(seconds))
                        .build());
        world.runFor(A_WHILE);
        assertThat(set).isCompleted();
    }

    private Host leaderOf(String group) {
        return cluster.members().stream()
                .filter(host -> host.status().getGroupsList().stream()
                        .anyMatch(held ->
                                held.getName().equals(group) && held.hasLeader() && held.getLeader() == host.id()))
                .findFirst()
                .orElseThrow();
    }

    private Answer ask(Host host, Call.Builder call) {
        List<Answer> answers = new ArrayList<>();
        calls.send(host, call.setDeadlineMillis(5_000), result -> answers.add(result.heard()));
        world.runUntil(() -> !answers.isEmpty(), A_WHILE);
        return answers.getFirst();
    }
}
