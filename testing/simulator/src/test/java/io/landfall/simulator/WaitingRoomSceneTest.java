package io.landfall.simulator;

import static io.landfall.simulator.Functions.SECOND;
import static io.landfall.simulator.Functions.Use.ADD;
import static io.landfall.simulator.Functions.Use.CHECK;
import static io.landfall.simulator.Functions.Use.INCREMENT;
import static io.landfall.simulator.Functions.Use.PUT;
import static io.landfall.simulator.Functions.Use.TAKE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Call;
import io.landfall.core.room.WaitingRoom;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.server.auth.Caller;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import io.landfall.simulator.Functions.Booking;
import io.landfall.simulator.Functions.End;
import io.landfall.simulator.Functions.Function;
import io.landfall.simulator.Functions.Step;
import io.landfall.simulator.Functions.Use;
import io.landfall.transact.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Functions on hot keys, through whole nodes that are 5 ms apart. With spread leaders, one key serves about 45 a
/// second. All times are simulated.
class WaitingRoomSceneTest {
    private static final List<String> COLLECTIONS = List.of("a", "b", "c", "orders");
    private static final Step HOT = new Step("a", "hot", INCREMENT);

    @SuppressWarnings("NullAway.Init") // Each test sets its own.
    private Scene scene;

    @SuppressWarnings("NullAway.Init")
    private Functions functions;

