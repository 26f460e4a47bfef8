package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Whole nodes with a running convoy. All times are simulated.
class ConvoyTest {
    private final Scene scene = new Scene(
            SimulatedCluster::giveEveryMachineSeveralLoops,
            Plans.idle(2, List.of("a", "b", "c")).withConvoys(true));
    private int probes;

    @BeforeEach
    void gather() {
        awaitFusing();
        scene.callThrough(leader().id());
    }

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void aTransactionTakesOneRoundTrip() {
        Duration oneWay = Duration.ofMillis(40);
        for (Host from : scene.cluster.members()) {
            scene.cluster.members().forEach(to -> scene.world.wires().delay(from.site(), to.site(), oneWay));
        }
        scene.pass(1);
        long before = scene.world.nowNanos();
        scene.commit(inBoth("key", 1));

        assertThat(Duration.ofNanos(scene.world.nowNanos() - before))
                .isBetween(oneWay.multipliedBy(2), oneWay.multipliedBy(3));
    }

    @Test
    void aWriteOfWhatWasReadTentativelyInTurnIsFused() {
        long before = fused();
        for (int i = 1; i <= 20; i++) {
            Entry read = scene.call(
                            "read { collection: 'a' keys: 'stock' tentative: true turn { name: 'b" + i + "' } }")
                    .getRead()
                    .getEntries(0);
            Answer answer = scene.call("submit { id: 'b" + i + "' "
                    + part(
                            "a",
                            "checks { key: 'stock' revision: " + read.getRevision() + " }"
                                    + put("stock", read.getInt() + 1, ""))
                    + part("b", put("order" + i, 1, "")) + " }");
            assertThat(answer.getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        }

        assertThat(fused() - before).isEqualTo(20);
        assertThat(scene.keys("a")).contains("stock=20");
    }

    @Test
    void nothingOfABlockIsSeenOrAnsweredUntilAllItsSharesHaveCommitted() {
        stall("b");
        var whole = scene.start("submit { id: 'stalled' " + inBoth("key", 1) + " }");
        scene.pass(0.05);
        var later = scene.start("submit { id: 'later' " + part("c", put("key", 2, "")) + " }");
        scene.pass(0.05);
        for (String call : List.of(
                "read { collection: 'a' keys: 'key' }",
                "read { collection: 'c' keys: 'key' }",
                "lookup { id: 'stalled' }",
                "lookup { id: 'later' }")) {
            assertThat(scene.call("deadline_millis: 100 " + call).hasFailure())
                    .as(call)
                    .isTrue();
        }
        scene.setFaults("");

        assertCommitted(whole);
        assertCommitted(later);
        assertThat(count("share_discarded")).isZero();
    }

    @Test
    void aTransactionThatOnlyChecksAGroupWaitsForThatGroupToo() {
        stall("b");
        var checks = scene.startSubmit(part("a", put("key", 1, "")) + part("b", "checks { key: 'key' }"));
        scene.pass(0.05);
        assertThat(scene.call("deadline_millis: 300 read { collection: 'a' keys: 'key' }")
                        .hasFailure())
                .isTrue();

        scene.setFaults("");
        assertCommitted(checks);
    }

    @Test
    void aGroupThatDoesNotCommitStopsTheOthersOnlyBrieflyAndItsBlockLeavesNoTrace() {
        stall("b");
        var _ = scene.start("deadline_millis: 200 submit { id: 'stalled' " + inBoth("key", 1) + " }");
        scene.pass(3);
        assertThat(count("convoy_late")).isEqualTo(1);
        assertThat(count("share_discarded")).isEqualTo(3);

        assertThat(scene.call("read { collection: 'a' keys: 'key' }")
                        .getRead()
                        .getEntries(0)
                        .getRevision())
                .isZero();
        long before = fused();
        scene.commit(part("a", put("next", 1, "")) + part("c", put("next", 1, "")));
        assertThat(fused()).as("the next convoy leaves that group out").isEqualTo(before + 1);

        scene.setFaults("");
        scene.pass(1);
        assertThat(scene.keys("b")).doesNotContain("key=1");
        assertCommitted(scene.start("submit { id: 'stalled' " + inBoth("key", 1) + " }"));
    }

    @Test
    void aBlockInPartIsDiscardedEverywhereWhenItsLeaderDies() {
        scene.commit(inBoth("answered", 1));
        stall("b");
        var _ = scene.start("deadline_millis: 100 submit { id: 'stalled' " + inBoth("key", 1) + " }");
        scene.pass(0.3);
        leader().machine.crash();
        scene.setFaults("");
        scene.callThrough(scene.cluster.running().getFirst().id());
        scene.pass(5);

        assertThat(count("convoy_inherited")).isPositive();
        for (String collection : List.of("a", "b")) {
            assertThat(scene.keys(collection)).contains("answered=1").doesNotContain("key=1");
        }
        assertThat(scene.call("resolve { id: 'stalled' }").getOutcome().getOutcome())
                .isEqualTo(Outcome.Kind.LOST);
    }

    @Test
    void aHandoverUnderLoadDiscardsNothing() {
        Host leader = leader();
        scene.callThrough((leader.id() + 1) % 5);
        List<Supplier<Answer>> answers = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            answers.add(scene.startSubmit(inBoth("key" + i, i)));
            scene.world.runFor(Duration.ofNanos(300_000));
            if (i == 100) {
                leader.machine.process().after(0, () -> {
                    var _ = leader.nodeService().handOver();
                });
            }
        }

        answers.forEach(ConvoyTest::assertCommitted);
        awaitFusing();
        assertThat(leader()).isNotEqualTo(leader);
        assertThat(count("share_discarded") + count("convoy_inherited")).isZero();
    }

