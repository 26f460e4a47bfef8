package io.landfall.simulator;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.landfall.api.Faults;
import io.landfall.api.GroupStatus;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/// Strikes a convoy while blocks are on their way. A block lives for a few milliseconds, and a fault of a whole node
/// seldom leaves one in part, so faults that are drawn one at a time would hardly test how a convoy ends.
final class ConvoyAmbushes {
    private static final List<Fault> OF_THE_LEADER = List.of(
            Fault.CRASH,
            Fault.POWER_LOSS,
            Fault.PAUSE,
            Fault.DEPOSE,
            Fault.STEP_DOWN,
            Fault.STOP,
            Fault.ONE_WAY_CUTS,
            Fault.BAD_WEATHER);

    private static final int AWAITED = 3;

    private final World world;
    private final SimulatedCluster cluster;
    private final SimulatedWorkload workload;
    private final Diary diary;
    private final BiConsumer<Fault, Host> strike;

    ConvoyAmbushes(
            World world,
            SimulatedCluster cluster,
            SimulatedWorkload workload,
            Diary diary,
            BiConsumer<Fault, Host> strike) {
        this.world = world;
        this.cluster = cluster;
        this.workload = workload;
        this.diary = diary;
        this.strike = strike;
    }

    /// The first few each wait for a running convoy. The rest come at any time, until the workload stops.
    void play() {
        for (int i = 0; i < AWAITED && awaitFusing(); i++) {
            ambush();
            world.runFor(Duration.ofMillis(1600));
        }
        keepAmbushing();
    }

    private boolean awaitFusing() {
        long before = fused();
        return world.runUntilSeen(
                () -> fused() >= before + 3,
                Duration.ofSeconds(cluster.members().size() == 5 ? 10 : 2));
    }

    private long fused() {
        Map<String, Long> counts = new HashMap<>();
        cluster.addCountsTo(counts);
        return counts.getOrDefault("fused", 0L);
    }

    private void keepAmbushing() {
        after(world.random().nextInt(2_000_000, 8_000_000), () -> {
            ambush();
            keepAmbushing();
        });
    }

    private void ambush() {
        Host leader = busiestLeader();
        List<String> groups = groupsLedBy(leader);
        if (groups.isEmpty()) {
            return;
        }
        diary.count("convoy_ambushed");
        workload.flock();
        workload.burst();
        if (world.chance(0.4)) {
            after(world.random().nextInt(30_000), () -> strike.accept(world.pick(OF_THE_LEADER), leader));
            return;
        }
        // The other groups commit their shares of the same blocks.
        String group = world.pick(groups);
        after(world.random().nextInt(20_000), () -> {
            diary.note("stall the log of " + group + " on node " + leader.id());
            stall(
                    leader,
                    Faults.newBuilder()
                            .addStalls(Faults.Stall.newBuilder()
                                    .setStep(Faults.Stall.Step.GROUP_WRITE)
                                    .setCollection(group)));
        });
        int stalledMicros = world.pick(List.of(60_000, 300_000, 1_500_000));
        after(stalledMicros / 2, workload::flock);
        after(stalledMicros, () -> {
            if (world.chance(0.6)) {
                strike.accept(world.pick(OF_THE_LEADER), leader);
            }
            after(world.random().nextInt(5_000), () -> stall(leader, Faults.newBuilder()));
        });
    }

    private Host busiestLeader() {
        Host busiest = cluster.members().getFirst();
        for (Host host : cluster.members()) {
            busiest = groupsLedBy(host).size() > groupsLedBy(busiest).size() ? host : busiest;
        }
        return busiest;
    }

    private static List<String> groupsLedBy(Host host) {
        List<String> groups = new ArrayList<>();
        for (GroupStatus group : host.status().getGroupsList()) {
            if (group.hasLeader()
                    && group.getLeader() == host.id()
                    && !group.getName().startsWith("directory/")) {
                groups.add(group.getName());
            }
        }
        return groups;
    }

    private static void stall(Host host, Faults.Builder faults) {
        if (host.isUp()) {
            host.nodeService().setFaults(faults.build());
        }
    }

    private void after(int micros, Runnable step) {
        world.after(MICROSECONDS.toNanos(micros), () -> {
            if (!workload.hasStopped()) {
                step.run();
            }
        });
    }
}
