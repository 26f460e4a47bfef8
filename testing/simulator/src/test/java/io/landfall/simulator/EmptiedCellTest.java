package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.simulator.world.Machine;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A cell starts without its disks, and the operator puts them back, as `status` advises. Whatever the cell was given
/// meanwhile would go with the empty ones. All times are simulated.
class EmptiedCellTest {
    private final NodeRecoveryTest.Scene scene = new NodeRecoveryTest.Scene(1, 10);
    private final Map<Host, Machine.Image> disks = new LinkedHashMap<>();

    @BeforeEach
    void takeTheDisksOfTheCellWithoutTheDirectory() {
        create("first", 4);
        List<Host> directory = scene.cluster.voters().getOrDefault("directory/0", List.of());
        for (Host host : scene.cluster.members()) {
            if (!directory.contains(host)) {
                host.machine.losePower();
                disks.put(host, host.machine.copyDisk());
                host.machine.wipeDisk();
                host.distrust(Host.Trust.BAD);
            }
        }
    }

    @AfterEach
    void stop() {
        scene.cluster.switchOff();
    }

    @Test
    void noGroupMovesThereUntilTheDisksAreBack() {
        scene.world.runFor(Duration.ofSeconds(20));
        create("elsewhere", 6);
        runEmpty();
        int held = groupsInTheCell();

        putTheDisksBack();

        assertThat(scene.world.runUntil(() -> groupsInTheCell() > held, Simulation.PATIENCE))
                .as("it then gets its share")
                .isTrue();
    }

    @Test
    void noCollectionIsCreatedThere() {
        runEmpty();
        create("meanwhile", 6);

        putTheDisksBack();
    }

    @Test
    void norJustAfterAPowerCutWhenNoGroupHasReportedALeader() {
        scene.cluster.members().stream()
                .filter(host -> !disks.containsKey(host))
                .forEach(host -> host.machine.losePower());
        scene.cluster.members().forEach(Host::start);
        create("meanwhile", 6);
        scene.world.runFor(Duration.ofSeconds(20));
        List<String> served = scene.cluster.groupsWithALeader().stream()
                .filter(name -> name.contains("meanwhile"))
                .toList();
        assertThat(served).as("the scene").hasSize(6);

        startWithTheOldDisks();
        scene.world.runFor(Duration.ofMinutes(1));

        var led = scene.cluster.groupsWithALeader();
        assertThat(led).filteredOn(name -> name.contains("first")).hasSize(4);
        assertThat(led).containsAll(served);
    }

    private void runEmpty() {
        disks.keySet().forEach(Host::start);
        scene.world.runFor(Duration.ofMinutes(1));
    }

    private void putTheDisksBack() {
        startWithTheOldDisks();
        scene.awaitWhole();
    }

    private void startWithTheOldDisks() {
        disks.forEach((host, disk) -> {
            host.machine.crash();
            host.machine.restoreDisk(disk);
        });
        disks.keySet().forEach(Host::start);
    }

    private int groupsInTheCell() {
        return disks.keySet().stream()
                .mapToInt(host -> host.status().getGroupsHeld())
                .sum();
    }

    private void create(String prefix, int count) {
        int all = scene.workload.collections().size() + count;
        IntStream.range(0, count).forEach(number -> scene.workload.create(prefix + number));
        assertThat(scene.world.runUntil(() -> scene.workload.collections().size() == all, Simulation.PATIENCE))
                .isTrue();
    }
}
