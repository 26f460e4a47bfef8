package io.landfall.simulator;

import io.landfall.simulator.Host.Trust;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/// Takes nodes down and brings them back, within what the design promises to survive with no operator.
final class Outages {
    /// The design's *r*.
    private static final int MAX_BAD_DISKS = 2;

    /// While a node is dead for good, a cold start would wait for it, so only one other may be unconfirmed.
    private static final int MAX_UNCONFIRMED_BESIDE_THE_DEAD = 1;

    private final World world;
    private final Cluster cluster;
    private final Diary diary;
    private final Map<Integer, List<Machine.Image>> oldDisks = new TreeMap<>();
    private final Operator operator;
    private boolean replacing;

    Outages(World world, Cluster cluster, Diary diary) {
        this.world = world;
        this.cluster = cluster;
        this.diary = diary;
        operator = new Operator(world, cluster, diary, this::restartLater);
    }

    Operator operator() {
        return operator;
    }

    void crash(List<Host> hosts) {
        for (Host host : hosts) {
            host.machine.crash();
            restartLater(host);
        }
    }

    void failDisk(Host host) {
        if (host.isUp()) {
            host.machine.disk().failAfter(world.random().nextInt(12));
            host.machine.process().whenEnded(() -> restartLater(host));
        }
    }

    boolean cutPower(List<Host> hosts) {
        if (!mayDistrust(hosts)) {
            return false;
        }
        for (Host host : hosts) {
            host.machine.losePower();
            host.distrust(Trust.UNCONFIRMED);
            restartLater(host);
        }
        return true;
    }

    boolean spoilDisk(Host host, Fault fault) {
        List<Machine.Image> images = oldDisks.computeIfAbsent(host.id(), _ -> new ArrayList<>());
        if (fault == Fault.OLD_DISK) {
            copyDisks();
        }
        if (!maySpoil(host)) {
            return false;
        }
        if (world.chance(0.3)) {
            host.machine.losePower();
        } else {
            host.machine.crash();
        }
        switch (fault) {
            case OLD_DISK -> host.machine.restoreDisk(world.pick(images));
            case EMPTY_DISK -> host.machine.wipeDisk();
            default -> host.machine.disk().flipBit();
        }
        host.distrust(Trust.BAD);
        restartLater(host);
        return true;
    }

    boolean rot(Host host) {
        if (!host.isUp() || !maySpoil(host)) {
            return false;
        }
        for (int flips = 0; flips < 8; flips++) {
            host.machine.disk().flipBit();
        }
        host.rot();
        return true;
    }

    /// Keeps a copy of each member's disk, to go back to later.
    void copyDisks() {
        for (Host host : cluster.members()) {
            oldDisks.computeIfAbsent(host.id(), _ -> new ArrayList<>()).add(host.machine.copyDisk());
        }
    }

    boolean replace(Host dead) {
        if (!mayLose(dead)) {
            return false;
        }
        replacing = true;
        if (world.chance(0.6)) {
            dead.machine.losePower();
        } else if (world.chance(0.5)) {
            world.wires().isolate(dead.id()); // until the links next heal
        }
        cluster.retire(dead);
        operator.replace(dead);
        return true;
    }

    /// A node that has just joined is absent too, and its last report can still make it active. So being absent
    /// shows that it has been given up on only after that time.
    boolean abandon(Host dead, Duration replaceAfter) {
        if (!operator.canSpare(dead) || !mayLose(dead)) {
            return false;
        }
        replacing = true;
        dead.machine.losePower();
        cluster.retire(dead);
        world.after(replaceAfter.toNanos(), cluster.beginChange());
        return true;
    }

    private boolean mayLose(Host dead) {
        return !isReplacing()
                && !operator.isDraining(dead)
                && count(other -> other.id() != dead.id() && other.trust() != Trust.GOOD) == 0;
    }

    private boolean isReplacing() {
        replacing &= !cluster.isWhole();
        return replacing;
    }

    private boolean maySpoil(Host host) {
        return count(other -> other.id() != host.id() && other.trust() == Trust.BAD) < MAX_BAD_DISKS
                && mayDistrust(List.of(host));
    }

    private boolean mayDistrust(List<Host> hosts) {
        return !isReplacing()
                || count(host -> hosts.contains(host) || host.trust() != Trust.GOOD) <= MAX_UNCONFIRMED_BESIDE_THE_DEAD;
    }

    private long count(Predicate<Host> which) {
        return cluster.members().stream().filter(which).count();
    }

    private void restartLater(Host host) {
        world.after(world.nanosBetween(Duration.ofMillis(20), Duration.ofSeconds(6)), () -> {
            if (!host.isUp() && cluster.members().contains(host)) {
                diary.note("start node " + host.id());
                host.start();
            }
        });
    }
}
