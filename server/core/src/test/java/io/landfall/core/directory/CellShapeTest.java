package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.node;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.ToDirectory.Report.Vitals;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// When a cell whose nodes form convoys is gathered, and on which node.
class CellShapeTest {
    private final int[] loops = {4, 4, 4, 4, 4, 4, 4, 4, 4, 4};
    private final int[] stolenPercent = new int[loops.length];
    private final List<Integer> leaders = new ArrayList<>();
    private int withoutConvoys = -1;
    private int behind = -1;
    private int starved = -1;
    private int usualPercent = 30;
    private int perSecond = 10_000;
    private int mostOfOneNode = Integer.MAX_VALUE;
    private double fusedShare = 1;
    private int machines = Integer.MAX_VALUE;

    @Test
    void theBestMachineLeadsAndKeepsItsPlaceInANewTerm() {
        loops[0] = 2;
        stolenPercent[1] = 30;
        Fleet fleet = fleet(5);
        assertThat(fleet.order()).startsWith(2, 3, 0);

        stolenPercent[1] = 0;
        stolenPercent[2] = 15;
        fleet.runMinutes(3);
        fleet.startNewTerm();
        fleet.runMinutes(3);
        assertThat(leaders).containsExactly(2);
    }

    @Test
    void itIsNotGatheredWhereNoConvoyCouldTakeMostTransactions() {
        for (int nodes : List.of(6, 10)) {
            assertThat(fleet(nodes).order()).as("%d nodes", nodes).isEmpty();
        }
        withoutConvoys = 3;
        assertThat(fleet(5).order()).isEmpty();
        withoutConvoys = -1;
        IntStream.range(0, 4).forEach(node -> loops[node] = 1);
        assertThat(fleet(5).order()).as("no deputy has room").isEmpty();
    }

    @Test
    void itIsSpreadWhileAMemberIsReplaced() {
        Fleet fleet = fleet(5);
        fleet.silent.add(4);
        fleet.runMinutes(1);
        assertThat(fleet.order()).as("four nodes are enough").endsWith(4);

        fleet.replace(4);
        fleet.runPeriods(1);
        assertThat(fleet.order()).isEmpty();
        fleet.runMinutes(1);
        assertThat(fleet.order()).containsExactlyInAnyOrder(0, 1, 2, 3, 5);
    }

    @Test
    void aLightLoadThatIsTooMuchForOneNodeIsTriedThreeTimesAndAgainOnceItHasFallen() {
        mostOfOneNode = 8_000;
        perSecond = 9_000;
        Fleet fleet = fleet(5);
        fleet.runMinutes(120);
        assertThat(leaders).containsExactly(1, -1, 1, -1, 1, -1);

        perSecond = 6_000;
        fleet.runMinutes(5);
        assertThat(fleet.order()).isNotEmpty();
    }

    @Test
    void aHeavyLoadIsSpreadBeforeItsLeaderIsFullAndGatheredOnlyOnceItIsLight() {
        Fleet fleet = fleet(5);
        perSecond = 30_000;
        fleet.runMinutes(5);
        assertThat(leaders).as("it has room").containsExactly(1);

        usualPercent = 60;
        fleet.runPeriods(4);
        assertThat(leaders).containsExactly(1, -1);

        usualPercent = 30;
        perSecond = 20_000;
        fleet.runMinutes(30);
        fleet.startNewTerm();
        fleet.runMinutes(30);
        assertThat(leaders).containsExactly(1, -1);

        perSecond = 10_000;
        fleet.runMinutes(2);
        assertThat(leaders).containsExactly(1, -1, 1);
    }

    @Test
    void aHeavyLoadIsNotHandedToTheDeputyByChoice() {
        Fleet fleet = fleet(5);
        perSecond = 30_000;
        fleet.runMinutes(1);
        stolenPercent[1] = 30;
        fleet.runMinutes(1);
        assertThat(leaders).containsExactly(1);

        starved = 1;
        fleet.runPeriods(4);
        assertThat(leaders).containsExactly(1, -1);
    }

