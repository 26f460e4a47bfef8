package io.landfall.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.landfall.api.Faults;
import io.landfall.simulator.world.Ailment;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.simulator.world.Wires;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/// Injects the plan's faults, each for a while, and many at once. Each comes in the middle of a burst of work.
final class Nemesis {
    static final long MOST_SKEW_MICROS = 60_000_000;
    static final double SLOWEST_CLOCK = 0.7;

    private final World world;
    private final Plan plan;
    private final SimulatedCluster cluster;
    private final SimulatedWorkload workload;
    private final Diary diary;
    private final Outages outages;
    private final Operator operator;
    private final Ambushes ambushes;
    private final GroupAmbushes groupAmbushes;
    private boolean drawing = true;
    private boolean healed;
    private long nextCopyAmbushNanos;

    Nemesis(
            World world,
            Plan plan,
            SimulatedCluster cluster,
            SimulatedWorkload workload,
            Outages outages,
            Operator operator,
            Diary diary) {
        this.world = world;
        this.plan = plan;
        this.cluster = cluster;
        this.workload = workload;
        this.diary = diary;
        this.outages = outages;
        this.operator = operator;
        this.ambushes = new Ambushes(world, cluster, workload);
        this.groupAmbushes = new GroupAmbushes(world, cluster, workload, outages, operator, diary, () -> healed);
        outages.copyDisks();
    }

    void start() {
        if (!drawing || plan.faults().isEmpty()) {
            return;
        }
        workload.burst();
        world.after(world.random().nextLong(25_000_000), () -> {
            if (drawing) {
                strike(world.pick(plan.faults()), pickHost());
            }
        });
        world.after(world.random().nextLong(plan.faultGap().toNanos()), this::start);
    }

    /// Beside the plan's faults, if it has any.
    void splitBlocks(Archive archive) {
        if (!plan.faults().isEmpty()) {
            Consumer<Host> anyFault = host -> faultOfOneNode().accept(host);
            new BlockSplitter(world, cluster, workload, outages, archive, diary, anyFault, () -> healed).start();
        }
    }

    /// Runs the world for a while. Call before [#start], whose faults leave few convoys running.
    void ambushConvoys() {
        if (!plan.faults().isEmpty()) {
            new ConvoyAmbushes(world, cluster, workload, diary, (fault, host) -> {
                        if (drawing) {
                            strike(fault, host);
                        }
                    })
                    .play();
        }
    }

    /// Strikes the sender or the receiver of a copy that has just begun, since a quick one is over too soon for chance.
    void ambushCopies(Archive archive) {
        world.watchCopies((receiver, group) -> {
            if (!drawing || plan.faults().isEmpty() || world.nowNanos() < nextCopyAmbushNanos || !world.chance(0.3)) {
                return;
            }
            nextCopyAmbushNanos = world.nowNanos() + SECONDS.toNanos(1);
            boolean isAtTheSender = world.chance(0.7);
            world.after(
                    world.random().nextLong(2_000_000),
                    () -> cluster.running().stream()
                            .filter(host ->
                                    isAtTheSender ? leads(host, archive.nameOf(group)) : host.machine.equals(receiver))
                            .findFirst()
                            .filter(_ -> drawing)
                            .ifPresent(host -> {
                                diary.count("copy_ambushed");
                                faultOfOneNode().accept(host);
                            }));
        });
    }

    private static boolean leads(Host host, String group) {
        return host.status().getGroupsList().stream()
                .anyMatch(held -> held.getName().equals(group) && held.hasLeader() && held.getLeader() == host.id());
    }

    /// In a large cluster many nodes hold nothing, so most faults strike a member of some group.
    private Host pickHost() {
        List<Host> voters = world.chance(0.8) ? groupAmbushes.votersOfSomeGroup() : List.of();
        return world.pick(voters.isEmpty() ? cluster.members() : voters);
    }

    private void strike(Fault fault, Host host) {
        if (cluster.isMember(host) && inject(fault, host)) {
            diary.count("fault_" + fault.name().toLowerCase(Locale.ROOT));
            diary.note(fault + ", picking node " + host.id());
        }
    }

    /// One of the plan's faults for a single node, the same each time that it is used.
    private Consumer<Host> faultOfOneNode() {
        List<Fault> planned =
                plan.faults().stream().filter(Fault.OF_ONE_NODE::contains).toList();
        Fault fault = world.pick(planned.isEmpty() ? Fault.OF_ONE_NODE : planned);
        return host -> strike(fault, host);
    }

    /// Draws no more faults, and lets an ambush that has begun run to its end.
    void finish() {
        drawing = false;
        world.runUntilSeen(() -> !groupAmbushes.isBusy(), Duration.ofSeconds(30));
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
        outages.endDuplicates();
        world.wires().unmuteAll();
        world.wires().heal();
        world.wires().setWeather(Wires.Weather.CALM);
        for (Host host : cluster.everyHost()) {
            world.wires().plugIn(host.site());
            host.machine.slowDisk(1);
            cure(host);
            host.node().ifPresent(SimulatedNode::freeMemory);
            host.machine.disk().repair();
            host.machine.folder().repair();
            if (cluster.isMember(host)) {
                host.start();
            }
            if (host.machine.isUp()) {
                host.machine.process().resume();
            }
        }
        setFaults(cluster.everyHost(), Faults.getDefaultInstance());
    }

