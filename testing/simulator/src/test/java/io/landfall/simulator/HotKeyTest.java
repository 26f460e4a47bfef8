package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Call;
import io.landfall.api.Check;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.ReadRequest;
import io.landfall.api.Transaction;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/// Rivals read and then write one key, and each also inserts into a second collection. The five nodes are far apart, so
/// that the hops decide how long the key is busy with each. All times are simulated.
class HotKeyTest {
    private static final Duration HOP = Duration.ofMillis(10);
    private static final int RIVALS = 8;
    private static final int BOOKINGS = 200;

    private final World world = new World(1);
    private final Plan plan = Plans.idle(3, List.of("stock", "orders"));
    private final SimulatedCluster cluster = new SimulatedCluster(world, plan);
    private final Calls calls =
            new Calls(world, cluster, new Diary(world, History.builder(Conditions.ANY_FAULTS), null));
    private int begun;
    private int committed;

    /// A round takes two hops, and the answer "staged" and the COMMIT take one each.
    @Test
    void withTentativeReadsTheKeyIsBusyForOneRoundAndTwoHops() {
        assertThat(hopsForEachBooking(true)).isLessThan(4.5);
    }

    @Test
    void withConfirmedReadsItIsBusyForTwoRoundsAndTheTripToTheClient() {
        assertThat(hopsForEachBooking(false)).isGreaterThan(7);
    }

    private double hopsForEachBooking(boolean tentative) {
        cluster.members().forEach(Host::start);
        plan.collections().forEach(new SimulatedWorkload(world, plan, calls)::create);
        world.runFor(Duration.ofSeconds(10));
        for (Host from : cluster.members()) {
            cluster.members().forEach(to -> world.wires().delay(from.id(), to.id(), HOP));
        }
        world.runFor(Duration.ofSeconds(5));

        long startNanos = world.nowNanos();
        for (int i = 0; i < RIVALS; i++) {
            world.after(i * 2 * HOP.toNanos(), () -> book(tentative));
        }
        assertThat(world.runUntil(() -> committed == BOOKINGS, Duration.ofSeconds(60)))
                .isTrue();
        double hops = (double) (world.nowNanos() - startNanos) / BOOKINGS / HOP.toNanos();
        cluster.switchOff();
        return hops;
    }

    /// No attempt may be lost: turns keep the rivals from making one another stale.
    private void book(boolean tentative) {
        if (begun == BOOKINGS) {
            return;
        }
        String name = "b" + begun++;
        long sinceMicros = world.nowNanos() / 1000;
        var read =
                ReadRequest.newBuilder().setCollection("stock").addKeys("lane").setTentative(tentative);
        read.getTurnBuilder().setName(name).setSinceMicros(sinceMicros).setDatedByPing(true);
        calls.send(Call.newBuilder().setDeadlineMillis(10_000).setRead(read), seen -> {
            Entry lane = seen.heard().getRead().getEntries(0);
            var transaction = Transaction.newBuilder()
                    .setId(name)
                    .setSinceMicros(sinceMicros)
                    .setDatedByPing(true);
            transaction
                    .addPartsBuilder()
                    .setCollection("stock")
                    .addChecks(Check.newBuilder().setKey("lane").setRevision(lane.getRevision()))
                    .addActionsBuilder()
                    .setPut(Put.newBuilder().setKey("lane").setInt(lane.getInt() + 1));
            transaction
                    .addPartsBuilder()
                    .setCollection("orders")
                    .addActionsBuilder()
                    .setPut(Put.newBuilder().setKey(name).setText(name));
            calls.send(Call.newBuilder().setDeadlineMillis(10_000).setSubmit(transaction), result -> {
                assertThat(result.outcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
                committed++;
                book(tentative);
            });
        });
    }
}
