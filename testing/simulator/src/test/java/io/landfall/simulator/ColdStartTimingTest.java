package io.landfall.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.DrainRequest;
import io.landfall.api.GroupStatus;
import io.landfall.core.directory.BalancingSettings;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.NodeRecoveryTest.Scene;
import io.landfall.simulator.world.Machine;
import io.landfall.simulator.world.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Cold starts beside wrong clocks and late founders. All times are simulated.
class ColdStartTimingTest {
    private static final Duration A_WHILE = Duration.ofSeconds(15);
    private static final Duration REPLACE_AFTER = Duration.ofMinutes(5);
    private static final Duration LONG_ABSENCE = Duration.ofMinutes(6);
    private static final List<Integer> FOUNDERS = List.of(0, 1, 2, 3, 4);
    private static final List<Integer> THE_TWO = List.of(3, 4);

    @SuppressWarnings("NullAway.Init") // Each test forms its own.
    private Scene scene;

    /// Their two clocks are half of those that they can read.
    @Test
    void twoClocksThatStoodStillStartNoFormerClusterIfTheirNodesMissAPeer() {
        form();
        THE_TWO.forEach(this::switchOff);
        scene.world.runFor(LONG_ABSENCE);
        moveOnAndSpoilTheOtherThree();
        THE_TWO.forEach(node -> setClock(node, LONG_ABSENCE.negated()));
        scene.world.wires().loseDetours();
        THE_TWO.forEach(node -> scene.world.wires().cutBothWays(node, 1));

        assertThatTheFoundersStartNothing();
    }

    /// The two miss a peer while their clocks are ahead. Every clock is right at the cold start.
    @Test
    void twoClocksThatWereAheadStartNoFormerCluster() {
        form();
        for (int node : THE_TWO) {
            host(node).machine.crash();
            setClock(node, LONG_ABSENCE);
            scene.world.wires().loseDetours();
            scene.world.wires().cutBothWays(node, 1);
            host(node).start();
            scene.world.runFor(A_WHILE);
        }
        scene.world.runFor(A_WHILE);
        THE_TWO.forEach(this::switchOff);
        scene.world.wires().heal();
        scene.world.runFor(LONG_ABSENCE);
        moveOnAndSpoilTheOtherThree();
        THE_TWO.forEach(node -> setClock(node, Duration.ZERO));

        assertThatTheFoundersStartNothing();
    }

    /// The two take in the request to form the cluster long after the others, and then never reach the directory.
    @Test
    void norDoTwoFoundersThatWereFormedLate() {
        form(cluster ->
                THE_TWO.forEach(node -> cluster.host(node).machine.process().pause()));
        scene.world.runFor(LONG_ABSENCE);
        THE_TWO.forEach(node -> scene.world.wires().unplug(node));
        THE_TWO.forEach(node -> host(node).machine.process().resume());
        scene.world.runFor(A_WHILE);
        assertThat(THE_TWO).as("the scene").allMatch(node -> host(node).isUp());
        THE_TWO.forEach(this::switchOff);
        THE_TWO.forEach(node -> scene.world.wires().plugIn(node));
        moveOnAndSpoilTheOtherThree();

        assertThatTheFoundersStartNothing();
    }

