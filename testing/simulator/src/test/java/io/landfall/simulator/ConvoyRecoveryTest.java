package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Collection;
import io.landfall.api.Convoys;
import io.landfall.api.GroupStatus;
import io.landfall.api.Outcome;
import io.landfall.checker.Conditions;
import io.landfall.checker.History;
import io.landfall.core.wire.Bytes;
import io.landfall.storage.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One node leads a convoy of the only shard and the collections `a`, `b` and `c`, and is lost in the middle of a
/// block.
/// Calls go through that node until then, so nobody sends them again.
@SuppressWarnings("NullAway.Init")
class ConvoyRecoveryTest {
    private static final String SHARD = "ledger/0";
    private static final int GROUP_OF_THE_SHARD = 1;
    private static final String SECRET = "a secret of customer 17";

    private static final Plan PLAN = Plans.idle(
                    1, IntStream.range(0, 24).mapToObj(i -> "c" + i).toList())
            .withConvoys(true);

    @AutoClose
    private final Scene scene = new Scene(SimulatedCluster::giveEveryMachineSeveralLoops, PLAN);

    private Host leader;
    private String a;
    private String b;
    private String c;
    private int groupOfA;
    private int groupOfB;

    @BeforeEach
    void commitOnceInOneRound() {
        scene.pass(20);
        leader = scene.cluster.members().stream()
                .filter(host -> ledBy(host).contains(SHARD))
                .findAny()
                .orElseThrow();
        List<Collection> led = scene.call("list_collections {}").getCollections().getCollectionsList().stream()
                .filter(collection -> ledBy(leader).contains(collection.getName()))
                .toList();
        a = led.get(0).getName();
        b = led.get(1).getName();
        c = led.get(2).getName();
        groupOfA = led.get(0).getId();
        groupOfB = led.get(1).getId();
        scene.callThrough(leader.id());
        scene.commit(addTo(a, b, c));
        scene.pass(1);
        assertThat(scene.count("fused")).isOne();
    }

    @Test
    void anAnsweredBlockThatTheFollowersOnlyHoldIsReadFromTheNextLeaders() {
        scene.commit(addTo(a, b));
        loseTheLeader();

        assertCounters(2, 2);
        awaitNothingLeft();
        assertThat(scene.count("convoy_inherited")).isPositive();
    }

    @Test
    void aWholeBlockLandsThoughItsLeaderNeverHeardOfOneShare() {
        muteAcknowledgementsOfB();
        start("unanswered", addTo(a, b));
        loseTheLeader();
        scene.world.wires().unmuteAll();

        assertCounters(2, 2);
        assertThat(lookUp("unanswered").getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        awaitNothingLeft();
    }

    @Test
    void aBlockThatLacksAShareIsDiscardedWithAllBehindItAndMayBeSentAgain() {
        muteEntriesOfB();
        start("split", addTo(a, b));
        start("behind", addTo(a, c));
        loseTheLeader();
        scene.world.wires().unmuteAll();

        assertCounters(1, 1);
        assertThat(scene.keys(c)).containsExactly("n=1");
        assertThat(lookUp("split").hasOutcome()).isFalse();
        assertThat(scene.call("submit { id: 'split' " + addTo(a, b) + " }")
                        .getOutcome()
                        .getOutcome())
                .isEqualTo(Outcome.Kind.COMMITTED);
        assertCounters(2, 2);
        awaitNothingLeft();
    }

    @Test
    void aLivingLeaderFreesTheOthersFromAGroupWithoutAMajority() {
        silenceB();
        start("split", addTo(a, b));
        scene.pass(10);

        scene.commit(addTo(a, c));
        assertThat(scene.keys(a)).containsExactly("n=2");
        assertThat(waits()).flatMap(Convoys.Wait::getWaitingForList).containsOnly(b);
        assertThat(waits()).flatMap(Convoys.Wait::getStoppedList).isEmpty();
    }

    /// See "With `--convoys`, one group without a majority can stop the others" among the known issues.
    @Test
    void knownIssueACollectionWithAMajorityWaitsForOneWithout() {
        stopTheConvoy("split", addTo(a, b));
        boolean fails = scene.call("read { collection: '" + a + "' keys: 'n' }").hasFailure();

        assertThatThrownBy(() -> assertThat(fails).isFalse()).isInstanceOf(AssertionError.class);
    }

    @Test
    void withoutTheLeaderTheHoldersWaitForThatGroupThroughARestartOfAll() {
        stopTheConvoy("split", addTo(a, b));
        assertThat(waits()).flatMap(Convoys.Wait::getWaitingForList).containsOnly(b);
        assertThat(waits()).flatMap(Convoys.Wait::getStoppedList).containsOnly(a, SHARD);
        assertThat(scene.call("deadline_millis: 2000 read { collection: '" + a + "' keys: 'n' }")
                        .hasFailure())
                .isTrue();
        assertThat(scene.keys(c)).containsExactly("n=1");

        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.world.wires().unmuteAll();
        scene.cluster.members().forEach(Host::start);
        scene.pass(20);

        assertThat(scene.keys(a)).isEqualTo(scene.keys(b));
        awaitNothingLeft();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5})
    void nodesThatComeBackWithoutConvoysKeepTheWholeBlocksAndDiscardTheRest(int withoutConvoys) {
        scene.commit(addTo(a, b));
        muteEntriesOfB();
        start("split", addTo(a, b));
        loseTheLeader();
        others().forEach(host -> host.machine.crash());
        scene.world.wires().unmuteAll();
        scene.cluster.members().subList(0, withoutConvoys).forEach(host -> host.setConvoys(false));
        // The old leader has the share in its log, so it must not be elected.
        others().forEach(Host::start);
        scene.pass(20);

        assertCounters(2, 2);
        awaitNothingLeft();
        scene.pass(60);
        scene.commit(addTo(a, b));
        assertCounters(3, 3);
        assertThat(scene.count("fused")).isZero();
        assertThat(scene.cluster.members()).allMatch(host -> ledBy(host).size() >= 3);
    }

