package io.landfall.simulator.groups;

import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.simulator.world.Wires;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// One seed's faults, under load, followed by healing and a demand that every group converges.
///
/// It stays within what the groups promise to survive: at most two disks at a time are old, empty or damaged, and a
/// disk counts as such until its node is seen to have caught up.
final class FaultRun {
    private static final int FAULTS = 40;
    private static final int MAX_BAD_DISKS = 2;
    private static final int MAX_MACHINES = 8;

    private final Cluster cluster;
    private final World world;
    private final Map<Integer, Machine.Image> images = new TreeMap<>();
    private final Set<Integer> badDisks = new TreeSet<>();
    private final List<Runnable> faults = new ArrayList<>();

    FaultRun(long seed) {
        cluster = new Cluster(seed, 4, RaftSettings.tiny());
        world = cluster.world;
        // Each run leaves out some kinds of fault, so that the others come thicker.
        Stream.<Runnable>of(
                        this::crash,
                        this::crash,
                        this::cutPower,
                        this::cutAllPower,
                        this::pause,
                        this::partition,
                        this::cutLinks,
                        this::changeWeather,
                        this::slowDisk,
                        this::failDisk,
                        this::spoilDisk,
                        this::spoilDisk,
                        this::move,
                        this::stepDown,
                        this::falseHint)
                .filter(_ -> world.chance(0.7))
                .forEach(faults::add);
        faults.addAll(List.of(this::heal, this::restartOne, this::restartOne, this::copyDisk));
    }

    /// Lets each leader have this many calls outstanding.
    FaultRun withDepth(int depth) {
        cluster.depth = depth;
        return this;
    }

    Cluster run() {
        cluster.bootAll().awaitWrites(Duration.ofSeconds(30));
        cluster.await("the cluster has formed", Duration.ofSeconds(30), cluster::isSettled);
        for (int fault = 0; fault < FAULTS; fault++) {
            world.pick(faults).run();
            world.runFor(Duration.ofNanos(world.nanosBetween(Duration.ofMillis(5), Duration.ofSeconds(6))));
            badDisks.removeIf(node -> cluster.all(node, member -> !member.catchingUp() && member.leader() >= 0));
        }
        heal();
        cluster.awaitConvergence();
        cluster.await(
                "former members have retired",
                Duration.ofSeconds(30),
                () -> IntStream.range(0, cluster.machineCount())
                        .allMatch(node -> cluster.members().contains(node)
                                || cluster.status(node).isEmpty()));
        return cluster;
    }

    private Machine anyMachine() {
        return cluster.machine(anyNode());
    }

    private int anyNode() {
        return world.random().nextInt(cluster.machineCount());
    }

    private void crash() {
        Machine machine = anyMachine();
        machine.crash();
        if (world.chance(0.4)) {
            cluster.boot(machine.node());
        }
    }

    private void cutPower() {
        anyMachine().losePower();
    }

    private void cutAllPower() {
        IntStream.range(0, cluster.machineCount())
                .forEach(node -> cluster.machine(node).losePower());
        for (int spoiled = world.random().nextInt(3); spoiled > 0; spoiled--) {
            spoilDisk();
        }
        IntStream.range(0, cluster.machineCount())
                .filter(_ -> world.chance(0.9))
                .forEach(this::restart);
    }

    private void restartOne() {
        IntStream.range(0, cluster.machineCount())
                .filter(node -> !cluster.machine(node).isUp())
                .findFirst()
                .ifPresent(this::restart);
    }

    private void restart(int node) {
        Machine machine = cluster.machine(node);
        if (!machine.isUp()) {
            machine.configure(world.random().nextInt(1, 4), 16 << 10);
            machine.skewClocks(0, world.random().nextDouble(0.8, 1.25));
            cluster.boot(node);
        }
    }

    private void pause() {
        Machine machine = anyMachine();
        if (machine.isUp()) {
            SimulatedProcess process = machine.process();
            process.pause();
            world.after(world.nanosBetween(Duration.ofMillis(100), Duration.ofSeconds(8)), process::resume);
        }
    }

    private void partition() {
        world.wires().heal();
        Set<Integer> side = new TreeSet<>(List.of(anyNode(), anyNode()));
        for (int node = 0; node < cluster.machineCount(); node++) {
            for (int other : side.contains(node) ? Set.<Integer>of() : side) {
                world.wires().cutBothWays(node, other);
            }
        }
    }

    private void cutLinks() {
        for (int link = 0; link < 3; link++) {
            world.wires().cut(anyNode(), anyNode());
            world.wires()
                    .delay(
                            anyNode(),
                            anyNode(),
                            Duration.ofMillis(world.random().nextInt(400)));
        }
    }

    private void changeWeather() {
        RandomGenerator random = world.random();
        world.wires()
                .setWeather(new Wires.Weather(
                        random.nextDouble(0.2),
                        random.nextDouble(0.2),
                        random.nextDouble(0.2),
                        Duration.ofSeconds(10)));
    }

    private void slowDisk() {
        anyMachine().slowDisk(world.random().nextInt(1, 300));
    }

    private void failDisk() {
        Machine machine = anyMachine();
        if (machine.isUp()) {
            machine.disk().failAfter(world.random().nextInt(50));
        }
    }

    private void copyDisk() {
        Machine machine = anyMachine();
        images.put(machine.node(), machine.copyDisk());
    }

    private void spoilDisk() {
        Machine machine = anyMachine();
        if (badDisks.size() == MAX_BAD_DISKS && !badDisks.contains(machine.node())) {
            return;
        }
        badDisks.add(machine.node());
        machine.crash();
        Machine.Image image = images.get(machine.node());
        if (image != null && world.chance(0.6)) {
            machine.restoreDisk(image);
        } else if (world.chance(0.5)) {
            machine.wipeDisk();
        } else {
            machine.disk().flipBit();
        }
        if (world.chance(0.7)) {
            restart(machine.node());
        }
    }

    /// The one that joins may be new, or may have left before.
    private void move() {
        int joining = world.random().nextInt(Math.min(cluster.machineCount() + 1, MAX_MACHINES));
        if (!cluster.members().contains(joining)) {
            cluster.replace(world.pick(cluster.members()), joining);
            restart(joining);
        }
    }

    private void stepDown() {
        int node = anyNode();
        if (cluster.machine(node).isUp()) {
            var _ = cluster.node(node).stepDown();
        }
    }

    private void falseHint() {
        int accused = anyNode();
        IntStream.range(0, cluster.machineCount())
                .filter(_ -> world.chance(0.7))
                .forEach(told -> world.wires().hintDisconnected(told, accused));
    }

    private void heal() {
        world.wires().heal();
        world.wires().setWeather(Wires.Weather.CALM);
        for (int node = 0; node < cluster.machineCount(); node++) {
            Machine machine = cluster.machine(node);
            machine.slowDisk(1);
            if (machine.disk().hasFailed()) {
                machine.crash();
            }
            machine.disk().repair();
            restart(node);
            machine.process().resume();
        }
    }
}
