package io.landfall.simulator;

import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/// Gives the disks a size while the faults last, and has other programs take and give back most of their room. It fails
/// the run if a node's own work fills a disk.
final class DiskSqueezer {
    private static final long DISK_BYTES = 24 << 20;

    /// A node keeps a sixth of such a disk. These leave it just above each of its levels, and far from all.
    private static final List<Long> FREE_BYTES =
            List.of(DISK_BYTES / 14, DISK_BYTES / 8, DISK_BYTES / 7, DISK_BYTES / 5, DISK_BYTES / 2);

    private static final long GLANCE_NANOS = 20_000_000;

    private final World world;
    private final SimulatedCluster cluster;
    private final SimulatedWorkload workload;
    private final Diary diary;
    private final Set<Machine> sized = new LinkedHashSet<>();

    DiskSqueezer(World world, SimulatedCluster cluster, SimulatedWorkload workload, Diary diary) {
        this.world = world;
        this.cluster = cluster;
        this.workload = workload;
        this.diary = diary;
    }

    void start() {
        squeezeLater();
        watch();
    }

    private void squeezeLater() {
        world.after(world.nanosBetween(Duration.ofMillis(300), Duration.ofSeconds(4)), () -> {
            if (!workload.hasStopped()) {
                long freeBytes = world.pick(FREE_BYTES);
                double share = world.pick(List.of(0.2, 0.4, 1.0));
                cluster.members().stream().filter(_ -> world.chance(share)).forEach(host -> squeeze(host, freeBytes));
                squeezeLater();
            }
        });
    }

    private void squeeze(Host host, long freeBytes) {
        diary.note("node " + host.id() + " has " + (freeBytes >> 10) + " KiB free");
        diary.count("disk_squeezed");
        sized.add(host.machine);
        host.machine.sizeDisk(DISK_BYTES);
        host.machine.leaveFree(freeBytes);
    }

    private void watch() {
        if (workload.hasStopped()) {
            sized.forEach(Machine::unsizeDisk);
            return;
        }
        for (Machine machine : sized) {
            if (machine.freeBytes() < 0) {
                throw new AssertionError("the disk of machine " + machine.node() + " has filled");
            }
        }
        world.after(GLANCE_NANOS, this::watch);
    }
}
