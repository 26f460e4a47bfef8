package io.landfall.simulator.groups;

import static io.landfall.replication.Groups.Blockage.Cause.MOST_LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// Three nodes are started on worse copies of their own disks, and the group refuses work. When the right disks are put
/// back it goes on with no order, although its peers have seen later runs of those nodes.
@ParameterizedClass
@ValueSource(ints = {1, 2})
class RightDisksTest {
    private static final Duration A_WHILE = Duration.ofSeconds(10);
    private static final List<Integer> STRUCK = List.of(0, 1, 2);

    private final Cluster cluster = new Cluster(1, 1, RaftSettings.tiny());
    private List<Machine.Image> old = List.of();
    private List<Machine.Image> right = List.of();

    /// After one reboot, an old copy's next run can pass for the latest. After two it has to outbid that.
    private final int reboots;

    RightDisksTest(int reboots) {
        this.reboots = reboots;
    }

    /// Only the right disks hold the latest writes.
    @BeforeEach
    void takeAnOldAndARightCopy() {
        cluster.extraEntryBytes = 1000;
        cluster.bootAll().awaitConvergence();
        old = copyDisks();
        for (int i = 0; i < reboots; i++) {
            Cluster.FOUNDERS.forEach(node -> cluster.machine(node).losePower());
            cluster.bootAll().awaitConvergence();
        }
        cluster.world.runFor(A_WHILE);
        List.of(3, 4).forEach(node -> cluster.machine(node).crash());
        cluster.awaitWrites(A_WHILE);
        STRUCK.forEach(node -> cluster.machine(node).losePower());
        right = copyDisks();
    }

    @Test
    void theyAreRecognisedAfterDamagedCopiesHaveRun() {
        startOnDamagedCopies();
        STRUCK.forEach(this::rebootWithTheRightDisk);
        cluster.awaitConvergence();
    }

    /// It has had to outbid the run of its damaged copy, and is rebooted before its group can confirm it.
    @Test
    void oneIsEnoughAlsoAfterAnotherReboot() {
        startOnDamagedCopies();
        cluster.machine(4).crash();
        rebootWithTheRightDisk(0);
        cluster.world.runFor(A_WHILE);
        cluster.machine(0).losePower();
        List.of(0, 4).forEach(cluster::boot);
        cluster.awaitConvergence();
    }

    /// The machines keep the notes that the old copies have left.
    @Test
    void theyAreRecognisedWithoutARebootAfterOldCopiesHaveRun() {
        STRUCK.forEach(node -> cluster.machine(node).restoreDisk(old.get(node)));
        startAndExpectARefusal();
        for (int node : STRUCK) {
            cluster.machine(node).crash();
            cluster.machine(node).restoreDisk(right.get(node));
            cluster.boot(node);
        }
        cluster.awaitConvergence();
    }

    /// A state that is behind the base of its log is what a salvage leaves of a group whose rows have rotted.
    private void startOnDamagedCopies() {
        STRUCK.forEach(node -> cluster.machine(node).restoreDisk(right.get(node).withStateOf(old.get(node))));
        startAndExpectARefusal();
    }

    private void startAndExpectARefusal() {
        cluster.bootAll().world.runFor(A_WHILE);
        assertThat(cluster.status(0).getFirst().blockage().cause()).isEqualTo(MOST_LOST);
    }

    private void rebootWithTheRightDisk(int node) {
        cluster.machine(node).losePower();
        cluster.machine(node).restoreDisk(right.get(node));
        cluster.boot(node);
    }

    private List<Machine.Image> copyDisks() {
        return STRUCK.stream().map(node -> cluster.machine(node).copyDisk()).toList();
    }
}