    /// A neighbour takes its CPU, which shows as no steal.
    @Test
    void aLeaderThatIsFullAtALoadWhichItHasCarriedEasilyIsReplaced() {
        Fleet fleet = fleet(5);
        fleet.runMinutes(1);
        starved = fleet.order().getFirst();
        int deputy = fleet.order().get(1);
        fleet.runMinutes(2);
        assertThat(leaders).containsExactly(starved, deputy);
    }

    @Test
    void ifItsDeputyIsFullTooTheCellIsSpread() {
        Fleet fleet = fleet(5);
        fleet.runMinutes(1);
        List<Integer> order = fleet.order();
        mostOfOneNode = perSecond / 2;
        fleet.runPeriods(25);
        assertThat(leaders).containsExactly(order.get(0), order.get(1), -1);
    }

    @Test
    void itsLeaderStaysPutWhileThePreferredZoneIsDown() {
        Fleet fleet = fleet(5);
        fleet.prefer("z2");
        fleet.runMinutes(1);
        assertThat(fleet.order()).startsWith(2);
        int deputy = fleet.order().get(1);

        leaders.clear();
        fleet.silent.add(2);
        fleet.runMinutes(2);
        assertThat(leaders).containsExactly(2, deputy);
    }

    @Test
    void aLeaderThatALightLoadFillsForAFewSecondsKeepsItsCell() {
        mostOfOneNode = 11_000;
        Fleet fleet = fleet(5);
        fleet.runMinutes(1);
        perSecond = 12_000;
        fleet.runPeriods(4);
        perSecond = 10_000;
        fleet.runMinutes(1);
        assertThat(leaders).hasSize(1);
    }

    @Test
    void nodesThatShareOneMachineAreNotSpreadForLoad() {
        machines = 1;
        mostOfOneNode = 80_000;
        perSecond = 90_000;
        fleet(5).runMinutes(5);
        assertThat(leaders).hasSize(1);
    }

    @Test
    void itIsSpreadWhileOneNodeIsDownAndAnotherIsBehind() {
        Fleet fleet = fleet(5);
        behind = 3;
        fleet.runMinutes(1);
        assertThat(fleet.order()).isNotEmpty();

        fleet.silent.add(4);
        fleet.runMinutes(1);
        assertThat(fleet.order()).isEmpty();
        behind = -1;
        fleet.runMinutes(1);
        assertThat(fleet.order()).isNotEmpty();
    }

    @Test
    void transactionsThatDoNotFuseSpreadItOnlyIfTheyAreMany() {
        fusedShare = 0.5;
        perSecond = 500;
        Fleet fleet = fleet(5);
        fleet.runMinutes(2);
        assertThat(fleet.order()).isNotEmpty();

        perSecond = 5_000;
        fleet.runPeriods(4);
        assertThat(fleet.order()).isEmpty();
    }

    private Fleet fleet(int nodes) {
        Fleet fleet = new Fleet(found(nodes, id -> node(id, "z" + id % 3, "m" + id % machines), 4, 20));
        fleet.useLoops(4);
        fleet.periodSeconds = 1;
        fleet.leader = (group, live) ->
                fleet.order().stream().filter(live::contains).findFirst().orElse(live.getFirst());
        fleet.afterEachPeriod = () -> {
            int leader = fleet.order().isEmpty() ? -1 : fleet.order().getFirst();
            if (leaders.isEmpty() ? leader >= 0 : leaders.getLast() != leader) {
                leaders.add(leader);
            }
            IntStream.range(0, loops.length).forEach(node -> fleet.vitals.put(node, vitals(node, leader)));
        };
        fleet.afterEachPeriod.run();
        fleet.runPeriods(3);
        return fleet;
    }

    private Vitals vitals(int node, int leader) {
        int transactions = leader < 0 ? perSecond / 5 : node == leader ? perSecond : 0;
        int fused = leader < 0 ? 0 : (int) (fusedShare * transactions);
        return new Vitals(
                loops[node],
                stolenPercent[node],
                node != leader ? 30 : perSecond > mostOfOneNode ? 100 : node == starved ? 95 : usualPercent,
                node == behind ? List.of(node) : List.of(),
                node != withoutConvoys,
                fused,
                transactions - fused,
                0);
    }
}
