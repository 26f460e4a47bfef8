package io.landfall.core.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.directory.Catalog.Group;
import io.landfall.core.message.ToDirectory;
import io.landfall.core.message.ToDirectory.Report.Vitals;
import io.landfall.core.model.TrafficSample;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Decoder;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The real decisions against scripted reports.
class GatheringPlannerTest {
    private static final int SAMPLES_OF_A_MARKET = 400;
    private static final long GIB = 1L << 30;

    /// The latest first.
    private final List<List<TrafficSample>> sent = new ArrayList<>();

    private int loops = 4;
    private boolean leadersAreFull;
    private int perSecond = 60_000;
    private int markets;
    private Fleet fleet = new Fleet(PlacementTest.found(5, id -> PlacementTest.node(id, "", "m" + id), 1, 0));
    private MarketTraffic traffic = new MarketTraffic(0, 1, 10);

    @Test
    void tenMarketplacesOnThirtyNodesGetTenLeadersAndThenNothingMoves() {
        perSecond = 300_000;
        start(30, 10, 100);
        fleet.runMinutes(8);

        assertEachHasALeaderOfItsOwn();
        assertThat(IntStream.range(0, 6)
                        .map(cell -> fleet.lead(cell).gatherings().size()))
                .containsExactlyInAnyOrder(1, 1, 2, 2, 2, 2);
        assertAtRest();
    }

    @Test
    void aLeadersDeputyLeadsNothingAndItsShardsAreOnEveryLoop() {
        start(10, 4, 20);
        fleet.runMinutes(4);

        assertEachHasALeaderOfItsOwn();
        for (int cell = 0; cell < 2; cell++) {
            Lead lead = fleet.lead(cell);
            assertThat(lead.gatherings().stream()
                            .flatMap(each -> each.order().stream().limit(2)))
                    .hasSize(4)
                    .doesNotHaveDuplicates();
            assertThat(lead.gatherings())
                    .allSatisfy(each ->
                            assertThat(each.led()).filteredOn(id -> id <= 20).hasSize(4));
            assertThat(Lead.read(new Decoder(lead.write(new Encoder()).toArray())))
                    .isEqualTo(lead);
        }
    }

    @Test
    void aBusyGatheringsLeaderIsSparedTheCellsOtherWork() {
        perSecond = 70_000;
        start(10, 2, 20);
        fleet.runMinutes(4);
        int gathered = fleet.catalog().groups().size();
        fleet.createUpTo(100);
        fleet.load = group -> group.id() >= gathered ? 1_000 : 0;
        fleet.runMinutes(8);

        for (int leader : leaders()) {
            assertThat(fleet.catalog().groups())
                    .filteredOn(group -> group.id() >= gathered && group.home() == leader)
                    .hasSizeLessThan(6);
        }
        assertAtRest();
    }

