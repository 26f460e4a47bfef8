package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.FinalizeUpgradeRequest;
import io.landfall.api.GroupStatus;
import io.landfall.api.Outcome;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Target;
import io.landfall.core.directory.BalancingSettings;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.common.NodeSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Three marketplaces on two cells of whole nodes. One booking in ten crosses to another marketplace.
class LivingTogetherTest {
    private static final int SHARDS = 8;
    private static final int MARKETS = 3;
    private static final int OF_A_MARKET = 6;

    private record Booked(String key, List<String> collections, Supplier<Answer> answer) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Booked> booked = new ArrayList<>();
    private Map<String, Integer> leaders = Map.of();
    private @Nullable Scene started;

    @AfterEach
    void switchOff() {
        scene().close();
    }

    @Test
    void eachMarketplaceGetsALeaderWhichFusesItsBookingsAndIsReplacedWhole() {
        start(ClusterVersion.HIGHEST);
        assertThat(fusedShareOver(10)).isLessThan(0.2);

        book(90);
        List<Integer> before = leaderOfEachMarket();
        long elections = scene().count("elections_won");
        assertThat(fusedShareOver(30)).isGreaterThan(0.8);
        assertThat(scene().count("elections_won")).isEqualTo(elections);

        scene().cluster.host(before.getFirst()).machine.crash();
        book(20);
        assertThat(leaderOfEachMarket()).doesNotContain(before.getFirst()).endsWith(before.get(1), before.get(2));
        assertThat(fusedShareOver(10)).isGreaterThan(0.8);
        assertEveryBookingIsWholeIn(scene());
    }

    @Test
    void theyAreGatheredAlthoughNoTermOfTheDirectoryLastsHalfAMinute() {
        start(ClusterVersion.HIGHEST);
        for (int term = 0; term < 4; term++) {
            book(25);
            scene().cluster
                    .host(requireNonNull(leaders.get("directory/0")))
                    .nodeService()
                    .stepDown();
        }
        assertThat(scene().count("gathering_formed")).isEqualTo(MARKETS);
    }

    @Test
    void nodesThatRollToTheDefaultDissolveTheGatherings() {
        start(ClusterVersion.HIGHEST);
        book(100);
        assertThat(fusedShareOver(5)).isGreaterThan(0.8);

        long dissolved = 0;
        for (Host host : scene().cluster.members()) {
            dissolved += host.status().getCountersOrDefault("gathering_dissolved", 0);
            host.setConvoys(false);
            host.machine.crash();
            host.start();
            book(5);
        }

        assertThat(dissolved + scene().count("gathering_dissolved")).isEqualTo(MARKETS);
        assertThat(fusedShareOver(5)).isZero();
    }

    @Test
    void nothingIsGatheredUntilAnUpgradeIsFinalized() {
        start(ClusterVersion.GATHERINGS - 1);
        book(75);
        assertThat(scene().count("sent_traffic") + scene().count("gathering_formed"))
                .isZero();

        var _ = scene().cluster.host(0).nodeService().finalizeUpgrade(FinalizeUpgradeRequest.getDefaultInstance());
        book(100);

        assertThat(scene().count("sent_traffic")).isPositive();
        assertThat(leaderOfEachMarket()).hasSize(MARKETS);
    }

    @Test
    void aBackupOfGatheredCollectionsRestoresEveryBooking(@TempDir Path folder) throws IOException {
        start(ClusterVersion.HIGHEST);
        book(100);
        assertThat(fusedShareOver(5)).isGreaterThan(0.8);
        scene().pass(1);
        var _ = Backup.run(scene().access(), new BackupFolder(folder), false, BackupSimulationTest.SILENT, _ -> false);

        try (Scene fresh = new Scene(Plans.idle(SHARDS, List.of()))) {
            assertThat(BackupScene.restore(fresh.access(), folder, new Target.Latest()))
                    .isEmpty();
            fresh.pass(10);
            assertEveryBookingIsWholeIn(fresh);
        }
    }

