package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Faults;
import io.landfall.api.Faults.Stall.Step;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.Put;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/// `RESOURCE_EXHAUSTED` says that a call had no effect, but a leader refuses a gateway's resend without knowing what
/// the
/// first copy did. All times are simulated.
class RefusedResendTest {
    private static final List<String> COLLECTIONS = List.of("orders", "slow");
    private static final Duration A_MOMENT = Duration.ofMillis(300);
    private static final Faults.Stall ANSWERS =
            Faults.Stall.newBuilder().setStep(Step.OUTCOME_REPLY).build();
    private static final Faults.Stall SLOW_PENDS =
            Faults.Stall.newBuilder().setStep(Step.PEND).setCollection("slow").build();

    private final World world = new World(1);
    private final Plan plan = Plans.idle(1, COLLECTIONS);
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);
    private final Calls calls =
            new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));

    @Test
    void aSubmitThatHasLandedIsPendingIfThereIsNoRoomForItsResend() {
        cluster.members().forEach(Host::start);
        COLLECTIONS.forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(Duration.ofSeconds(20));

        stall(ANSWERS);
        List<Answer> booking = submit("booking", "orders", 1_000_000);
        world.runFor(Duration.ofSeconds(1));
        stall(ANSWERS, SLOW_PENDS);
        for (int i = 0; i < 50; i++) {
            var _ = submit("import-" + i, "slow", i < 30 ? 1_000_000 : 150_000);
            world.runFor(Duration.ofMillis(100));
        }
        world.runFor(Duration.ofSeconds(3));
        stall(SLOW_PENDS);
        world.runFor(Duration.ofSeconds(3));

        List<Answer> fresh = submit("fresh", "orders", 1_000_000);
        List<Answer> lookup =
                send(Call.newBuilder().setLookup(OutcomeRequest.newBuilder().setId("booking")));
        world.runFor(A_MOMENT);
        assertThat(lookup.getFirst().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(fresh.getFirst().getFailure().getCode()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED.value());
        assertThat(booking.getFirst().getFailure().getMessage()).isEmpty();
        assertThat(booking.getFirst().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.PENDING);
    }

    private List<Answer> submit(String id, String collection, int bytes) {
        Transaction.Builder transaction = Transaction.newBuilder().setId(id).setTimeout(Durations.fromSeconds(30));
        transaction
                .addPartsBuilder()
                .setCollection(collection)
                .addActionsBuilder()
                .setPut(Put.newBuilder().setKey(id).setText("x".repeat(bytes)));
        return send(Call.newBuilder().setSubmit(transaction));
    }

    private List<Answer> send(Call.Builder call) {
        List<Answer> answers = new ArrayList<>();
        calls.send(cluster.host(0), call.setDeadlineMillis(30_000), result -> answers.add(result.heard()));
        return answers;
    }

    private void stall(Faults.Stall... stalls) {
        Faults.Builder faults = Faults.newBuilder();
        Arrays.stream(stalls).forEach(faults::addStalls);
        cluster.members().forEach(host -> host.nodeService().setFaults(faults.build()));
    }
}