    @Test
    void manySmallCommunitiesShareTheLeaders() {
        start(10, 12, 20);
        fleet.runMinutes(5);

        assertThat(leaders()).doesNotContain(-1);
        assertThat(leaders().stream()
                        .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
                        .values())
                .containsExactly(3L, 3L, 3L, 3L);
        assertAtRest();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "other names",
                "light load",
                "too much load",
                "one loop",
                "too many collections",
                "much crossing",
                "small disks",
                "small heaps",
                "larger cells",
                "not finalized"
            })
    void nothingIsGatheredWhereThatCouldNotPayOrWouldNotFit(String why) {
        perSecond = why.equals("light load") ? 400 : why.equals("too much load") ? 100_000 : perSecond;
        loops = why.equals("one loop") ? 1 : loops;
        start(
                why.equals("larger cells") ? 12 : 10,
                2,
                why.equals("too many collections") ? 600 : 50,
                why.equals("not finalized") ? ClusterVersion.LEADS : ClusterVersion.GATHERINGS);
        traffic.hasNearNames = !why.equals("other names");
        traffic.crossingShare = why.equals("much crossing") ? 0.5 : 0.1;
        if (why.equals("small disks")) {
            fleet.bytes = _ -> GIB;
            fleet.diskBytes = _ -> 200 * GIB;
        } else if (why.equals("small heaps")) {
            fleet.mostGroups = _ -> 90;
        }
        List<Integer> before = cells();
        fleet.runMinutes(3);

        assertThat(gatherings()).isEmpty();
        assertThat(cells()).isEqualTo(before);
    }

    @Test
    void burstsOfHalfAMinuteMoveNothing() {
        start(10, 2, 50);
        for (int burst = 0; burst < 6; burst++) {
            perSecond = 60_000;
            fleet.runPeriods(6);
            perSecond = 100;
            fleet.runPeriods(6);
        }
        assertThat(gatherings()).isEmpty();
        assertThat(fleet.swaps).isZero();
    }

    @Test
    void aShortStallInEveryMinuteDoesNotKeepThemApart() {
        start(10, 2, 20);
        for (int minute = 0; minute < 3; minute++) {
            perSecond = 60_000;
            fleet.runPeriods(9);
            perSecond = 0;
            fleet.runPeriods(3);
        }
        assertThat(gatherings()).hasSize(2);
    }

    @Test
    void aNewTermInTheMiddleOfTheMovesCarriesOnAndANightChangesNothing() {
        start(15, 3, 50);
        fleet.runPeriods(14);
        assertThat(gatherings()).hasSize(3).allMatch(each -> each.order().isEmpty());
        perSecond = 0;
        fleet.startNewTerm();
        fleet.runMinutes(4);

        assertEachHasALeaderOfItsOwn();
        assertAtRest();
    }

    @Test
    void aSilentLeadersPlaceGoesToItsDeputyAndTheOtherGatheringStays() {
        start(10, 4, 20);
        fleet.runMinutes(4);
        List<Lead.Gathered> before = fleet.lead(1).gatherings();

        fleet.silent.add(before.getFirst().order().getFirst());
        fleet.runMinutes(1);
        fleet.startNewTerm();
        fleet.runMinutes(1);

        assertThat(fleet.lead(1).gatherings())
                .map(each -> each.order().getFirst())
                .containsExactly(
                        before.getFirst().order().get(1),
                        before.getLast().order().getFirst());
    }

    @Test
    void leadersStayInThePreferredZone() {
        start(10, 4, 20);
        fleet.prefer("z2");
        fleet.runMinutes(4);

        assertThat(leaders()).allMatch(node -> node % 3 == 2);
        assertAtRest();
    }

    @Test
    void newCellsTakeOverGatherings() {
        start(10, 4, 20);
        fleet.runMinutes(4);
        IntStream.range(10, 20).forEach(id -> fleet.join("z" + id % 3, "m" + id));
        fleet.runMinutes(15);

        assertEachHasALeaderOfItsOwn();
        assertThat(IntStream.range(0, 4))
                .allMatch(cell -> fleet.lead(cell).gatherings().size() == 1);
        assertAtRest();
    }

    @Test
    void aClusterThatShrinksToOneCellHasNone() {
        start(10, 2, 20);
        fleet.runMinutes(4);
        assertEachHasALeaderOfItsOwn();
        List<Integer> leaving = List.of(5, 6, 7, 8, 9);
        leaving.forEach(node -> {
            var _ = fleet.drain(node);
        });
        fleet.runMinutes(10);

        assertThat(leaving).allMatch(node -> fleet.heldBy(node) == 0);
        assertThat(gatherings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"other names", "too much load", "full leaders"})
    void oneThatCeasesToPayIsDissolvedAndNotTriedAgain(String why) {
        start(10, 2, 50);
        fleet.runMinutes(4);
        assertEachHasALeaderOfItsOwn();

        traffic.hasNearNames = !why.equals("other names");
        perSecond = why.equals("too much load") ? 120_000 : perSecond;
        leadersAreFull = why.equals("full leaders");
        fleet.runMinutes(leadersAreFull ? 12 : 2);

        assertThat(gatherings()).isEmpty();
        assertAtRest();
    }

    @ParameterizedTest
    @ValueSource(strings = {"other names", "too much load"})
    void oneThatCeasesToPayIsDissolvedAlthoughNoTermLastsHalfAMinute(String why) {
        start(10, 2, 50);
        fleet.runMinutes(4);
        assertEachHasALeaderOfItsOwn();

        traffic.hasNearNames = !why.equals("other names");
        perSecond = why.equals("too much load") ? 120_000 : perSecond;
        runShortTerms(2);
        assertThat(gatherings()).hasSize(2);
        runShortTerms(2);

        assertThat(gatherings()).isEmpty();
    }

    /// Expected to fail: see "An overloaded gathering may never be dissolved" in the known issues.
    @Test
    void oneWhoseLeadersAreFullIsDissolvedAlthoughNoTermLastsTwoMinutes() {
        start(10, 2, 50);
        fleet.runMinutes(4);
        assertEachHasALeaderOfItsOwn();

        leadersAreFull = true;
        for (int term = 0; term < 10; term++) {
            startNewTermAndSendAgain();
            fleet.runPeriods(22);
        }

        assertThatThrownBy(() -> assertThat(gatherings()).isEmpty()).isInstanceOf(AssertionError.class);
    }

    /// Only a gathering's leader has the samples of what fuses, and those are lost with it.
    @Test
    void aNewTermThatAtFirstHearsOnlyOfWhatCannotFuseDissolvesNothing() {
        start(10, 2, 50);
        fleet.runMinutes(4);
        traffic.hasNearNames = false;
        sent.replaceAll(
                samples -> traffic.draw(samples.size(), samples.getFirst().weight()));
        startNewTermAndSendAgain();
        fleet.runPeriods(2);
        assertThat(gatherings()).hasSize(2);
        traffic.hasNearNames = true;

        assertAtRest();
    }

    @Test
    void groupsLeaveACellWhoseDisksArePressed() {
        perSecond = 30_000;
        start(10, 1, 50);
        fleet.diskBytes = _ -> 100 * GIB;
        fleet.runMinutes(4);
        assertEachHasALeaderOfItsOwn();
        int leader = leaders().getFirst();

        fleet.bytes = group -> fleet.catalog().isCollection(group.id()) ? GIB : 0;
        fleet.runMinutes(10);

        assertThat(fleet.bytesOn(leader)).isLessThanOrEqualTo(45 * GIB);
        assertAtRest();
    }

    @ParameterizedTest
    @CsvSource({"34, 44, true", "36, 36, false", "34, 47, false"})
    void oneFormsUpTo35PercentOfTheDisksAndStaysWholeUpTo45(int percentAtFirst, int percentLater, boolean isWhole) {
        perSecond = 30_000;
        start(10, 1, 50);
        fleet.diskBytes = _ -> 100 * GIB;
        for (int percent : List.of(percentAtFirst, percentLater)) {
            fleet.bytes = group -> fleet.catalog().isCollection(group.id()) ? percent * GIB / 50 : 0;
            fleet.runMinutes(6);
        }

        assertThat(leaders().getFirst() >= 0).isEqualTo(isWhole);
        assertAtRest();
    }

    private void start(int nodes, int marketCount, int collections) {
        start(nodes, marketCount, collections, ClusterVersion.GATHERINGS);
    }

    private void start(int nodes, int marketCount, int collections, int version) {
        markets = marketCount;
        Catalog catalog = PlacementTest.found(
                nodes, id -> PlacementTest.node(id, "z" + id % 3, "m" + id), 2 * nodes, markets * collections);
        fleet = new Fleet(catalog.with(List.of(new Catalog.Finalized(version))));
        fleet.useLoops(loops);
        traffic = new MarketTraffic(2 * nodes + 1, markets, collections);
        fleet.leader = (group, live) -> live.contains(leaderOf(group)) ? leaderOf(group) : live.getFirst();
        fleet.afterEachPeriod = this::script;
        script();
    }

    private void script() {
        List<Integer> leading = gatherings().stream()
                .flatMap(each -> each.order().stream().limit(1))
                .toList();
        for (int node = 0; node < fleet.catalog().nodes().size(); node++) {
            int busyPercent = leadersAreFull && leading.contains(node) ? 100 : 20;
            fleet.vitals.put(node, new Vitals(loops, 0, busyPercent, List.of(), true, 0, 0, 0));
        }
        int transactions = perSecond * fleet.periodSeconds;
        int samples = Math.min(SAMPLES_OF_A_MARKET * markets, transactions);
        if (samples > 0) {
            sent.addFirst(traffic.draw(samples, transactions / samples));
            fleet.sample(0, sent.getFirst());
        }
    }

    private void runShortTerms(int terms) {
        for (int term = 0; term < terms; term++) {
            startNewTermAndSendAgain();
            fleet.runPeriods(5);
        }
    }

    private void startNewTermAndSendAgain() {
        fleet.startNewTerm();
        for (int age = 0; age < ToDirectory.Traffic.PERIODS_KEPT; age++) {
            fleet.sample(0, age, sent.get(age));
        }
    }

    private List<Integer> cells() {
        return fleet.catalog().groups().stream().map(Group::cell).toList();
    }

    private int leaderOf(Group group) {
        return fleet.lead(group.cell()).orderOf(group).stream().findFirst().orElse(group.home());
    }

    private List<Lead.Gathered> gatherings() {
        return IntStream.range(0, 8)
                .mapToObj(fleet::lead)
                .flatMap(lead -> lead.gatherings().stream())
                .toList();
    }

    /// For each marketplace, or -1 unless one node is to lead all of it.
    private List<Integer> leaders() {
        return IntStream.range(0, markets)
                .mapToObj(market -> gatherings().stream()
                        .filter(each -> each.led().containsAll(traffic.collectionsOf(market)))
                        .map(each -> each.order().getFirst())
                        .findFirst()
                        .orElse(-1))
                .toList();
    }

    private void assertEachHasALeaderOfItsOwn() {
        assertThat(leaders()).doesNotContain(-1).doesNotHaveDuplicates();
    }

    private void assertAtRest() {
        int version = fleet.version();
        Map<Integer, Lead> leads = fleet.leads();
        fleet.runMinutes(4);
        fleet.startNewTerm();
        fleet.runPeriods(10);
        assertThat(fleet.version()).isEqualTo(version);
        assertThat(fleet.leads()).isEqualTo(leads);
    }
}
