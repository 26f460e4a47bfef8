package io.landfall.simulator;

import io.landfall.simulator.Host.Trust;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.SimulatedProcess;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Takes nodes down and brings them back, as far as the [FaultBudget] allows.
final class Outages {
    private static final long STOP_LIMIT_NANOS = 3_000_000_000L;

    /// Two live processes with one node ID.
    private record Twins(Host older, Host newer, Runnable over) {}

    private final World world;
    private final SimulatedCluster cluster;
    private final FaultBudget budget;
    private final Diary diary;
    private final Map<Integer, List<Machine.Image>> oldDisks = new TreeMap<>();
    private final List<Twins> twins = new ArrayList<>();

    Outages(World world, SimulatedCluster cluster, FaultBudget budget, Diary diary) {
        this.world = world;
        this.cluster = cluster;
        this.budget = budget;
        this.diary = diary;
    }

    void crash(List<Host> hosts) {
        for (Host host : hosts) {
            host.machine.crash();
            cluster.restartLater(host);
        }
    }

    /// What SIGTERM does.
    void stop(Host host) {
        Machine machine = host.machine;
        SimulatedProcess process = machine.process();
        var nodeService = host.nodeService();
        Runnable exit = () -> {
            machine.crash();
            cluster.restartLater(host);
        };
        var _ = nodeService
                .handOver()
                .thenCompose(_ -> nodeService.finishSubmits())
                .thenRun(() -> process.after(1_000_000, exit));
        process.after(STOP_LIMIT_NANOS, exit);
    }

    void failDisk(Host host) {
        if (host.isUp()) {
            host.machine.disk().failAfter(world.random().nextInt(12));
            host.machine.process().whenEnded(() -> cluster.restartLater(host));
        }
        if (world.chance(0.5)) {
            interruptNextStart(host);
        }
    }

    /// The host's next start will fail part of the way through its changes to the data folder.
    private void interruptNextStart(Host host) {
        host.machine.folder().failAfter(world.random().nextInt(16));
    }

    void cutPower(List<Host> hosts) {
        for (Host host : hosts) {
            host.machine.losePower();
            budget.distrust(host, Trust.UNCONFIRMED);
            cluster.restartLater(host);
        }
    }

    boolean spoilDisk(Host host, Fault fault) {
        if (fault == Fault.OLD_DISK) {
            copyDisks();
        }
        if (!budget.maySpoil(host)) {
            return false;
        }
        kill(host);
        switch (fault) {
            case OLD_DISK -> {
                host.machine.restoreDisk(oldDisk(host));
                host.gotAnOldDisk();
            }
            case EMPTY_DISK -> host.machine.wipeDisk();
            default -> host.machine.disk().flipBit();
        }
        budget.distrust(host, Trust.BAD);
        cluster.restartLater(host);
        return true;
    }

    void kill(Host host) {
        if (world.chance(0.3)) {
            host.machine.losePower();
        } else {
            host.machine.crash();
        }
    }

    /// Some earlier copy of the host's disk. Now and then its log and its state are from different moments.
    Machine.Image oldDisk(Host host) {
        List<Machine.Image> images =
                oldDisks.computeIfAbsent(host.id(), _ -> new ArrayList<>(List.of(host.machine.copyDisk())));
        return world.chance(0.2) ? world.pick(images).withStateOf(world.pick(images)) : world.pick(images);
    }

    /// Keeps a copy of each member's disk, to go back to later.
    void copyDisks() {
        for (Host host : cluster.members()) {
            List<Machine.Image> images = oldDisks.computeIfAbsent(host.id(), _ -> new ArrayList<>());
            images.add(host.machine.copyDisk());
        }
    }

    boolean rotLog(Host host) {
        if (!host.isUp() || !budget.maySpoil(host)) {
            return false;
        }
        for (int flips = 0; flips < 8; flips++) {
            host.machine.disk().flipBit();
        }
        budget.distrust(host, Trust.BAD);
        host.distrustUntilRestart();
        return true;
    }

    boolean rotStore(Host host) {
        if (!budget.maySpoil(host) || !host.machine.rotStore()) {
            return false;
        }
        budget.distrust(host, Trust.BAD);
        if (world.chance(0.4)) {
            interruptNextStart(host);
        }
        return true;
    }

    /// Runs the node on another machine at the same addresses. The machine that it leaves keeps its power, its note
    /// and a copy of the folder. So a node that moves back may be started from that copy.
    void move(Host host) {
        Machine left = host.machine;
        left.crash();
        left.slowDisk(1);
        Machine former = host.formerMachine;
        boolean back = former != null && world.chance(0.8);
        host.formerMachine = left;
        host.machine = former != null && back ? former : cluster.newMachine(left.node());
        if (back && world.chance(0.7) && budget.maySpoil(host)) {
            diary.note("node " + host.id() + " moves back, to the folder that it left there");
            diary.count("moved_back_to_an_old_folder");
            host.distrustAsAnOlderRun();
            budget.distrust(host, Trust.BAD);
        } else {
            if (back && host.trust() == Trust.BAD) {
                host.gotAnOldDisk();
            }
            host.machine.restoreDisk(left.copyDisk());
            budget.distrust(host, Trust.UNCONFIRMED);
        }
        cluster.restartLater(host);
    }

    /// Starts the node on a second machine, from a copy or empty, while the first goes on. The second takes
    /// over the addresses, but the first keeps its connections and can open more. Together they count as one
    /// bad disk.
    boolean duplicate(Host older) {
        if (!older.isUp() || !twins.isEmpty() || !budget.maySpoil(older)) {
            return false;
        }
        Host newer = cluster.newHost(older.info());
        if (world.chance(0.7)) {
            newer.machine.restoreDisk(older.machine.copyDisk());
        }
        cluster.reinstate(newer);
        newer.start();
        budget.distrust(newer, Trust.BAD);
        newer.distrustWhile(() -> !twins.isEmpty());
        twins.add(new Twins(older, newer, cluster.beginChange()));
        return true;
    }

    /// Stops one of the two for good. If the older is kept, it has forgotten all that the newer did.
    void endDuplicates() {
        for (Twins pair : twins) {
            boolean keepOlder = world.chance(0.3) && cluster.isMember(pair.newer);
            diary.note("stop the " + (keepOlder ? "newer" : "older") + " process of node " + pair.older.id());
            kill(keepOlder ? pair.newer : pair.older);
            if (keepOlder) {
                cluster.reinstate(pair.older);
                pair.older.machine.reclaim(pair.older.info().getPeer());
                pair.older.distrustAsAnOlderRun();
                budget.distrust(pair.older, Trust.BAD);
                cluster.restartLater(pair.older);
            }
            pair.over.run();
        }
        twins.clear();
    }

    /// Switches on machines whose nodes are retired, with their own disks, with older copies, or empty.
    boolean restartRetired(List<Host> retired) {
        List<Host> hosts = retired.isEmpty() || world.chance(0.6) ? retired : List.of(world.pick(retired));
        boolean allEmpty = world.chance(0.4);
        for (Host host : hosts) {
            kill(host);
            boolean rolledBack = world.chance(0.5);
            if (allEmpty || world.chance(0.3)) {
                host.machine.wipeDisk();
            } else if (rolledBack) {
                host.machine.restoreDisk(oldDisk(host));
            }
            host.distrust(Trust.BAD);
            diary.note("start the retired node " + host.id());
            world.after(world.nanosBetween(Duration.ofMillis(1), Duration.ofSeconds(1)), () -> {
                if (!host.keptOff) {
                    host.start();
                }
            });
        }
        return !hosts.isEmpty();
    }
}