    @ParameterizedTest
    @ValueSource(ints = {-60, 60})
    void twoEmptyDisksNeedOneOrderWhateverTwoClocksShow(int minutes) {
        form();
        THE_TWO.forEach(node -> setClock(node, Duration.ofMinutes(minutes)));
        scene.world.runFor(LONG_ABSENCE);
        scene.cluster.switchOff();
        List.of(0, 1).forEach(node -> host(node).machine.wipeDisk());
        FOUNDERS.forEach(node -> host(node).start());
        scene.awaitWholeAfterOneOrder();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void foundersSurviveTwoEmptyDisksOnceTheySayThatTheyServe(int seed) {
        scene = new Scene(seed, 5, NodeSettings.defaults(), Scene::awaitWhole);
        scene.cluster.switchOff();
        List.of(0, 1).forEach(node -> host(node).machine.wipeDisk());
        FOUNDERS.forEach(node -> host(node).start());
        scene.awaitWholeAfterOneOrder();
    }

    /// The directory waits for the dead node, and the collection only for the directory.
    @Test
    void aFounderOfACollectionThatHasJustJoinedIsNoThirdBadDisk() {
        createBesideANewNodeThatIsOff();
        scene.world.wires().plugIn(5);
        assertThat(scene.world.runUntil(host(5)::isUp, A_WHILE))
                .as("node 5 knows who it is")
                .isTrue();
        scene.cluster.switchOff();
        List.of(0, 1).forEach(this::loseTheLog);
        List.of(0, 1, 2, 3, 5).forEach(node -> host(node).start());
        scene.world.runFor(A_WHILE);
        assertThat(scene.cluster.running())
                .flatMap(host -> host.status().getGroupsList())
                .filteredOn(group -> group.getName().equals("new"))
                .hasSize(5)
                .allMatch(group -> group.getLoss() == GroupStatus.Loss.MAY_HAVE_MOVED)
                .allMatch(group -> group.getWaitingForList().equals(List.of(0, 1)));
    }

    /// The node keeps its identity. An empty one would not be told who it is without the dead node's catalog.
    private void loseTheLog(int node) {
        SimulatedDisk log = host(node).machine.disk();
        try {
            for (String file : log.list()) {
                log.delete(file);
            }
            log.syncFolder();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void createBesideANewNodeThatIsOff() {
        form();
        switchOff(4);
        scene.world.wires().unplug(5);
        scene.operator.replace(host(4));
        scene.world.runFor(A_WHILE);
        scene.workload.create("new");
        scene.world.runFor(A_WHILE);
        assertThat(scene.cluster.voters().get("new")).as("the scene").contains(host(5));
    }

    private void drain(int node) {
        var _ = host(0).nodeService()
                .drain(DrainRequest.newBuilder().setNode(node).setForce(true).build());
        scene.world.runFor(A_WHILE.multipliedBy(2));
    }

    /// Nodes 1 and 2 leave while 3 and 4 are off. Node 0 is restored from just before.
    private void moveOnAndSpoilTheOtherThree() {
        Machine.Image backup = host(0).machine.copyDisk();
        IntStream.range(0, 4).forEach(_ -> scene.operator.join());
        scene.world.runFor(A_WHILE);
        List.of(4, 1, 2).forEach(this::drain);
        assertThat(requireNonNull(scene.cluster.voters().get("directory/0")))
                .as("the scene")
                .doesNotContain(host(1), host(2));
        scene.cluster.switchOff();
        List.of(1, 2).forEach(node -> host(node).machine.wipeDisk());
        host(0).machine.restoreDisk(backup);
    }

    private void assertThatTheFoundersStartNothing() {
        FOUNDERS.forEach(node -> host(node).start());
        scene.world.runFor(A_WHILE.multipliedBy(2));
        assertThat(scene.cluster.groupsWithALeader()).isEmpty();
    }

    private void form() {
        form(_ -> {});
    }

    /// With three collections, the directory keeps its leader through the first move.
    private void form(Consumer<SimulatedCluster> atInit) {
        NodeSettings usual = NodeSettings.defaults();
        BalancingSettings balancing =
                new BalancingSettings(REPLACE_AFTER, 8, usual.balancing().leastLoad());
        NodeSettings settings = new NodeSettings(
                usual.protocol(), usual.raft(), usual.maxTimeout(), usual.maxHold(), balancing, usual.relaying());
        scene = new Scene(1, 5, settings, begun -> atInit.accept(begun.cluster));
        scene.world.runFor(A_WHILE);
        List.of("a", "b", "c").forEach(scene.workload::create);
        scene.world.runFor(A_WHILE);
    }

    private void switchOff(int node) {
        host(node).machine.losePower();
    }

    private void setClock(int node, Duration ahead) {
        host(node).machine.skewClocks(ahead.toNanos() / 1000, 1);
    }

    private Host host(int node) {
        return scene.cluster.host(node);
    }
}
