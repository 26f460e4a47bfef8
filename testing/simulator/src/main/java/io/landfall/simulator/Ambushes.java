package io.landfall.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.api.Faults;
import io.landfall.api.Faults.Stall.Step;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/// Faults of several steps, aimed at moments that chance alone seldom finds. Healing cuts them short.
final class Ambushes {
    private final World world;
    private final SimulatedCluster cluster;
    private final SimulatedWorkload workload;

    Ambushes(World world, SimulatedCluster cluster, SimulatedWorkload workload) {
        this.world = world;
        this.cluster = cluster;
        this.workload = workload;
    }

    /// See [Fault#DEPOSE].
    void depose(Host host) {
        cluster.members().forEach(other -> world.wires().hintDisconnected(other.site(), host.site()));
        world.wires().isolate(host.site());
        for (int i = 0; i < 4; i++) {
            after(world.random().nextInt(2500), () -> {
                workload.burst();
                after(50, () -> workload.readEverythingAt(host));
            });
        }
        after(3000, world.wires()::heal);
    }

    /// The host's leaders ask their followers to confirm a read, and are paused. They wake to a second read after
    /// they have been replaced, just before the answers about the first arrive. Nearly any other fault or call
    /// would spoil that, so this runs the world itself, and needs a quiet cluster.
    void confirmLate(Host host) {
        var process = host.machine.process();
        List<Host> others =
                cluster.members().stream().filter(other -> !other.equals(host)).toList();
        // A leader does without its majority for longer than this.
        others.forEach(other -> world.wires().delay(other.site(), host.site(), Duration.ofMillis(1500)));
        workload.readEverythingAt(host);
        world.runFor(Duration.ofMillis(3));
        process.pause();
        others.forEach(other -> world.wires().hintDisconnected(other.site(), host.site()));
        world.wires().isolate(host.site());
        world.runFor(Duration.ofMillis(700));
        workload.writeEverywhereAt(world.pick(others));
        world.runFor(Duration.ofMillis(790));
        workload.readEverythingAt(host);
        world.runFor(Duration.ofMillis(5));
        process.resume();
        world.runFor(Duration.ofMillis(100));
        world.wires().heal();
    }

    /// See [Fault#OVERSLEEP].
    void oversleep(Host host) {
        String collection = world.pick(workload.collections());
        stallEverywhere(Step.PART_REPLY, collection);
        workload.burst();
        after(40, () -> {
            if (host.isUp()) {
                var process = host.machine.process();
                process.pause();
                after(world.random().nextInt(1500, 3000), process::resume);
            }
            stallEverywhere(Step.COMMIT, collection);
        });
        after(3500, () -> cluster.running().forEach(each -> each.nodeService().setFaults(Faults.getDefaultInstance())));
    }

    /// See [Fault#STRAND]. A rival needs the stranded part's key, but its own COMMIT must get through. So the stall
    /// is lifted from one node after another.
    void strand(Runnable anotherFault) {
        List<String> collections = new ArrayList<>(workload.collections());
        if (collections.size() < 2) {
            return;
        }
        Collections.shuffle(collections, world.random());
        stallEverywhere(Step.COMMIT, collections.get(1));
        for (int i = 0; i < 3; i++) {
            workload.bookAgainstARival(collections.get(0), collections.get(1));
        }
        cluster.running()
                .forEach(host -> after(world.random().nextInt(100, 400), () -> {
                    if (host.isUp()) {
                        host.nodeService().setFaults(Faults.getDefaultInstance());
                    }
                }));
        after(world.random().nextInt(200, 1200), anotherFault);
    }

    /// Keeps a repair that is about to start open, until its coordinator has a successor.
    void outliveCoordinator() {
        stallEverywhere(Step.COMMIT, "");
        after(
                150,
                () -> cluster.running().forEach(host -> {
                    if (world.chance(0.7)) {
                        host.nodeService().stepDown();
                    }
                }));
        after(600, () -> cluster.running().forEach(each -> each.nodeService().setFaults(Faults.getDefaultInstance())));
    }

    private void stallEverywhere(Step step, String collection) {
        Faults faults = Faults.newBuilder()
                .addStalls(Faults.Stall.newBuilder().setStep(step).setCollection(collection))
                .build();
        cluster.running().forEach(host -> host.nodeService().setFaults(faults));
    }

    private void after(int millis, Runnable step) {
        world.after(MILLISECONDS.toNanos(millis), () -> {
            if (!workload.hasStopped()) {
                step.run();
            }
        });
    }
}
