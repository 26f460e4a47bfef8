package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.GroupStatus;
import io.landfall.api.PreferLeadersRequest;
import io.landfall.core.directory.BalancingSettings;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.Ailment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Five whole nodes under a steady trickle of transactions. All times are simulated.
class WhoLeadsTest {
    private static final List<Integer> NODES = List.of(0, 1, 2, 3, 4);
    private static final int SHARDS = 10;
    private static final int COLLECTIONS = 30;
    private static final long GROUPS = SHARDS + COLLECTIONS;

    private @Nullable Scene started;
    private Set<Integer> lost = Set.of();
    private int sent;

    @AfterEach
    void switchOff() {
        scene().close();
    }

    @Test
    void withConvoysOneNodeLeadsAllButTheDirectoryAndNothingMovesAgain() {
        int leader = gather();
        assertThat(directory()).isNotEqualTo(leader);
        long elections = scene().count("elections_won");
        int version = host(0).status().getCatalogVersion();
        scene().pass(90);
        assertThat(scene().count("elections_won")).isEqualTo(elections);
        assertThat(host(0).status().getCatalogVersion()).isEqualTo(version);
    }

    @Test
    void withoutThemEveryNodeLeads() {
        start(false);
        scene().pass(70);
        assertThat(led()).hasSize(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "cut off"})
    void aLostLeadersGroupsGoToOneNodeWhichKeepsThem(String how) {
        int leader = gather();
        int directory = directory();
        lost = Set.of(leader);
        switch (how) {
            case "killed" -> host(leader).machine.crash();
            case "frozen" -> host(leader).machine.process().pause();
            default -> scene().world.wires().isolate(leader);
        }
        int deputy = awaitOneLeader(1.2);
        scene().pass(0.5);
        assertThat(directory()).isEqualTo(directory).isNotEqualTo(deputy);
        long elections = wonByTheOthers();

        scene().pass(5);
        switch (how) {
            case "killed" -> host(leader).start();
            case "frozen" -> host(leader).machine.process().resume();
            default -> scene().world.wires().heal();
        }
        scene().pass(40);
        assertThat(led()).containsOnlyKeys(deputy);
        assertThat(wonByTheOthers()).isEqualTo(elections);
    }

    @Test
    void theySpreadAtOnceIfTheDirectorysNodeDiesWithTheLeader() {
        int leader = gather();
        lost = Set.of(leader, directory());
        lost.forEach(node -> host(node).machine.crash());

        await(
                "no convoy can run on three nodes, so they all lead",
                1.2,
                () -> led().size() == 3 && ledByTheLiving() == 3);
    }

    @Test
    void aLeaderThatStopsHandsAllToItsDeputyAtOnce() {
        int leader = gather();
        long elections = scene().count("elections_won");
        var _ = host(leader).nodeService().handOver();
        lost = Set.of(leader);

        int deputy = awaitOneLeader(0.3);

        scene().pass(10);
        assertThat(led()).containsOnlyKeys(deputy);
        assertThat(scene().count("elections_won")).isEqualTo(elections + GROUPS);
    }

    @ParameterizedTest
    @EnumSource
    void aSickLeaderHandsAllToOneNode(Ailment ailment) {
        int leader = gather();
        ailment.strike(scene().world, host(leader).machine, NODES);
        lost = Set.of(leader);
        awaitOneLeader(3.5);
    }

    @Test
    void aLeaderThatLosesAThirdOfItsCpuLosesTheCellWithinFourSeconds() {
        int leader = gather();
        host(leader).machine.stolenShare = 0.33;
        lost = Set.of(leader);
        awaitOneLeader(4);
        assertThat(scene().count("shunnings")).isZero();
    }

    @Test
    void aFullLeaderIsNotSickAndItsCellIsSpreadUntilItHasRested() {
        int leader = gather();
        host(leader).machine.busyShare = 0.95;
        scene().pass(4.1);
        assertThat(led()).as("it may be a burst").containsOnlyKeys(leader);
        await("spread", 4, () -> ledByTheLiving() == 5);
        host(leader).machine.busyShare = 0;

        scene().pass(50);
        assertThat(led()).hasSize(5);
        awaitOneLeader(25);
        assertThat(scene().count("shunnings")).isZero();
    }

    @Test
    void aGatheredCellFollowsThePreferredZoneAndOutlivesAPowerCut() {
        int leader = gather();
        String zone = NODES.stream()
                .map(node -> host(node).info().getZone())
                .filter(each -> !each.equals(host(leader).info().getZone()))
                .findFirst()
                .orElseThrow();
        var _ = host(0).nodeService()
                .preferLeaders(PreferLeadersRequest.newBuilder().addZones(zone).build());
        scene().pass(5);
        int moved = awaitOneLeader(0.1);
        assertThat(host(moved).info().getZone()).isEqualTo(zone);
        assertThat(host(directory()).info().getZone()).isEqualTo(zone);

        NODES.forEach(node -> host(node).machine.crash());
        NODES.forEach(node -> host(node).start());
        scene().pass(30);
        assertThat(host(awaitOneLeader(0.1)).info().getZone()).isEqualTo(zone);
    }

