package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.DrainRequest;
import io.landfall.api.Faults;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A shard's leadership goes back home about 3 s after it was sent away. Whatever is slow then, no plain submit may be
/// lost to that, nor to the leaving of a node that is shunned or drained. All times are simulated.
class HandoverForBalanceTest {
    private static final List<String> COLLECTIONS = List.of("orders", "lanes");

    private final World world = new World(1);
    private final Plan plan = new Plan(
            6,
            1,
            COLLECTIONS,
            0,
            0,
            0,
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            1 << 20,
            NodeSettings.defaults(),
            false);
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);
    private final Calls calls =
            new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
    private final List<Answer> answers = new ArrayList<>();
    private int submitted;

    @BeforeEach
    void form() {
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
        pass(20_000);
    }

    @AfterEach
    void switchOff() {
        cluster.switchOff();
    }

    /// Its own vote waits for its log, so it asks for the others' after the handover has run out of time.
    @ParameterizedTest
    @ValueSource(ints = {2_000, 2_250, 2_500, 2_750})
    void aSuccessorThatStandsLateCutsNothingOff(int hangsAfter) {
        goHome(home -> {
            pass(hangsAfter);
            home.machine.hangLog(Duration.ofMillis(1_700));
            pass(500);
            stallPends(true);
            submit(leader());
            pass(1_500);
            stallPends(false);
        });
    }

    @Test
    void aTransactionThatWaitsForASilentCollectionPutsItOff() {
        goHome(_ -> {
            stallPends(true);
            submit(leader());
            pass(20_000);
            stallPends(false);
        });
    }

    @Test
    void aShunnedNodeKeepsAShardUntilItsTransactionIsStaged() {
        Host home = shunLeaderWhileStaging();
        pass(10_000);
        stallPends(false);
        assertThat(world.runUntilSeen(() -> !answers.isEmpty() && !leads(home), Duration.ofSeconds(5)))
                .isTrue();
        assertThat(answers.getFirst().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
    }

    @Test
    void aShunnedNodeGivesUpAShardInTheEnd() {
        Host home = shunLeaderWhileStaging();
        pass(30_000);
        submit(home);
        assertThat(world.runUntilSeen(() -> !leads(home), Duration.ofSeconds(35)))
                .isTrue();
    }

    @Test
    void aDrainedNodeKeepsAShardUntilItsTransactionIsStaged() {
        Host drained = drainLeaderWhileStaging();
        pass(40_000);
        stallPends(false);
        assertThat(world.runUntilSeen(() -> !answers.isEmpty() && !leads(drained), Duration.ofSeconds(10)))
                .isTrue();
        assertThat(answers.getFirst().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
    }

    @Test
    void aDrainedNodeGivesUpAShardThatIsAlwaysStaging() {
        Host drained = drainLeaderWhileStaging();
        for (int i = 0; i < 9 && leads(drained); i++) {
            submit(drained);
            pass(10_000);
        }
        assertThat(leads(drained)).isFalse();
    }

    @Test
    void aStoppingNodeHandsOverWhatItStillLeadsWhileItWaitsForItsSubmits() {
        Host home = leader();
        var _ = home.nodeService().handOver();
        pass(10_000);
        assertThat(leads(home)).as("the shard has come home meanwhile").isTrue();
        stallPends(true);
        submit(home);
        pass(100);
        var _ = home.nodeService().finishSubmits();
        assertThat(world.runUntilSeen(() -> !leads(home), Duration.ofSeconds(2)))
                .isTrue();
    }

    private Host drainLeaderWhileStaging() {
        Host drained = leader();
        stallPends(true);
        submit(drained);
        pass(100);
        var _ = drained.nodeService()
                .drain(DrainRequest.newBuilder().setNode(drained.id()).build());
        return drained;
    }

    private Host shunLeaderWhileStaging() {
        Host home = leader();
        stallPends(true);
        submit(home);
        pass(100);
        cluster.members().stream()
                .filter(other -> other.id() != home.id())
                .forEach(other -> world.wires().delay(home.id(), other.id(), Duration.ofMillis(100)));
        assertThat(world.runUntilSeen(() -> !home.status().getShunned().isEmpty(), Duration.ofSeconds(20)))
                .isTrue();
        return home;
    }

    private void goHome(Consumer<Host> meanwhile) {
        Host home = leader();
        home.nodeService().stepDown();
        pass(500);
        assertThat(leads(home)).isFalse();
        meanwhile.accept(home);
        assertThat(world.runUntilSeen(() -> answers.size() == submitted && leads(home), Duration.ofMinutes(10)))
                .isTrue();
        assertThat(answers.stream().filter(answer -> answer.getOutcome().getOutcome() != Outcome.Kind.COMMITTED))
                .isEmpty();
        pass(2_000);
    }

    private void submit(Host via) {
        String id = "t" + submitted++;
        Transaction.Builder transaction = Transaction.newBuilder().setId(id).setTimeout(Durations.fromSeconds(60));
        COLLECTIONS.forEach(collection -> transaction
                .addPartsBuilder()
                .setCollection(collection)
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey(id).setInt(1)));
        Call.Builder call = Call.newBuilder().setSubmit(transaction).setDeadlineMillis(60_000);
        calls.send(via, call, result -> answers.add(result.heard()));
    }

    private void stallPends(boolean stalled) {
        Faults.Builder faults = Faults.newBuilder();
        if (stalled) {
            faults.addStallsBuilder().setStep(Faults.Stall.Step.PEND).setCollection("lanes");
        }
        cluster.members().forEach(host -> host.nodeService().setFaults(faults.build()));
    }

    private Host leader() {
        assertThat(world.runUntilSeen(() -> cluster.members().stream().anyMatch(this::leads), Simulation.PATIENCE))
                .isTrue();
        return cluster.members().stream().filter(this::leads).findFirst().orElseThrow();
    }

    private boolean leads(Host host) {
        return host.status().getGroupsList().stream()
                .anyMatch(
                        held -> held.getName().equals("ledger/0") && held.hasLeader() && held.getLeader() == host.id());
    }

    private void pass(int millis) {
        world.runFor(Duration.ofMillis(millis));
    }
}
