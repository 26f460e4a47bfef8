package io.landfall.torture;

import io.landfall.api.Faults.Stall.Step;
import io.landfall.torture.TortureNemesis.Fault;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;

/// Faults that each wait until a convoy is running, and then strike its leader.
final class ConvoyFaults {
    /// So many more show that the cell is gathered. A spread one fuses a few by chance.
    private static final int FUSED_IN_A_SECOND = 30;

    private final Run run;
    private final Nodes nodes;
    private final BothWays ways;
    private final RandomGenerator random;

    ConvoyFaults(Run run, Nodes nodes, BothWays ways, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.ways = ways;
        this.random = random;
    }

    List<Fault> all() {
        return List.of(
                episode("kill_the_leader", leader -> nodes.kill(List.of(leader))),
                episode("pause_the_leader", leader -> nodes.pause(List.of(leader))),
                episode("stop_the_leader", leader -> nodes.stop(List.of(leader))),
                episode("cut_off_the_leader", this::cutOff),
                episode("stall_a_group", this::stallAGroup),
                episode("kill_the_leader_of_a_stalled_group", leader -> killDuringAStall(leader, List.of(leader))),
                episode("kill_all_beside_a_stalled_group", leader -> killDuringAStall(leader, nodes.all())),
                episode("kill_two_followers", this::killTwoFollowers));
    }

    /// Before the faults' time begins, since a new cluster takes a while to gather.
    void awaitFusing() {
        var _ = run.await(() -> {
            long before = ways.fused();
            Crowd.sleepMillis(1000);
            return ways.fused() - before >= FUSED_IN_A_SECOND;
        });
    }

    private Fault episode(String name, IntConsumer strike) {
        return new Fault(name, () -> {
            awaitFusing();
            strike.accept(run.awaitLeader("ledger/0", -1));
            TortureNemesis.letItLast(random);
            nodes.heal();
        });
    }

    private void cutOff(int leader) {
        nodes.inject(this, "cut off " + leader, NetworkFaults.isolate(nodes.all(), List.of(leader)));
    }

    /// The other groups commit their shares of the same blocks.
    private void stallAGroup(int leader) {
        String group = random.nextInt(3) == 0
                ? "ledger/0"
                : run.collections().get(random.nextInt(run.collections().size()));
        nodes.inject(this, "stall the log of " + group, List.of(leader), Nodes.stall(Step.GROUP_WRITE, List.of(group)));
    }

    private void killDuringAStall(int leader, List<Integer> victims) {
        stallAGroup(leader);
        Crowd.sleepMillis(random.nextInt(100, 700));
        nodes.kill(victims);
        nodes.inject(this, "end of the stall", Map.of());
    }

    private void killTwoFollowers(int leader) {
        nodes.kill(nodes.shuffled(random).stream()
                .filter(node -> node != leader)
                .limit(2)
                .toList());
    }
}
