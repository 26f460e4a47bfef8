package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.EraseResponse;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.backup.Target;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.replication.RaftSettings;
import io.landfall.server.budget.Requester;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Disks have a size here, and every scene fails if one of them fills. All times are simulated.
class SizedDisksTest {
    private static final long MIB = 1 << 20;
    private static final String VALUE = "v".repeat(20_000);

    @SuppressWarnings("NullAway.Init") // Each test forms its own.
    private Scene scene;

    private int keys;

    @Test
    void nearFullNewDataIsRefusedInWordsAndAllElseGoesOn() {
        form(5, "a", "b");
        scene.commit(part("b", put("kept", 1, "") + put("gone", 2, "")));
        scene.commit(part("b", put("lapsing", 3, "ttl { seconds: 40 }")));
        sizeDisks(6, 0, 1, 2, 3, 4);

        Answer refusal = fill("a", 400);

        assertThat(refusal.getFailure().getCode()).isEqualTo(Status.Code.FAILED_PRECONDITION.value());
        assertThat(refusal.getFailure().getDiskFull()).isTrue();
        assertThat(refusal.getFailure().getMessage()).contains("too full", "send the same request again");
        String late = "submit { id: 'late' " + part("b", put("late", 4, "")) + " }";
        assertThat(scene.call(late).getFailure().getDiskFull()).isTrue();
        assertThat(scene.call("submit { id: 't0' " + part("b", put("kept", 1, "") + put("gone", 2, "")) + " }")
                        .getOutcome()
                        .getOutcome())
                .as("a resend of what has landed")
                .isEqualTo(Outcome.Kind.COMMITTED);
        scene.commit(part("b", "actions { delete { key: 'gone' } }"));
        assertThat(scene.keys("b")).containsExactly("kept=1", "lapsing=3");
        scene.pass(45);
        assertThat(scene.keys("b")).containsExactly("kept=1");
        assertThat(scene.call(late).getFailure().getDiskFull()).isTrue();
        assertThat(disk(0).getRefusesWrites()).isTrue();

        assertThat(scene.call("drop_collection { name: 'a' }").hasCollection()).isTrue();

        await("writes come back", () -> !disk(0).getRefusesWrites(), 300);
        assertThat(scene.call(late).getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
    }

    /// The usual settings keep far more log than these disks hold, and no drop would give that back.
    @Test
    void theKeptLogGivesWayToData() {
        RaftSettings tiny = RaftSettings.tiny();
        scene = new Scene(plan(
                new RaftSettings(
                        tiny.heartbeat(),
                        tiny.heapLogBytes(),
                        tiny.heapLogEntries(),
                        16 * MIB,
                        64 * MIB,
                        tiny.pinnedLogBytes(),
                        tiny.copyBytesPerSecond(),
                        tiny.handBackShare()),
                5));
        watchDisks();
        sizeDisks(16, 0, 1, 2, 3, 4);

        for (int round = 0; round < 16; round++) {
            scene.call("create_collection { name: 'c" + round + "' }");
            assertThat(fill("c" + round, 50).getOutcome().getOutcome())
                    .as("round %d", round)
                    .isEqualTo(Outcome.Kind.COMMITTED);
            assertThat(scene.call("drop_collection { name: 'c" + round + "' }").hasCollection())
                    .isTrue();
            scene.pass(20);
        }
    }

    @Test
    void aTransactionThatHasStagedItsPartsCommits() {
        form(5, "a", "b");
        scene.setFaults("stalls { collection: 'b' step: COMMIT }");
        var staged = scene.startSubmit(part("a", put("k", 1, "")) + part("b", put("k", 1, "")));
        scene.pass(0.5);
        nearlyFill(0, 1, 2, 3, 4);
        assertThat(write("a").getFailure().getDiskFull()).isTrue();

        scene.setFaults("");

        assertThat(staged.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
    }

    @Test
    void onceTheReserveRunsLowOnlyReadsAndDropsGoOn() {
        form(5, "a", "b");
        scene.commit(part("a", put("k", 1, "")));
        nearlyFill(0, 1, 2, 3, 4);
        assertThat(scene.call("resolve { id: 'unsent' }").getOutcome().getOutcome())
                .isEqualTo(Outcome.Kind.LOST);
        refuseDeletes();

        assertThat(List.of(
                        scene.submit(part("a", "actions { delete { key: 'k' } }")),
                        scene.call("resolve { id: 'another' }"),
                        scene.call("decline { name: 'sold-out' }")))
                .allMatch(answer -> answer.getFailure().getDiskFull());

        assertThat(scene.keys("a")).containsExactly("k=1");
        assertThat(scene.call("resolve { id: 't0' }").getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(scene.call("drop_collection { name: 'b' }").hasCollection()).isTrue();
    }

    @Test
    void anErasureGoesOnWhileWritesAreRefused() {
        try (BackupScene full = new BackupScene(1)) {
            full.call("create_collection { name: 'a' }");
            full.commit("first", "a");
            for (Host host : full.cluster.members()) {
                host.machine.sizeDisk(600 * MIB);
                host.machine.leaveFree(52 * MIB);
            }
            full.pass(2);
            assertThat(full.call("submit { id: 'w' " + part("a", put("k", 1, "")) + " }")
                            .getFailure()
                            .getDiskFull())
                    .isTrue();

            full.erase("a", "n");

            assertThat(full.counter("a")).isZero();
        }
    }

    @Test
    void keysThatWereDeletedAreErasedThoughDeletesAreRefused() {
        form(5, "a");
        scene.commit(part("a", put("k", 1, "")));
        scene.commit(part("a", "actions { delete { key: 'k' } }"));
        refuseDeletes();

        EraseResponse end = eraseUntilStuck("");

        assertThat(end.getCursor()).as(end.getWaiting()).isEmpty();
        assertThat(scene.submit(part("a", "actions { delete { key: 'k' } }"))
                        .getFailure()
                        .getDiskFull())
                .isTrue();
    }

    @Test
    void anErasureWaitsForTheRoomToDeleteItsKeys() {
        form(5, "a");
        scene.commit(part("a", put("k", 1, "")));
        refuseDeletes();

        EraseResponse stuck = eraseUntilStuck("");

        assertThat(stuck.getWaiting()).contains("for room", "too full");
        assertThat(scene.keys("a")).containsExactly("k=1");
        scene.cluster.members().forEach(host -> host.machine.leaveFree(9 * MIB));
        scene.pass(1.5);
        EraseResponse end = eraseUntilStuck(stuck.getCursor());
        assertThat(end.getCursor()).as(end.getWaiting()).isEmpty();
        assertThat(end.getDeleted()).isEqualTo(1);
        assertThat(scene.keys("a")).isEmpty();
    }

    @Test
    void oneFullDiskStopsNoWritesAndItsNodeCatchesUpOnceThereIsRoom() {
        form(5, "a");
        sizeDisks(3, 2);

        assertThat(fill("a", 300).getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(keys).isEqualTo(300);

        assertThat(disk(2).getTakesNoEntries()).isTrue();
        scene.cluster.host(2).machine.unsizeDisk();
        await("it has caught up", this::isAtFullStrength, 60);
    }

    @Test
    void aFullDiskBesideADeadNodeStopsWritesWhileItCanStillServeReads() {
        form(5, "a");
        scene.cluster.host(4).machine.losePower();
        scene.callThrough(0);
        scene.pass(25);
        sizeDisks(6, 2);

        assertThat(fill("a", 400).getFailure().getMessage()).contains("the disk of node 2 is");

        assertThat(disk(2).getTakesNoEntries()).isFalse();
    }

    @Test
    void aNodeThatWasFullAndHasDiedIsOnlyDead() {
        form(5, "a");
        nearlyFill(3);
        IntStream.of(3, 4).forEach(node -> scene.cluster.host(node).machine.losePower());
        scene.callThrough(0);
        scene.pass(40);

        scene.commit(part("a", put("k", 1, "")));
    }

    @Test
    void aNewLeaderOfTheDirectoryLetsNoWriteThrough() {
        form(7, "a");
        nearlyFill(IntStream.range(0, 7).toArray());

        scene.cluster.running().forEach(host -> host.nodeService().stepDown());

        for (int i = 0; i < 100; i++) {
            assertThat(write("a").getOutcome().getOutcome()).isNotEqualTo(Outcome.Kind.COMMITTED);
            scene.pass(0.2);
        }
    }

    @Test
    void aCopyThatDoesNotFitWaitsForRoom() {
        form(5, "a");
        fill("a", 200);
        Host host = scene.cluster.host(3);
        host.machine.losePower();
        host.machine.wipeDisk();
        sizeDisks(3, 3);
        host.start();

        scene.pass(60);

        assertThat(disk(3).getCopiesWaiting()).isEqualTo(1);
        assertThat(host.machine.usedBytes()).as("it never began").isLessThan(MIB);
        assertThat(host.status().getCountersOrDefault("copies_abandoned", 0)).isZero();
        sizeDisks(20, 3);
        await("it has caught up", this::isAtFullStrength, 60);
    }

    /// Offers have no size then, and nobody reports a disk.
    @Test
    void beforeAnUpgradeIsFinalizedACopyEndsBeforeItFillsTheDiskAndIsNotTriedAgain() {
        scene = new Scene(cluster -> cluster.formAt(ClusterVersion.DISK_ROOM - 1), plan(5, "a"));
        watchDisks();
        fill("a", 200);
        Host host = scene.cluster.host(3);
        host.machine.losePower();
        host.machine.wipeDisk();
        sizeDisks(3, 3);
        host.start();

        scene.pass(60);

        assertThat(disk(3).getCopiesWaiting()).isEqualTo(1);
        assertThat(host.status().getCountersOrDefault("copies_abandoned", 0)).isEqualTo(1);
    }

    @Test
    void aGroupLeavesAMemberThatHasNoRoomForItsCopy() {
        form(8, "a");
        fill("a", 200);
        Host host = scene.cluster.voters().getOrDefault("a", List.of()).getFirst();
        host.machine.losePower();
        host.machine.wipeDisk();
        sizeDisks(3, host.id());
        host.start();

        await(
                "it has left",
                () -> !scene.cluster.voters().getOrDefault("a", List.of()).contains(host) && isAtFullStrength(),
                90);

        long swaps = scene.count("member_swapped");
        scene.pass(900);
        assertThat(scene.cluster.voters().getOrDefault("a", List.of())).doesNotContain(host);
        assertThat(scene.count("member_swapped") - swaps).isLessThanOrEqualTo(2);
    }

    @Test
    void aRestoreStopsForFullDisksAndGoesOnOnceThereIsRoom(@TempDir Path folder) throws IOException {
        try (BackupScene old = new BackupScene(1);
                BackupScene fresh = new BackupScene(2)) {
            old.call("create_collection { name: 'a' }");
            for (; keys < 20; keys++) {
                old.call("submit { id: 'w" + keys + "' " + part("a", putOfALargeValue(keys)) + " }");
            }
            old.commit("last", "a");
            old.backUp(folder);
            List<Machine> machines =
                    fresh.cluster.members().stream().map(host -> host.machine).toList();
            machines.forEach(machine -> machine.sizeDisk(600 * MIB));
            machines.forEach(machine -> machine.leaveFree(52 * MIB));
            fresh.pass(2);

            assertThatThrownBy(() -> fresh.restore(folder, new Target.Latest())).hasMessageContaining("too full");

            machines.forEach(Machine::unsizeDisk);
            fresh.pass(2);
            fresh.restore(folder, new Target.Latest());
            assertThat(fresh.counter("a")).isEqualTo(1);
        }
    }

    @Test
    void theTimeUntilFullFollowsTheRate() {
        form(5, "a");
        sizeDisks(36, 0, 1, 2, 3, 4);
        assertThat(disk(0).hasSecondsUntilFull()).isFalse();
        for (int second = 0; second < 400; second++) {
            write("a");
            scene.pass(1);
        }

        long foretold = disk(0).getSecondsUntilFull();

        long seconds = 0;
        for (; seconds < 1000 && !write("a").hasFailure(); seconds++) {
            scene.pass(1);
        }
        assertThat(foretold).isBetween(seconds * 4 / 5, seconds * 5 / 4);
        assertThat(disk(0).getSecondsUntilFull()).isZero();
    }

    @Test
    void everyPromiseIsKeptWhenDisksFillBesideTheOtherFaults() {
        Campaign campaign = new Campaign(System.err);
        LongStream seeds = LongStream.concat(
                LongStream.range(30_000, 30_400),
                LongStream.range(1000, 1080).map(n -> Simulation.FIRST_WITH_EVERYTHING + n));
        try (ExecutorService pool =
                Executors.newFixedThreadPool(Math.min(16, Runtime.getRuntime().availableProcessors()))) {
            seeds.filter(Simulation::squeezesDisks)
                    .forEach(seed -> pool.execute(() -> campaign.add(Simulation.run(seed, null))));
        }

        assertThat(campaign.failedSeeds()).isEmpty();
        assertThat(campaign.paths())
                .hasEntrySatisfying(
                        "refused_for_disk",
                        reached -> assertThat(reached.times()).isPositive());
    }

    private void form(int nodes, String... collections) {
        scene = new Scene(plan(nodes, collections));
        watchDisks();
    }

    /// With so little log, a member that has lost its disk needs a copy.
    private static Plan plan(int nodes, String... collections) {
        return plan(RaftSettings.tiny(), nodes, collections);
    }

    private static Plan plan(RaftSettings raft, int nodes, String... collections) {
        NodeSettings usual = NodeSettings.defaults();
        NodeSettings settings = new NodeSettings(
                usual.protocol(), raft, usual.maxTimeout(), usual.maxHold(), usual.balancing(), usual.relaying());
        return new Plan(
                nodes,
                2,
                List.of(collections),
                0,
                0,
                0,
                List.of(),
                Duration.ZERO,
                Duration.ZERO,
                16 << 10,
                settings,
                false);
    }

    private void watchDisks() {
        scene.cluster
                .members()
                .forEach(host -> assertThat(host.machine.freeBytes())
                        .as("the free bytes of node %d", host.id())
                        .isPositive());
        scene.world.after(10_000_000, this::watchDisks);
    }

    private void sizeDisks(long mebibytes, int... nodes) {
        IntStream.of(nodes).forEach(node -> scene.cluster.host(node).machine.sizeDisk(mebibytes * MIB));
    }

    private void nearlyFill(int... nodes) {
        sizeDisks(60, nodes);
        IntStream.of(nodes).forEach(node -> scene.cluster.host(node).machine.leaveFree(9 * MIB));
        scene.pass(1.5);
    }

    private void refuseDeletes() {
        nearlyFill(0, 1, 2, 3, 4);
        scene.cluster.members().forEach(host -> host.machine.leaveFree(5 * MIB));
        scene.pass(1.5);
    }

    /// A scene's own calls come from no client, as a node's do.
    private EraseResponse eraseUntilStuck(String cursor) {
        for (int steps = 0; ; steps++) {
            Call step = Scene.parse("erase { collection: 'a' prefixes: 'k' cursor: '" + cursor + "' }", Call.class);
            List<Answer> answers = new ArrayList<>();
            scene.cluster.host(0).nodeService().runnerFor(new Requester(1)).call(List.of(step), answers::add);
            await("it answers", () -> !answers.isEmpty(), 30);
            Answer answer = answers.getFirst();
            assertThat(answer.hasErase() && steps < 300).as("%s", answer).isTrue();
            cursor = answer.getErase().getCursor();
            if (cursor.isEmpty() || answer.getErase().getStuck()) {
                return answer.getErase();
            }
        }
    }

    /// Returns the first refusal for a full disk, or else the last answer.
    private Answer fill(String collection, int values) {
        Answer answer = write(collection);
        for (int i = 1;
                i < values
                        && !answer.getFailure().getDiskFull()
                        && answer.getOutcome().getOutcome() != Outcome.Kind.PENDING;
                i++) {
            scene.pass(0.05);
            answer = write(collection);
        }
        return answer;
    }

    private Answer write(String collection) {
        return scene.submit(part(collection, putOfALargeValue(keys++)));
    }

    private static String putOfALargeValue(int key) {
        return "actions { put { key: 'k" + key + "' text: '" + VALUE + "' } }";
    }

    private NodeStatus.Disk disk(int node) {
        return scene.cluster.host(node).status().getDisk();
    }

    private boolean isAtFullStrength() {
        return scene.cluster.isWhole()
                && scene.cluster.members().stream()
                        .allMatch(host -> host.status().getFailuresTolerated() == 2);
    }

    private void await(String what, BooleanSupplier condition, int seconds) {
        assertThat(scene.world.runUntilSeen(condition, Duration.ofSeconds(seconds)))
                .as("%s:%n%s", what, scene.cluster)
                .isTrue();
    }
}