    private void start(int clusterVersion) {
        NodeSettings usual = NodeSettings.defaults().withConvoys(true);
        BalancingSettings balancing = usual.balancing();
        NodeSettings settings = new NodeSettings(
                usual.protocol(),
                usual.raft(),
                usual.maxTimeout(),
                usual.maxHold(),
                new BalancingSettings(balancing.replaceAfter(), balancing.movesPerNode(), 3),
                usual.relaying());
        List<String> names = IntStream.range(0, MARKETS * OF_A_MARKET)
                .mapToObj(i -> collection(i / OF_A_MARKET, i % OF_A_MARKET))
                .toList();
        started = new Scene(
                cluster -> {
                    cluster.formAt(clusterVersion);
                    cluster.fitMachines(machine -> machine.configure(2, 1 << 20));
                },
                new Plan(
                        10, SHARDS, names, 0, 0, 0, List.of(), Duration.ZERO, Duration.ZERO, 1 << 20, settings, false));
    }

    private static String collection(int market, int nth) {
        return "m" + market + "-" + nth;
    }

    private double fusedShareOver(int seconds) {
        long fused = scene().count("fused");
        int before = booked.size();
        book(seconds);
        return (double) (scene().count("fused") - fused) / (booked.size() - before);
    }

    /// Forty a second, with what a client would have learnt of the leaders.
    private void book(int seconds) {
        for (int second = 0; second < seconds; second++) {
            lookAtTheLeaders();
            for (int nth = 0; nth < 40; nth++) {
                bookOne();
                scene().pass(0.025);
            }
        }
    }

    private void bookOne() {
        int market = random.nextInt(MARKETS);
        int first = random.nextInt(OF_A_MARKET);
        int other = booked.size() % 10 == 0 ? (market + 1) % MARKETS : market;
        List<String> collections = List.of(
                collection(market, first), collection(other, (first + random.nextInt(1, OF_A_MARKET)) % OF_A_MARKET));
        String name = nameNear(collections.getFirst());
        List<Host> running = scene().cluster.running();
        scene().callThrough(running.get(random.nextInt(running.size())).id());
        String parts =
                collections.stream().map(each -> part(each, put(name, 1, ""))).collect(Collectors.joining());
        booked.add(new Booked(name, collections, scene().start("submit { id: '" + name + "' " + parts + " }")));
    }

    private String nameNear(String collection) {
        List<String> names = IntStream.range(0, 50)
                .mapToObj(nth -> "b%d-%010dfe".formatted(booked.size(), nth))
                .toList();
        int leader = leaders.getOrDefault(collection, -1);
        return names.stream()
                .filter(name ->
                        leaders.getOrDefault("ledger/" + (Catalog.shardOf(Bytes.of(name), SHARDS) - 1), -1) == leader)
                .findFirst()
                .orElse(names.getFirst());
    }

    private void lookAtTheLeaders() {
        leaders = new HashMap<>();
        for (Host host : scene().cluster.running()) {
            for (GroupStatus group : host.status().getGroupsList()) {
                if (group.hasLeader() && group.getLeader() == host.id()) {
                    leaders.put(group.getName(), host.id());
                }
            }
        }
    }

    /// Fails unless each has one, and no other has the same.
    private List<Integer> leaderOfEachMarket() {
        lookAtTheLeaders();
        List<Set<Integer>> nodes = IntStream.range(0, MARKETS)
                .mapToObj(market -> IntStream.range(0, OF_A_MARKET)
                        .mapToObj(nth -> leaders.getOrDefault(collection(market, nth), -1))
                        .collect(Collectors.toSet()))
                .toList();
        assertThat(nodes).allMatch(ofAMarket -> ofAMarket.size() == 1).doesNotHaveDuplicates();
        return nodes.stream().map(ofAMarket -> ofAMarket.iterator().next()).toList();
    }

    /// One whose gateway was killed has no answer, and may have landed.
    private void assertEveryBookingIsWholeIn(Scene cluster) {
        Map<String, Set<String>> stored = new HashMap<>();
        int confirmed = 0;
        for (Booked each : booked) {
            boolean isConfirmed = each.answer.get().getOutcome().getOutcome() == Outcome.Kind.COMMITTED;
            long parts = each.collections.stream()
                    .filter(name -> stored.computeIfAbsent(name, _ -> Set.copyOf(cluster.keys(name)))
                            .contains(each.key + "=1"))
                    .count();
            assertThat(parts).as(each.key).isIn(isConfirmed ? List.of(2L) : List.of(0L, 2L));
            confirmed += isConfirmed ? 1 : 0;
        }
        assertThat(confirmed).isGreaterThan(booked.size() * 99 / 100);
    }

    private Scene scene() {
        return requireNonNull(started);
    }
}