    @AfterEach
    void stop() {
        scene.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 10})
    void popularKeysServeFiveTimesWhatOneDoesAndOppositeOrdersFourFifths(int nodes) {
        start(new Scene(Plans.idle(nodes, 3, COLLECTIONS)));
        double one = servedOf(80, () -> new Function(HOT));

        assertThat(servedOf(80, () -> shuffled(HOT, new Step("b", "hot", INCREMENT))))
                .isGreaterThan(0.8 * one);
        assertThat(servedOf(10 * one, () -> popular(INCREMENT))).isGreaterThan(5 * one);
    }

    @Test
    void soDoThoseThatAreAlsoCheckedAddedToAndPut() {
        start();
        double one = servedOf(80, () -> new Function(HOT));

        assertThat(servedOf(10 * one, () -> popular(INCREMENT, CHECK, ADD, PUT)))
                .isGreaterThan(5 * one);
    }

    @Test
    void inAConvoyThoseThatWereLetInAreFused() {
        start(new Scene(Plans.idle(3, COLLECTIONS).withConvoys(true)));
        scene.pass(30);
        long fusedBefore = scene.count("fused");

        functions.offer(1_000, 0.3, () -> popular(INCREMENT));
        scene.pass(0.3);
        functions.finishAndCheck();

        assertThat(functions.all).extracting(each -> each.end).containsOnly(End.COMMITTED);
        assertThat(scene.count("room_waited")).isGreaterThan(100);
        assertThat(scene.count("fused") - fusedBefore).isGreaterThan(functions.all.size() * 95L / 100);
    }

    /// One at a time, the last of these would be told after two seconds.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aKeyThatSellsOutAnswersItsWholeLineAtOnce(boolean convoys) {
        start(convoys);
        scene.commit(Scene.part("a", Scene.put("stock", 3, "")));

        IntStream.range(0, 80).forEach(_ -> functions.start(new Function(new Step("a", "stock", TAKE))));
        functions.finishAndCheck();

        assertThat(functions.all).filteredOn(each -> each.end == End.COMMITTED).hasSize(3);
        assertThat(functions.all).filteredOn(each -> each.end == End.DECLINED).hasSize(77);
        assertThat(functions.all).allMatch(each -> each.tookMillis() < 400);
        assertThat(scene.keys("a")).containsExactly("stock=0");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "100000, false", "0, true", "100000, true"})
    void noCallOfABurstWaitsMuchOverTwoSeconds(int gapNanos, boolean convoys) {
        start(convoys);
        for (int i = 0; i < 100; i++) {
            scene.world.after((long) i * gapNanos, () -> functions.start(new Function(HOT).taking(40)));
        }
        scene.pass(1);
        functions.finishAndCheck();

        assertThat(functions.all).extracting(each -> each.end).containsOnly(End.COMMITTED, End.SATURATED);
        assertThat(functions.all).allMatch(each -> each.tookMillis() < 2_600);
        assertThat(functions.all)
                .filteredOn(each -> each.end == End.SATURATED)
                .allMatch(each ->
                        each.last.getFailure().getSaturatedKey().getKey().equals("hot"));
    }

    @ParameterizedTest
    @CsvSource({"500, false", "12000, false", "500, true", "12000, true"})
    void aSlowFunctionCommitsInItsSecondRunBesideWritersThatNeverPause(int millis, boolean convoys) {
        start(convoys);
        functions.offer(5, 2.0 * millis / 1000 + 2, () -> new Function(new Step("a", "hot", ADD)));
        scene.pass(1);
        Booking slow = functions.start(new Function(HOT).taking(millis));
        scene.pass(2.0 * millis / 1000 + 1);
        functions.finishAndCheck();

        assertThat(slow.end).isEqualTo(End.COMMITTED);
        assertThat(slow.runs).isEqualTo(2);
        assertThat(functions.all).extracting(each -> each.end).isSubsetOf(End.COMMITTED, End.SATURATED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlowFunctionThatReadsSeveralHotKeysAndGivesUpGetsItsVerdict(boolean convoys) {
        start(convoys);
        functions.offer(20, 5, () -> new Function(new Step("a", "hot", ADD)));
        scene.pass(1);
        Booking slow = functions.start(new Function(HOT, new Step("b", "stock", TAKE)).taking(500));
        scene.pass(4);

        assertThat(slow.end).isEqualTo(End.DECLINED);
        assertThat(slow.runs).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLineIsBackToItsUsualWaitsSoonAfterEveryNodeHasPaused(boolean convoys) {
        start(convoys);
        functions.offer(45, 9, () -> popular(INCREMENT));
        scene.pass(2);
        List<Host> hosts = scene.cluster.running();
        hosts.forEach(host -> host.machine.process().pause());
        scene.world.after(
                2 * SECOND, () -> hosts.forEach(host -> host.machine.process().resume()));
        long recoveredNanos = functions.now() + 5 * SECOND;
        scene.pass(7);
        functions.finishAndCheck();

        assertThat(functions.begunSince(recoveredNanos))
                .allMatch(each -> each.end == End.COMMITTED && each.tookMillis() < 500);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thoseWhoWaitGoOnWhenTheRoomIsLostAgainAndAgain(boolean convoys) {
        start(convoys);
        functions.offer(100, 3, () -> popular(INCREMENT));
        for (int i = 0; i < 3; i++) {
            scene.pass(1);
            scene.cluster.running().forEach(host -> host.machine.process().after(0, host.nodeService()::stepDown));
        }
        functions.finishAndCheck();

        assertThat(functions.all).extracting(each -> each.end).containsOnly(End.COMMITTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void namesOfOtherShardsQueueAtTheirKeyWhileTheRoomsShardHasNoLeader(boolean convoys) {
        start(convoys);
        for (int from = 0; from < 5; from++) {
            for (int to = 0; to < 5; to++) {
                scene.world.wires().mute(WaitingRoom.SHARD, from, to);
            }
        }
        scene.pass(10);
        functions.avoidShard(WaitingRoom.SHARD);
        long passes = scene.count("room_pass");

        functions.offer(30, 10, () -> new Function(HOT));
        scene.pass(10);

        assertThat(functions.commitsPerSecond(8)).isGreaterThan(24);
        functions.finishAndCheck();
        assertThat(scene.count("room_pass")).isEqualTo(passes);
    }

    @Test
    void beforeTheRoomsVersionAllQueueAtTheirKeyAndRunOnce() {
        start(new Scene(cluster -> cluster.formAt(ClusterVersion.WAITING_ROOM - 1), Plans.idle(3, COLLECTIONS)));

        IntStream.range(0, 20).forEach(_ -> functions.start(new Function(HOT)));
        functions.finishAndCheck();

        assertThat(functions.all).extracting(each -> each.end).containsOnly(End.COMMITTED);
        assertThat(scene.count("turned_away") + scene.count("room_pass")).isZero();
    }

    @Test
    void aCallerThatMayNotWriteACollectionKeepsNobodyFromItsKeys() {
        start();
        Host host = scene.cluster.host(0);
        List<Room.Verdict> verdicts = new ArrayList<>();
        for (int caller = 0; caller < 3; caller++) {
            boolean mayWrite = caller > 0;
            var wants = List.of(new Room.Want("a", "hot", Room.Use.REWRITE));
            var visit = new Room.Visit(caller, 1, 1, false, wants, 15_000, 15_000, 15_000);
            Room room = host.nodeService().roomFor(Requester.NODE, _ -> mayWrite);
            host.machine.process().after(0, () -> room.enter(visit, verdicts::add));
            scene.pass(1);
        }

        assertThat(verdicts).hasSize(2).hasOnlyElementsOfType(Room.Verdict.Pass.class);
    }

    /// Each says that its run took 13 s, is given a pass, and never comes back.
    @Test
    void aTenantThatWastesLongPassesGainsNothingByNewConnections() {
        start();
        Host host = scene.cluster.host(0);
        for (int i = 0; i < 80; i++) {
            Call finish = Scene.parse(
                    "transact { run { name: 'gone%d' elapsed_micros: 13000000 } call_id: 1 contended: true transaction { %s } }"
                            .formatted(i, Scene.part("a", "checks { key: 'hot' } " + Scene.put("hot", 1, ""))),
                    Call.class);
            var node = Caller.ANYONE.runnerAt(host.nodeService(), new Requester(ClientIds.of("other", i)));
            host.machine.process().after(i * SECOND / 2, () -> node.call(List.of(finish), _ -> {}));
        }
        scene.pass(17);

        functions.offer(2, 15, () -> new Function(HOT));
        scene.pass(20);

        assertThat(functions.all).isNotEmpty().extracting(each -> each.end).containsOnly(End.COMMITTED);
    }

    @Test
    void aFunctionThatOutlastsTheLongestPassCommitsIfNobodyWritesItsKeys() {
        start();
        Booking slow = functions.start(new Function(HOT).taking(20_000));
        scene.pass(21);

        assertThat(slow.end).isEqualTo(End.COMMITTED);
        assertThat(slow.runs).isEqualTo(1);
    }

    /// See "A `transact` function that takes over 15 s" among the known issues.
    @Test
    void knownIssueButItStarvesBesideWritersThatNeverPause() {
        start();
        functions.offer(2, 35, () -> new Function(new Step("a", "hot", ADD)));
        Booking slow = functions.start(new Function(HOT).taking(16_000));
        scene.pass(35);
        functions.finishAndCheck();

        assertThat(slow.last.getOutcome().getRetryable()).isTrue();
        assertThatThrownBy(() -> assertThat(slow.end).isEqualTo(End.COMMITTED)).isInstanceOf(AssertionError.class);
    }

    private void start() {
        start(false);
    }

    private void start(boolean convoys) {
        start(new Scene(Plans.idle(3, COLLECTIONS).withConvoys(convoys)));
        if (convoys) {
            scene.pass(30);
            assertThat(scene.count("convoy")).isPositive();
        }
    }

    private void start(Scene idle) {
        scene = idle;
        functions = new Functions(scene);
        for (Host from : scene.cluster.members()) {
            scene.cluster.members().stream()
                    .filter(to -> !to.equals(from))
                    .forEach(to -> scene.world.wires().delay(from.id(), to.id(), Duration.ofMillis(5)));
        }
        scene.pass(2);
    }

    /// Commits a second, once the overload has lasted for a while. The excess must be refused.
    private double servedOf(double perSecond, Supplier<Function> drawn) {
        functions.offer(perSecond, 4, drawn);
        scene.pass(4);
        double served = functions.commitsPerSecond(2);
        functions.finishAndCheck();
        assertThat(functions.all).extracting(each -> each.end).isSubsetOf(End.COMMITTED, End.SATURATED);
        return served;
    }

    /// One of ten keys in each of three collections, in any order, each with one of these uses.
    private Function popular(Use... uses) {
        return shuffled(COLLECTIONS.subList(0, 3).stream()
                .map(collection ->
                        new Step(collection, "k" + scene.world.random().nextInt(10), scene.world.pick(List.of(uses))))
                .toArray(Step[]::new));
    }

    private Function shuffled(Step... steps) {
        List<Step> order = new ArrayList<>(List.of(steps));
        Collections.shuffle(order, scene.world.random());
        return new Function(order, scene.world.chance(0.5), 0);
    }
}