    /// Returns false if the fault cannot happen now.
    private boolean inject(Fault fault, Host host) {
        switch (fault) {
            case CRASH -> outages.crash(List.of(host));
            case CRASH_ALL -> outages.crash(cluster.members());
            case STOP -> {
                if (!host.isUp()) {
                    return false;
                }
                outages.stop(host);
            }
            case DISK_FAILURE -> outages.failDisk(host);
            case POWER_LOSS -> outages.cutPower(List.of(host));
            case POWER_LOSS_ALL -> outages.cutPower(cluster.members());
            case OLD_DISK, EMPTY_DISK, FLIPPED_BIT -> {
                return outages.spoilDisk(host, fault);
            }
            case ROT -> {
                return outages.rotLog(host);
            }
            case STORE_ROT -> {
                return outages.rotStore(host);
            }
            case MOVE -> outages.move(host);
            case DUPLICATE -> {
                if (!outages.duplicate(host)) {
                    return false;
                }
                later("end the duplicate", outages::endDuplicates);
            }
            case RETIRED_RETURN -> {
                return outages.restartRetired(operator.retired());
            }
            case LATE_NODES -> {
                return groupAmbushes.lateNodes();
            }
            case BARE_MAJORITY -> {
                return groupAmbushes.bareMajority(faultOfOneNode());
            }
            case SCRAMBLE -> {
                return groupAmbushes.scramble(faultOfOneNode());
            }
            case REPLACE -> {
                return operator.replace(host);
            }
            case JOIN -> {
                return operator.join();
            }
            case DRAIN -> {
                return operator.drain(host);
            }
            case ABANDON -> {
                return operator.abandon(host);
            }
            case SLOW_DISK -> {
                Machine machine = host.machine;
                machine.slowDisk(world.pick(List.of(20, 200, 1000)));
                later("fast disk on node " + host.id(), () -> machine.slowDisk(1));
            }
            case HUNG_DISK -> hangDisk(host.machine);
            case SICK_NODE -> sicken(host);
            case NO_MEMORY -> {
                long freeBytes = world.pick(List.of(0, 4 << 10, 16 << 10));
                List<SimulatedNode> nodes = (world.chance(0.5) ? List.of(host) : cluster.members())
                        .stream().flatMap(each -> each.node().stream()).toList();
                nodes.forEach(node -> node.leaveMemory(freeBytes));
                later("free the memory", () -> nodes.forEach(SimulatedNode::freeMemory));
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
                host.nodeService().stepDown();
            }
            case STALL -> stall(world.chance(0.5) ? List.of(host) : cluster.members());
            case BAD_WEATHER -> spoilWeather();
            case PARTITION, ONE_WAY_CUTS, FIREWALL, SLOW_LINKS -> spoilLinks(fault, host);
            case DEPOSE -> ambushes.depose(host);
            case STRAND -> ambushes.strand(() -> strike(world.pick(plan.faults()), pickHost()));
            case OVERSLEEP -> ambushes.oversleep(host);
            case FALSE_DISCONNECT ->
                cluster.members().stream()
                        .filter(_ -> world.chance(0.7))
                        .forEach(told -> world.wires().hintDisconnected(told.site(), host.site()));
        }
        return true;
    }

    private void sicken(Host host) {
        Ailment ailment = world.pick(List.of(Ailment.values()));
        diary.note("node " + host.id() + " is " + ailment);
        if (world.chance(0.5)) {
            host.machine.stolenShare = world.pick(List.of(0.0, 0.4, 0.9));
            host.machine.busyShare = world.pick(List.of(0.0, 0.5, 0.95));
        }
        ailment.strike(
                world, host.machine, cluster.members().stream().map(Host::site).toList());
        world.after(world.nanosBetween(Duration.ofSeconds(2), Duration.ofSeconds(12)), () -> cure(host));
    }

    private void cure(Host host) {
        host.machine.stolenShare = 0;
        host.machine.busyShare = 0;
        Ailment.cure(
                world,
                host.machine,
                cluster.everyHost().stream().map(Host::site).toList());
    }

    /// Mostly for long enough that the node is found stalled. It ends by itself, also after the healing.
    private void hangDisk(Machine machine) {
        Duration length = Duration.ofSeconds(world.pick(List.of(3, 7, 12)));
        boolean log = world.chance(0.6);
        if (log) {
            machine.hangLog(length);
        }
        if (!log || world.chance(0.4)) {
            machine.hangStore(length);
        }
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
        hosts.stream().filter(Host::isUp).forEach(host -> host.nodeService().setFaults(faults));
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
                int from = (outward ? inside : outside).site();
                int to = (outward ? outside : inside).site();
                switch (fault) {
                    case PARTITION -> world.wires().cutBothWays(from, to);
                    case ONE_WAY_CUTS -> world.wires().cut(from, to);
                    case FIREWALL -> world.wires().barConnections(from, to);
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
