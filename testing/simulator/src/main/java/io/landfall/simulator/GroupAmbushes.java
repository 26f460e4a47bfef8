package io.landfall.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/// Faults of several steps against the members of one group.
///
/// A member that forgets something does harm only while nobody else who knows it is there. Faults drawn one at
/// a time almost never arrange that, so these do. They run one at a time, and to their end unless the run heals
/// first.
final class GroupAmbushes {
    private final World world;
    private final SimulatedCluster cluster;
    private final SimulatedWorkload workload;
    private final Outages outages;
    private final Operator operator;
    private final Diary diary;
    private final BooleanSupplier healed;
    private boolean busy;

    GroupAmbushes(
            World world,
            SimulatedCluster cluster,
            SimulatedWorkload workload,
            Outages outages,
            Operator operator,
            Diary diary,
            BooleanSupplier healed) {
        this.world = world;
        this.cluster = cluster;
        this.workload = workload;
        this.outages = outages;
        this.operator = operator;
        this.diary = diary;
        this.healed = healed;
    }

    boolean isBusy() {
        return busy;
    }

    /// See [Fault#BARE_MAJORITY]. The fault strikes the third member once beforehand too, since some take two
    /// steps.
    boolean bareMajority(Consumer<Host> fault) {
        List<Host> voters = votersOfSomeGroup();
        if (busy || voters.size() < 5) {
            return false;
        }
        busy = true;
        Host pivot = voters.get(2);
        boolean twice = world.chance(0.4);
        if (twice) {
            fault.accept(pivot);
        }
        after(
                twice ? 3000 : 0,
                () -> writeWithout(voters.subList(0, 2), () -> {
                    Runnable back = takeOut(voters.subList(3, 5));
                    fault.accept(pivot);
                    after(world.random().nextInt(3000, 8000), () -> {
                        back.run();
                        busy = false;
                    });
                }));
        return true;
    }

    /// See [Fault#LATE_NODES].
    boolean lateNodes() {
        List<Host> voters = votersOfSomeGroup();
        if (busy || voters.size() < 5) {
            return false;
        }
        busy = true;
        List<Host> late = voters.subList(5 - world.random().nextInt(1, 4), 5);
        Runnable powerCut = () -> {
            diary.note("a power cut, after which " + ids(late) + " are late");
            outages.cutPower(cluster.members());
            late.forEach(host -> host.keptOff = true);
            after(world.random().nextInt(2000, 8000), () -> {
                operator.proceedWithoutTheMissing();
                late.forEach(host -> after(world.random().nextInt(6000), () -> switchOn(host)));
                after(6000, () -> busy = false);
            });
        };
        if (world.chance(0.6)) {
            writeWithout(voters.subList(0, 2), powerCut);
        } else {
            powerCut.run();
        }
        return true;
    }

    /// See [Fault#SCRAMBLE].
    boolean scramble(Consumer<Host> fault) {
        List<Host> moving = cluster.members().stream()
                .filter(host -> host.status().getGroupsMoving() > 0)
                .toList();
        List<Host> hosts = moving.size() > 5 && moving.size() < 10 ? moving : votersOfSomeGroup();
        if (busy || hosts.isEmpty()) {
            return false;
        }
        busy = true;
        redraw(hosts, fault, world.random().nextInt(3, 12));
        return true;
    }

    private void redraw(List<Host> hosts, Consumer<Host> fault, int times) {
        world.wires().heal();
        busy = times > 0;
        if (!busy) {
            return;
        }
        List<Host> side = hosts.stream().filter(_ -> world.chance(0.4)).toList();
        double spoiled = world.pick(List.of(0.0, 0.2, 0.6));
        for (Host from : hosts) {
            for (Host to : hosts) {
                if (side.contains(from) != side.contains(to) ? world.chance(0.8) : world.chance(spoiled)) {
                    if (world.chance(0.7)) {
                        world.wires().cut(from.site(), to.site());
                    } else {
                        world.wires().delay(from.site(), to.site(), Duration.ofMillis(world.pick(List.of(300, 3000))));
                    }
                }
            }
        }
        workload.burst();
        if (world.chance(0.25)) {
            fault.accept(world.pick(hosts));
        }
        long nanos = world.nanosBetween(Duration.ofMillis(20), Duration.ofSeconds(3));
        after((int) (nanos / 1_000_000), () -> redraw(hosts, fault, times - 1));
    }

    /// Keeps the hosts out while the others commit, and brings them back just as the next step is taken.
    void writeWithout(List<Host> laggards, Runnable next) {
        Runnable back = takeOut(laggards);
        int millis = world.random().nextInt(1500, 3500);
        for (int before = 150; before < 1000; before += 250) {
            after(millis - before, workload::burst);
        }
        after(millis, () -> {
            next.run();
            back.run();
        });
    }

    /// Returns what brings them back.
    private Runnable takeOut(List<Host> hosts) {
        diary.note("take out " + ids(hosts));
        boolean killed = world.chance(0.5);
        List<Integer> sites = hosts.stream().map(Host::site).toList();
        if (killed) {
            hosts.forEach(host -> host.keptOff = cluster.isMember(host) || host.keptOff);
            outages.crash(hosts);
        } else {
            sites.forEach(world.wires()::unplug);
        }
        return () -> {
            diary.note("bring back " + ids(hosts));
            sites.forEach(world.wires()::plugIn);
            hosts.forEach(this::switchOn);
        };
    }

    private void switchOn(Host host) {
        if (cluster.isMember(host)) {
            host.start();
        }
    }

    /// In a random order.
    List<Host> votersOfSomeGroup() {
        List<List<Host>> groups = List.copyOf(cluster.voters().values());
        List<Host> voters = new ArrayList<>(groups.isEmpty() ? List.of() : world.pick(groups));
        Collections.shuffle(voters, world.random());
        return voters;
    }

    static List<Integer> ids(List<Host> hosts) {
        return hosts.stream().map(Host::id).toList();
    }

    private void after(int millis, Runnable step) {
        world.after(MILLISECONDS.toNanos(millis), () -> {
            if (!healed.getAsBoolean()) {
                step.run();
            }
        });
    }
}