    @Test
    void aGroupWhoseLastBlockAnotherKnowsToBeSettledDoesNotWait() {
        scene.commit(addTo(c));
        scene.commit(addTo(a, b));
        silenceB();
        loseTheLeader();
        scene.pass(10);

        assertThat(scene.count("convoy_inherited")).isGreaterThanOrEqualTo(3);
        assertThat(waits()).flatMap(Convoys.Wait::getStoppedList).containsOnly(a, SHARD);
        assertThat(scene.keys(c)).containsExactly("n=2");
        scene.world.wires().unmuteAll();
        assertCounters(2, 2);
        awaitNothingLeft();
    }

    @Test
    void aScanHasABlockThatWasSavedWhileHeldAndThenAnswered() {
        scene.setFaults("stalls { step: GROUP_WRITE collection: '" + b + "' }");
        Supplier<Answer> answer = scene.startSubmit(addTo(a, b));
        scene.pass(0.5);
        scene.setFaults("");

        assertThat(answer.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(scene.keys(a)).containsExactly("n=2");
        scene.pass(1);
        assertThat(scene.count("fused")).isEqualTo(2);
    }

    @Test
    void aLeaderThatIsElectedAgainGoesOnByItsOwnMarkThoughNoEndCanBeFound() {
        scene.commit(addTo(a, b));
        silenceB();
        for (int group : List.of(GROUP_OF_THE_SHARD, groupOfA)) {
            others().forEach(from -> others().forEach(to -> scene.world.wires().mute(group, from.site(), to.site())));
        }
        leader.nodeService().stepDown();
        scene.pass(30);

        scene.commit(addTo(a));
        scene.pass(1);
        assertThat(scene.keys(a)).containsExactly("n=3");
        assertThat(scene.count("fused")).isEqualTo(3);
        assertThat(scene.count("convoy_end_found")).isZero();
    }

    @Test
    void aMemberThatMissedTheJoinDoesNotSpeakForItsGroup() {
        scene.setFaults("stalls { step: INQUIRE }");
        scene.pass(1);
        // A group whose member has long been behind joins no convoy of the others.
        scene.world.wires().mute(groupOfB, leader.site(), others().getFirst().site());
        scene.setFaults("");
        scene.pass(0.5);
        scene.commit(addTo(a, b));
        silenceB();
        loseTheLeader();
        scene.pass(20);
        assertThat(waits())
                .as("it had joined")
                .flatMap(Convoys.Wait::getWaitingForList)
                .containsOnly(b);
        scene.world.wires().unmuteAll();

        assertCounters(2, 2);
        assertThat(scene.count("convoy_inherited")).isPositive();
    }

    @Test
    void aRecordKeepsTheVotersInPlaceForAMinute() {
        silenceB();
        scene.pass(5);
        Diary diary = new Diary(scene.world, History.builder(Conditions.ANY_FAULTS), null);
        assertThat(new Operator(scene.world, PLAN, scene.cluster, new FaultBudget(scene.cluster), diary)
                        .replace(others().getLast()))
                .isTrue();
        List<Integer> before = votersOf(a);

        scene.pass(45);
        assertThat(votersOf(a)).isEqualTo(before);
        scene.pass(120);
        assertThat(votersOf(a)).hasSize(5).isNotEqualTo(before);
    }

    @Test
    void givingThatGroupUpKeepsWhatWasConfirmedAndItNeverServesAgain() {
        scene.commit(addTo(a, b));
        silenceB();
        loseTheLeader();
        scene.pass(10);

        assertThat(giveUp(c)).isCompletedExceptionally();
        assertThat(giveUp(b)).isCompleted();
        assertThat(scene.keys(a)).containsExactly("n=2");
        scene.commit(addTo(a, c));

        scene.world.wires().unmuteAll();
        leader.start();
        scene.pass(20);
        assertThat(giveUp(b)).as("a repeat").isCompleted();
        assertThat(scene.call("deadline_millis: 5000 read { collection: '" + b + "' keys: 'n' }")
                        .hasFailure())
                .isTrue();
        assertThat(scene.cluster.running())
                .allSatisfy(host ->
                        assertThat(host.status().getConvoys().getGivenUpList()).containsExactly(b));
        assertThat(waits()).isEmpty();
    }

    @Test
    void aGroupThatHasALeaderIsNotGivenUp() {
        scene.setFaults("stalls { step: GROUP_WRITE collection: '" + b + "' }");
        start("split", addTo(a, b));
        loseTheLeader();
        scene.pass(10);
        assertThat(waits()).flatMap(Convoys.Wait::getWaitingForList).containsOnly(b);

        assertThat(giveUp(b)).isCompletedExceptionally();
        scene.setFaults("");
        scene.pass(10);
        scene.commit(addTo(a, b));
    }

    @Test
    void givingItUpLandsNoBlockThatLacksTheShareOfAnother() {
        int groupOfC = groupOf(c);
        others().forEach(other -> scene.world.wires().mute(groupOfC, leader.site(), other.site()));
        silenceB();
        start("split", addTo(a, c));
        loseTheLeader();
        scene.world.wires().unmute(groupOfC);
        scene.pass(10);

        assertThat(giveUp(b)).isCompleted();
        assertThat(scene.keys(a)).containsExactly("n=1");
        assertThat(scene.keys(c)).containsExactly("n=1");
    }

    @Test
    void aGroupThatWasCutOffStillLearnsTheEndFromACollectionThatWasDropped() {
        scene.commit(addTo(a, b));
        silenceB();
        scene.pass(10);
        assertThat(scene.call("drop_collection { name: '" + a + "' }").hasFailure())
                .isFalse();
        scene.pass(60);
        assertThat(scene.count("members_deleted")).isZero();

        scene.world.wires().unmuteAll();
        assertThat(scene.keys(b)).containsExactly("n=2");
        scene.pass(60);
        assertThat(scene.count("members_deleted")).isEqualTo(5);
    }

    @Test
    void anErasureLeavesNothingOfAShareThatWasSavedWhileHeldAndThenApplied() {
        muteAcknowledgementsOfB();
        eraseAfterTheStop();

        assertThat(lookUp("secret").hasOutcome()).isTrue();
    }

    @Test
    void norOfOneThatWasDiscarded() {
        muteEntriesOfB();
        eraseAfterTheStop();

        assertThat(lookUp("secret").hasOutcome()).isFalse();
    }

    private void eraseAfterTheStop() {
        start("secret", part(a, "actions { put { key: '17/k' text: '" + SECRET + "' } }") + addTo(b));
        silenceB();
        loseTheLeader();
        scene.pass(10);
        assertThat(tablesWithTheSecret()).containsOnly(Store.Table.STATE);

        scene.world.wires().unmuteAll();
        // The old leader has the share in its log, so it must lose the election for it to be discarded.
        scene.pass(10);
        leader.start();
        scene.pass(20);
        String cursor = "";
        for (int steps = 0; steps == 0 || !cursor.isEmpty(); steps++) {
            Answer answer = scene.call("erase { collection: '" + a + "' prefixes: '17/' cursor: '" + cursor + "' }");
            assertThat(answer.hasErase() && steps < 300).as("%s", answer).isTrue();
            cursor = answer.getErase().getCursor();
        }
        assertThat(tablesWithTheSecret()).isEmpty();
    }

    private List<Store.Table> tablesWithTheSecret() {
        List<Store.Table> found = new ArrayList<>();
        for (Host host : scene.cluster.running()) {
            for (Store.Table table : Store.Table.values()) {
                host.machine.process().store().readNow(groupOfA, rows -> {
                    rows.scan(table, new byte[0], (_, row) -> {
                        if (new Bytes(row).toString().contains(SECRET)) {
                            found.add(table);
                        }
                        return true;
                    });
                    return true;
                });
            }
        }
        return found;
    }

    /// Any such stall ends the present one.
    private void formTheNextConvoy() {
        scene.setFaults("stalls { step: INQUIRE }");
        scene.pass(1);
        scene.setFaults("");
        scene.pass(3);
    }

    private List<Integer> votersOf(String group) {
        return leader.status().getGroupsList().stream()
                .filter(member -> member.getName().equals(group))
                .findAny()
                .orElseThrow()
                .getVotersList();
    }

    private void stopTheConvoy(String id, String parts) {
        silenceB();
        start(id, parts);
        loseTheLeader();
        scene.pass(10);
    }

    private void start(String id, String parts) {
        Supplier<Answer> _ = scene.start("submit { id: '" + id + "' " + parts + " }");
        scene.pass(0.05);
    }

    private void loseTheLeader() {
        leader.machine.crash();
        scene.callThrough(others().getFirst().id());
    }

    private void muteEntriesOfB() {
        others().forEach(other -> scene.world.wires().mute(groupOfB, leader.site(), other.site()));
    }

    private void muteAcknowledgementsOfB() {
        others().forEach(other -> scene.world.wires().mute(groupOfB, other.site(), leader.site()));
    }

    private void silenceB() {
        for (Host from : scene.cluster.members()) {
            scene.cluster.members().forEach(to -> scene.world.wires().mute(groupOfB, from.site(), to.site()));
        }
    }

    private CompletableFuture<Void> giveUp(String group) {
        Host asked = scene.cluster.running().stream()
                .filter(host -> host.status().getConvoys().getWaitsCount() > 0)
                .findFirst()
                .orElse(others().getFirst());
        CompletableFuture<Void> done = asked.nodeService().giveUp(group);
        scene.pass(5);
        return done;
    }

    private void assertCounters(int inA, int inB) {
        assertThat(scene.keys(a)).containsExactly("n=" + inA);
        assertThat(scene.keys(b)).containsExactly("n=" + inB);
    }

    private void awaitNothingLeft() {
        leader.start();
        scene.pass(5);
        assertThat(scene.world.runUntilSeen(scene.cluster::hasNothingLeftOfConvoys, Simulation.PATIENCE))
                .as("%s", scene.cluster)
                .isTrue();
    }

    private Answer lookUp(String id) {
        return scene.call("lookup { id: '" + id + "' }");
    }

    private List<Convoys.Wait> waits() {
        return scene.cluster.running().stream()
                .flatMap(host -> host.status().getConvoys().getWaitsList().stream())
                .toList();
    }

    private int groupOf(String collection) {
        return scene.call("list_collections {}").getCollections().getCollectionsList().stream()
                .filter(each -> each.getName().equals(collection))
                .findAny()
                .orElseThrow()
                .getId();
    }

    private List<Host> others() {
        return scene.cluster.members().stream()
                .filter(host -> !host.equals(leader))
                .toList();
    }

    private static List<String> ledBy(Host host) {
        return host.status().getGroupsList().stream()
                .filter(group -> group.hasLeader() && group.getLeader() == host.id())
                .map(GroupStatus::getName)
                .toList();
    }

    private static String addTo(String... collections) {
        StringBuilder parts = new StringBuilder();
        for (String collection : collections) {
            parts.append(part(collection, "actions { add { key: 'n' delta: 1 } }"));
        }
        return parts.toString();
    }
}
