package io.landfall.simulator;

import io.landfall.api.Faults;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.simulator.world.Wires;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/// Injects the plan's faults, each for a while, and many at once. Each comes in the middle of a burst of work.
final class Nemesis {
    static final long MOST_SKEW_MICROS = 60_000_000;
    static final double SLOWEST_CLOCK = 0.7;

    private final World world;
    private final Plan plan;
    private final Cluster cluster;
    private final Workload workload;
    private final Diary diary;
    private final Outages outages;
    private final Ambushes ambushes;
    private boolean healed;

    Nemesis(World world, Plan plan, Cluster cluster, Workload workload, Diary diary) {
        this.world = world;
        this.plan = plan;
        this.cluster = cluster;
        this.workload = workload;
        this.diary = diary;
        this.outages = new Outages(world, cluster, diary);
        this.ambushes = new Ambushes(world, cluster, workload);
        outages.copyDisks();
    }

    void start() {
        if (healed || plan.faults().isEmpty()) {
            return;
        }
        workload.burst();
        world.after(world.random().nextLong(25_000_000), () -> {
            Fault fault = world.pick(plan.faults());
            Host host = world.pick(cluster.members());
            if (!healed && inject(fault, host)) {
                diary.count("fault_" + fault.name().toLowerCase(Locale.ROOT));
                diary.note(fault + ", picking node " + host.id());
            }
        });
        world.after(world.random().nextLong(plan.faultGap().toNanos()), this::start);
    }

    /// A repair is over too soon for chance to hit it often.
    void beforeRepair() {
        if (!healed && plan.faults().contains(Fault.STRAND) && world.chance(0.2)) {
            ambushes.outliveCoordinator();
        }
    }

    /// Ends every fault, except that a dead node stays dead and clocks stay wrong.
    void heal() {
        healed = true;
        world.wires().heal();
        world.wires().setWeather(Wires.Weather.CALM);
        for (Host host : cluster.members()) {
            host.machine.slowDisk(1);
            host.machine.disk().repair();
            host.start();
            host.machine.process().resume();
            host.front().setFaults(Faults.getDefaultInstance());
        }
    }

    /// Returns false if the fault cannot happen now.
    private boolean inject(Fault fault, Host host) {
        switch (fault) {
            case CRASH -> outages.crash(List.of(host));
            case CRASH_ALL -> outages.crash(cluster.members());
            case DISK_FAILURE -> outages.failDisk(host);
            case POWER_LOSS -> {
                return outages.cutPower(List.of(host));
            }
            case POWER_LOSS_ALL -> {
                return outages.cutPower(cluster.members());
            }
            case OLD_DISK, EMPTY_DISK, FLIPPED_BIT -> {
                return outages.spoilDisk(host, fault);
            }
            case ROT -> {
                return outages.rot(host);
            }
            case REPLACE -> {
                return outages.replace(host);
            }
            case JOIN -> {
                return outages.operator().join();
            }
            case DRAIN -> {
                return outages.operator().drain(host);
            }
            case ABANDON -> {
                Duration replaceAfter = plan.settings().balancing().replaceAfter();
                return replaceAfter.compareTo(plan.length()) < 0 && outages.abandon(host, replaceAfter);
            }
            case SLOW_DISK -> {
                host.machine.slowDisk(world.pick(List.of(20, 200, 1000)));
                later("fast disk on node " + host.id(), () -> host.machine.slowDisk(1));
            }
            case PAUSE -> {
                if (!host.isUp()) {
                    return false;
                }
                SimulatedProcess process = host.machine.process();
                process.pause();
                later("resume node " + host.id(), process::resume);
            }
            case CLOCK_SKEW ->
                host.machine.skewClocks(
                        world.random().nextLong(-MOST_SKEW_MICROS, MOST_SKEW_MICROS),
                        world.random().nextDouble(SLOWEST_CLOCK, 1 / SLOWEST_CLOCK));
            case STEP_DOWN -> {
                if (!host.isUp()) {
                    return false;
                }
                host.front().stepDown();
            }
            case STALL -> stall(world.chance(0.5) ? List.of(host) : cluster.members());
            case BAD_WEATHER -> spoilWeather();
            case PARTITION, ONE_WAY_CUTS, SLOW_LINKS -> spoilLinks(fault, host);
            case DEPOSE -> ambushes.depose(host);
            case STRAND -> ambushes.strand(() -> inject(world.pick(plan.faults()), world.pick(cluster.members())));
            case OVERSLEEP -> ambushes.oversleep(host);
            case FALSE_DISCONNECT ->
                cluster.members().stream()
                        .filter(_ -> world.chance(0.7))
                        .forEach(told -> world.wires().hintDisconnected(told.id(), host.id()));
        }
        return true;
    }

    private void stall(List<Host> hosts) {
        int steps = Faults.Stall.Step.LEDGER_WRITE_VALUE;
        Faults.Stall.Builder stall = Faults.Stall.newBuilder()
                .setStepValue(
                        world.chance(0.4)
                                ? Faults.Stall.Step.COMMIT_VALUE
                                : world.random().nextInt(1, steps + 1));
        if (stall.getStepValue() <= Faults.Stall.Step.PART_REPLY_VALUE && world.chance(0.8)) {
            stall.setCollection(world.pick(workload.collections()));
        }
        diary.note("stall " + stall.getStep() + " " + stall.getCollection() + " on " + hosts.size() + " nodes");
        setFaults(hosts, Faults.newBuilder().addStalls(stall).build());
        later("end a stall", () -> setFaults(hosts, Faults.getDefaultInstance()));
    }

    private static void setFaults(List<Host> hosts, Faults faults) {
        hosts.stream().filter(Host::isUp).forEach(host -> host.front().setFaults(faults));
    }

    private void spoilWeather() {
        List<Double> chances = List.of(0.0, 0.02, 0.1, 0.3);
        Duration longest = Duration.ofMillis(world.pick(List.of(10, 300, 3000)));
        world.wires()
                .setWeather(new Wires.Weather(world.pick(chances), world.pick(chances), world.pick(chances), longest));
        later("calm weather", () -> world.wires().setWeather(Wires.Weather.CALM));
    }

    private void spoilLinks(Fault fault, Host host) {
        List<Host> side = cluster.members().stream()
                .filter(other -> other.id() == host.id() || world.chance(0.25))
                .toList();
        boolean outward = world.chance(0.5);
        double share = world.pick(List.of(0.6, 1.0));
        for (Host inside : side) {
            for (Host outside : cluster.members()) {
                if (side.contains(outside) || !world.chance(share)) {
                    continue;
                }
                int from = (outward ? inside : outside).id();
                int to = (outward ? outside : inside).id();
                switch (fault) {
                    case PARTITION -> world.wires().cutBothWays(from, to);
                    case ONE_WAY_CUTS -> world.wires().cut(from, to);
                    default -> world.wires().delay(from, to, Duration.ofMillis(world.pick(List.of(20, 100, 1500))));
                }
            }
        }
        later("heal the links", world.wires()::heal);
    }

    /// Mostly within a few seconds, but now and then after the default hold has run out.
    private void later(String what, Runnable undo) {
        long nanos =
                world.chance(0.1) ? 12_000_000_000L : world.nanosBetween(Duration.ofMillis(100), Duration.ofSeconds(5));
        world.after(nanos, () -> {
            if (!healed) {
                diary.note(what);
                undo.run();
            }
        });
    }
}