    /// A block whose collection is on a busy loop is slow to reach its shard, and the next must not pass it.
    @Test
    void blocksReachEveryLogInOrderThoughTheLoopsAreUnevenlyBusy() {
        long before = fused();
        leader().machine.chargeForMessages(Duration.ofNanos(50_000));
        List<Supplier<Answer>> answers = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            scene.callThrough(scene.world.pick(scene.cluster.members()).id());
            answers.add(scene.startSubmit(part(scene.world.pick(List.of("a", "b", "c")), put("key" + i, i, ""))));
            scene.world.runFor(Duration.ofNanos(scene.world.random().nextInt(100_000)));
        }

        answers.forEach(ConvoyTest::assertCommitted);
        assertThat(fused() - before).isEqualTo(600);
        assertThat(answers)
                .as("no row is written before its part has a revision")
                .allMatch(answer -> answer.get().getOutcome().getParts(0).getRevision() > 0);
    }

    @Test
    void itRunsWithOneNodeDownAndNotWithTwo() {
        List<Host> followers = scene.cluster.members().stream()
                .filter(host -> !host.equals(leader()))
                .toList();
        followers.get(0).machine.crash();
        scene.pass(3);
        assertThat(isFusing()).isTrue();

        followers.get(1).machine.crash();
        scene.pass(2);
        assertThat(isFusing()).isFalse();
        assertThat(count("share_discarded")).isZero();
    }

    /// The leader's zone of two is lost while a third node lags in one collection, which is left without a majority.
    @Test
    void aCollectionWithAMemberThatLagsStopsNoOther() {
        Host leader = leader();
        List<Host> followers = scene.cluster.members().stream()
                .filter(host -> !host.equals(leader))
                .toList();
        int behind = scene.call("list_collections {}").getCollections().getCollectionsList().stream()
                .filter(collection -> collection.getName().equals("b"))
                .findFirst()
                .orElseThrow()
                .getId();
        Host lagging = followers.getFirst();
        scene.cluster.members().forEach(from -> scene.world.wires().mute(behind, from.site(), lagging.site()));
        for (int i = 0; i < 10; i++) {
            scene.commit(inBoth("key", i));
            scene.pass(0.5);
        }
        long before = fused();
        scene.commit(part("a", put("key", 10, "")) + part("c", put("key", 10, "")));
        assertThat(scene.world.runUntil(() -> scene.count("fused") > before, Duration.ofSeconds(1)))
                .as("the others still fuse")
                .isTrue();
        scene.commit(inBoth("last", 1) + part("c", put("last", 1, "")));
        leader.machine.crash();
        followers.getLast().machine.crash();
        scene.callThrough(lagging.id());
        scene.pass(3);

        scene.commit(part("a", put("after", 1, "")) + part("c", put("after", 1, "")));
        assertThat(scene.call("deadline_millis: 500 read { collection: 'b' keys: 'key' }")
                        .hasFailure())
                .isTrue();
    }

    @Test
    void aCellWhoseLeadersAreSpreadFormsNoConvoy() {
        try (Scene spread = new Scene(
                SimulatedCluster::giveEveryMachineOneLoop,
                Plans.idle(5, List.of("a", "b")).withConvoys(true))) {
            spread.pass(10);
            for (int i = 0; i < 20; i++) {
                spread.commit(part("a", put("key", i, "")));
            }
            spread.pass(1);

            assertThat(spread.count("convoy")).isZero();
        }
    }

    @Test
    void theFaultHookStillMakesAPartial() {
        scene.makePartial("victim", "a", "b", put("victim", 1, ""));
        awaitFusing();
    }

    private static String inBoth(String key, int value) {
        return part("a", put(key, value, "")) + part("b", put(key, value, ""));
    }

    private static void assertCommitted(Supplier<Answer> answer) {
        assertThat(answer.get().getOutcome().getOutcome())
                .as("%s", answer.get())
                .isEqualTo(Outcome.Kind.COMMITTED);
    }

    private void stall(String group) {
        scene.setFaults("stalls { step: GROUP_WRITE collection: '" + group + "' }");
    }

    /// Whether several transactions in a row, which are spread over the shards, are all fused.
    private boolean isFusing() {
        long before = fused();
        for (int i = 0; i < 8; i++) {
            String key = "probe" + probes++;
            scene.commit(inBoth(key, 0) + part("c", put(key, 0, "")));
        }
        return fused() == before + 8;
    }

    private void awaitFusing() {
        for (int tries = 0; !isFusing(); tries++) {
            assertThat(tries).as("tries until a convoy runs").isLessThan(30);
        }
    }

    private long fused() {
        return count("fused");
    }

    /// Once the statuses show it.
    private long count(String event) {
        scene.pass(0.5);
        return scene.count(event);
    }

    private Host leader() {
        return scene.cluster.running().stream()
                .filter(host -> host.status().getGroupsList().stream()
                        .anyMatch(group ->
                                group.getName().equals("a") && group.hasLeader() && group.getLeader() == host.id()))
                .findFirst()
                .orElseThrow();
    }
}
