package io.landfall.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.api.GroupStatus;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Faults that part one group of a convoy from the others. A node's groups share its log and its packets, so faults of
/// whole nodes seldom leave a block in only some of them.
final class BlockSplitter {
    private static final int MOST_GROUPS = 64;

    /// What becomes of the convoy's leader while the block is in part.
    private enum Blow {
        /// It gives up by itself, or when the muted group's successor asks.
        NONE,
        CRASH,
        ANY_FAULT,
        STEP_DOWN,
        PAUSE,
        ISOLATE
    }

    private final World world;
    private final SimulatedCluster cluster;
    private final SimulatedWorkload workload;
    private final Outages outages;
    private final Archive archive;
    private final Diary diary;
    private final Consumer<Host> anyFault;
    private final BooleanSupplier healed;

    /// @param anyFault one that damages, wipes or stops a node
    BlockSplitter(
            World world,
            SimulatedCluster cluster,
            SimulatedWorkload workload,
            Outages outages,
            Archive archive,
            Diary diary,
            Consumer<Host> anyFault,
            BooleanSupplier healed) {
        this.world = world;
        this.cluster = cluster;
        this.workload = workload;
        this.outages = outages;
        this.archive = archive;
        this.diary = diary;
        this.anyFault = anyFault;
        this.healed = healed;
    }

    /// Strikes now and then, whenever some node has just fused a transaction.
    void start() {
        List<Host> hosts = cluster.running();
        List<Long> before = hosts.stream().map(BlockSplitter::fused).toList();
        workload.burst();
        after(300, () -> {
            List<Host> leaders = IntStream.range(0, hosts.size())
                    .filter(at -> hosts.get(at).isUp() && fused(hosts.get(at)) > before.get(at))
                    .mapToObj(hosts::get)
                    .toList();
            if (leaders.isEmpty()) {
                start();
            } else {
                splitABlock(world.pick(leaders));
                after(world.random().nextInt(1_000, 5_000), this::start);
            }
        });
    }

    private static long fused(Host host) {
        return host.status().getCountersOrDefault("fused", 0);
    }

    /// One group's entries reach only some of its followers, or their acknowledgements are lost.
    private void splitABlock(Host leader) {
        List<Integer> led = groupsLedBy(leader);
        if (led.isEmpty()) {
            return;
        }
        int group = world.pick(led);
        List<Host> others = new ArrayList<>(cluster.members());
        others.remove(leader);
        Collections.shuffle(others, world.random());
        boolean losesEntries = world.chance(0.6);
        for (Host other : others.subList(Math.min(world.random().nextInt(2), others.size()), others.size())) {
            world.wires().mute(group, (losesEntries ? leader : other).site(), (losesEntries ? other : leader).site());
        }
        Blow blow = world.pick(List.of(Blow.values()));
        diary.count("block_split");
        diary.note("mute " + archive.nameOf(group) + " at node " + leader.id() + ", and then " + blow);
        workload.burst();
        workload.burst();
        int millis = world.random().nextInt(5, 80);
        after(millis, () -> strike(blow, leader));
        if (world.chance(0.3)) {
            after(millis, () -> takeItsMajority(group));
        }
        after(millis + world.random().nextInt(3_000), () -> world.wires().unmute(group));
    }

    private void strike(Blow blow, Host leader) {
        if (!leader.isUp() || !cluster.isMember(leader)) {
            return;
        }
        switch (blow) {
            case NONE -> {}
            case CRASH -> outages.crash(List.of(leader));
            case ANY_FAULT -> anyFault.accept(leader);
            case STEP_DOWN -> leader.nodeService().stepDown();
            case PAUSE -> {
                var process = leader.machine.process();
                process.pause();
                world.after(world.nanosBetween(Duration.ofMillis(500), Duration.ofSeconds(4)), process::resume);
            }
            case ISOLATE -> {
                world.wires().isolate(leader.site());
                after(world.random().nextInt(500, 4_000), world.wires()::heal);
            }
        }
    }

    /// The other groups must then wait for it, if their leader is lost too.
    private void takeItsMajority(int group) {
        diary.count("convoy_group_silenced");
        for (Host from : cluster.members()) {
            cluster.members().forEach(to -> world.wires().mute(group, from.site(), to.site()));
        }
    }

    private List<Integer> groupsLedBy(Host host) {
        List<String> names = host.status().getGroupsList().stream()
                .filter(group -> group.hasLeader() && group.getLeader() == host.id())
                .map(GroupStatus::getName)
                .toList();
        return IntStream.rangeClosed(1, MOST_GROUPS)
                .filter(group -> names.contains(archive.nameOf(group)))
                .boxed()
                .toList();
    }

    private void after(int millis, Runnable step) {
        world.after(MILLISECONDS.toNanos(millis), () -> {
            if (!healed.getAsBoolean()) {
                step.run();
            }
        });
    }
}