    /// Each of the three loses least for 3 s in turn. Shunning them by turns moved a node's leaders at each
    /// change.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stealThatWaversOnThreeHostsMovesFewLeaders(boolean convoys) {
        start(convoys);
        scene().pass(45);
        List<Integer> bad = convoys ? List.of(awaitOneLeader(0.1), directory(), 2) : List.of(0, 1, 2);
        long before = scene().count("elections_won");

        for (int turn = 0; turn < 50; turn++) {
            for (int i = 0; i < 3; i++) {
                host(bad.get(i)).machine.stolenShare = turn % 3 == i ? 0.4 : 0.55;
            }
            scene().pass(3);
        }

        assertThat(scene().count("shunnings")).isZero();
        assertThat(scene().count("elections_won") - before).isBetween(1L, convoys ? 2 * GROUPS : GROUPS / 2);
        assertThat(bad.stream().mapToLong(node -> led().getOrDefault(node, 0L)).sum())
                .isLessThan(GROUPS / 2);
    }

    /// The last entries reach only node 2, so no other can win.
    @Test
    void aBusyNodeThatHasWonAllOfAZonesGroupsIsRelieved() {
        start(false);
        lost = Set.of(0, 1);
        lost.forEach(node -> List.of(3, 4).forEach(to -> scene().world.wires().barConnections(node, to)));
        scene().pass(0.55);
        lost.forEach(scene().world.wires()::isolate);
        scene().pass(5);
        assertThat(led().get(2)).as("while it has room").isGreaterThan(GROUPS / 2);

        host(2).machine.busyShare = 0.7;
        scene().pass(8);
        assertThat(led().get(2)).isBetween(GROUPS / 5 + 1, GROUPS / 2 - 2);
        long elections = scene().count("elections_won");
        NODES.forEach(node -> host(node).machine.busyShare = 0.7);
        scene().pass(8);
        assertThat(scene().count("elections_won"))
                .as("none goes round in a circle")
                .isLessThan(elections + GROUPS / 10);
    }

    private int gather() {
        start(true);
        return awaitOneLeader(0.1);
    }

    private void start(boolean convoys) {
        NodeSettings usual = NodeSettings.defaults();
        BalancingSettings balancing = usual.balancing();
        NodeSettings settings = new NodeSettings(
                usual.protocol().withConvoys(convoys),
                usual.raft(),
                usual.maxTimeout(),
                usual.maxHold(),
                new BalancingSettings(balancing.replaceAfter(), balancing.movesPerNode(), 1),
                usual.relaying());
        List<String> names =
                IntStream.range(0, COLLECTIONS).mapToObj(i -> "c" + i).toList();
        started = new Scene(
                cluster -> cluster.fitMachines(machine -> machine.configure(2, 1 << 20)),
                new Plan(5, SHARDS, names, 0, 0, 0, List.of(), Duration.ZERO, Duration.ZERO, 1 << 20, settings, false));
        keepSubmitting();
        scene().pass(15);
    }

    /// Each collection is written about twice a second.
    private void keepSubmitting() {
        List<Integer> up = NODES.stream()
                .filter(node -> !lost.contains(node) && host(node).isUp())
                .toList();
        if (!up.isEmpty()) {
            scene().callThrough(up.get(sent % up.size()));
            String write = put("k" + sent % 1000, sent, "");
            var _ = scene().startSubmit(part("c" + 2 * sent % COLLECTIONS, write)
                    + part("c" + (2 * sent + 1) % COLLECTIONS, write));
        }
        sent++;
        scene().world.after(Duration.ofMillis(33).toNanos(), this::keepSubmitting);
    }

    private int awaitOneLeader(double seconds) {
        await("one node leads all", seconds, () -> led().size() == 1 && ledByTheLiving() == 1);
        return led().keySet().iterator().next();
    }

    private void await(String what, double seconds, BooleanSupplier condition) {
        for (int step = 0; step < seconds * 20 && !condition.getAsBoolean(); step++) {
            scene().pass(0.05);
        }
        assertThat(condition.getAsBoolean()).as("%s, but: %s", what, led()).isTrue();
    }

    private long ledByTheLiving() {
        return led().keySet().stream()
                .filter(node -> node >= 0 && !lost.contains(node))
                .count();
    }

    private long wonByTheOthers() {
        return NODES.stream()
                .filter(node -> !lost.contains(node))
                .mapToLong(node -> host(node).status().getCountersOrDefault("elections_won", 0))
                .sum();
    }

    /// How many shards and collections each node leads. Those without a leader count for -1.
    private Map<Integer, Long> led() {
        return groups().stream()
                .filter(group -> !group.getName().equals("directory/0"))
                .collect(groupingBy(group -> group.hasLeader() ? group.getLeader() : -1, counting()));
    }

    private int directory() {
        return groups().stream()
                .filter(group -> group.getName().equals("directory/0"))
                .findFirst()
                .orElseThrow()
                .getLeader();
    }

    private List<GroupStatus> groups() {
        int witness = NODES.reversed().stream()
                .filter(node -> !lost.contains(node))
                .findFirst()
                .orElseThrow();
        return host(witness).status().getGroupsList();
    }

    private Host host(int node) {
        return scene().cluster.host(node);
    }

    private Scene scene() {
        return requireNonNull(started);
    }
}
