package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.ClusterChangesResponse;
import io.landfall.api.CollectionChange;
import io.landfall.api.FinalizeUpgradeRequest;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Target;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What a cluster can still do once the collection `dead`, or one of its two shards, has been given up.
@SuppressWarnings("NullAway.Init")
class GivenUpTest {
    private static final int SECOND_SHARD = 2;
    private static final String NAME_IN_THE_SECOND_SHARD = Stream.iterate("expiry-of-a-card", name -> name + "y")
            .filter(name -> Catalog.shardOf(Bytes.of(name), 2) == SECOND_SHARD)
            .findFirst()
            .orElseThrow();

    @AutoClose
    private final Scene scene = new Scene(
            SimulatedCluster::giveEveryMachineSeveralLoops,
            Plans.idle(2, List.of("alive", "dead")).withConvoys(true));

    @TempDir
    Path folder;

    private int dead;

    @BeforeEach
    void commitOnceInOneRound() {
        scene.pass(30);
        dead = scene.call("create_collection { name: 'dead' }").getCollection().getId();
        scene.commit(addTo("alive") + addTo("dead"));
        scene.pass(1);
        assertThat(scene.count("fused")).isOne();
    }

    @Test
    void callsThatNeedItFailAtOnce() {
        giveUpTheCollection();
        long began = scene.world.nowNanos();

        for (String call : List.of(
                "read { collection: 'dead' keys: 'n' }",
                "scan { collection: 'dead' }",
                "scan { collection: 'dead' local: true }",
                "changes { collection: 'dead' }",
                "cut { collections: 'alive' collections: 'dead' }")) {
            assertThat(scene.call(call).getFailure().getMessage()).as(call).contains("'dead' has been given up");
        }
        assertThat(erase("dead").getFailure().getMessage()).contains("'dead' has been given up");
        assertThat(scene.submit(addTo("alive") + addTo("dead")).getOutcome().getReason())
                .isEqualTo(Reason.NO_COLLECTION);
        assertThat(scene.world.nowNanos() - began).isLessThan(1_000_000_000L);
        assertThat(scene.keys("alive")).containsExactly("n=1");
    }

    @Test
    void openTransactionsEndWithAnUnknownPartAndNoConfirmedWriteIsTakenBack() throws IOException {
        scene.access().create("locked");
        awaitANewConvoy();
        scene.setFaults("stalls { step: COMMIT collection: 'dead' } stalls { step: COMMIT collection: 'locked' }");
        Supplier<Answer> _ = scene.start("submit { id: 'half' " + addTo("alive") + addTo("dead") + " }");
        Answer confirmed =
                scene.call("submit { id: 'confirmed' atomic: true " + addTo("locked") + addTo("dead") + " }");
        assertThat(confirmed.getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        scene.pass(0.01);
        scene.silence(dead);
        Supplier<Answer> _ =
                scene.start("submit { id: 'unchecked' " + part("alive", put("k", 1, "")) + addTo("dead") + " }");
        scene.pass(0.5);
        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        scene.pass(30);
        assertThat(scene.call("deadline_millis: 2000 cut { collections: 'alive' }")
                        .hasCut())
                .isFalse();

        giveUp("dead");
        scene.pass(10);

        assertThat(Stream.of("half", "confirmed", "unchecked").map(this::lookUp))
                .containsExactly(
                        "PARTIAL alive=LANDED dead=UNKNOWN",
                        "PARTIAL locked=LANDED dead=UNKNOWN",
                        "PARTIAL alive=NOT_LANDED dead=UNKNOWN");
        assertThat(openPartials()).containsExactlyInAnyOrder("half", "confirmed", "unchecked");
        assertThat(scene.keys("alive")).containsExactly("n=2");
        assertThat(scene.keys("locked")).containsExactly("n=1");
        assertThat(scene.call("cut { collections: 'alive' }").hasCut()).isTrue();
        assertThat(restored(backUp(true))).containsExactly("alive=2", "locked=1");
    }

    @Test
    void whatOnlyItHadShownIsNotLostAndTakesNeitherARetryNorARepair() {
        scene.call("resolve { id: 'paid' }");
        awaitANewConvoy();
        scene.setFaults("stalls { step: COMMIT collection: 'alive' }");
        Supplier<Answer> _ = scene.start("submit { id: 'paid~2' " + addTo("alive") + addTo("dead") + " }");
        scene.pass(0.05);
        assertThat(scene.keys("dead")).containsExactly("n=2");
        scene.silence(dead);
        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        scene.pass(30);
        giveUp("dead");

        assertThat(lookUp("paid~2")).startsWith("PARTIAL").endsWith("dead=UNKNOWN");
        Outcome retry =
                scene.call("submit { id: 'paid~3' " + addTo("alive") + " }").getOutcome();
        assertThat(retry.getReason()).isEqualTo(Reason.OTHER_ATTEMPT);
        assertThat(retry.getRetryable()).isFalse();
        assertThat(scene.call("submit { id: 'paid~repair' " + addTo("alive") + " }")
                        .getFailure()
                        .getMessage())
                .contains("takes no repair");
        assertThat(scene.call("acknowledge { id: 'paid~2' }").getOutcome().hasClosure())
                .isTrue();
        assertThat(openPartials()).isEmpty();
    }

    @Test
    void aJointWhoseBlockWasStillHeldIsPartialOnceInEveryListAndInARestore() throws IOException {
        String id = "01900000-0000-7000-8000-000000000000~2";
        String cursor = scene.call("cut { follow: true }").getCut().getCursor();
        backUp(false);
        scene.pass(5);
        scene.silence(dead);
        Supplier<Answer> _ = scene.start("submit { id: '" + id + "' " + addTo("alive") + addTo("dead") + " }");
        scene.pass(0.05);
        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        scene.pass(30);
        giveUp("dead");
        scene.pass(5);

        assertThat(scene.count("taken_over")).isZero();
        assertThat(lookUp(id)).isEqualTo("PARTIAL alive=LANDED dead=UNKNOWN");
        assertThat(lookUp("t0")).isEqualTo("COMMITTED alive=LANDED dead=LANDED");
        assertThat(openPartials()).containsExactly(id);
        assertThat(changesAfter(cursor, "collections: 'alive'")).hasSize(1);
        backUp(false);
        try (BackupScene fresh = new BackupScene(1)) {
            fresh.restore(folder, new Target.Latest());
            assertThat(fresh.counter("alive")).isEqualTo(2);
            assertThat(fresh.call("partials {}").getPartials().getPartialsList())
                    .map(GivenUpTest::describe)
                    .containsExactly("PARTIAL alive=LANDED dead=UNKNOWN");
        }
    }

    @Test
    void anEarlierClusterVersionMustBeFinalizedFirst() {
        try (Scene early = new Scene(cluster -> cluster.formAt(ClusterVersion.UNKNOWN_PARTS - 1), "dead")) {
            int group = early.call("create_collection { name: 'dead' }")
                    .getCollection()
                    .getId();
            early.pass(30);
            early.silence(group);
            early.pass(10);

            assertThat(early.giveUp("dead"))
                    .failsWithin(Duration.ZERO)
                    .withThrowableThat()
                    .withMessageContaining("landfall upgrade finalize");
            var _ = early.cluster.host(0).nodeService().finalizeUpgrade(FinalizeUpgradeRequest.getDefaultInstance());
            early.pass(10);
            assertThat(early.giveUp("dead")).isCompleted();
        }
    }

    @Test
    void anOrderForItsNamesakeIsNotTakenForARepeat() {
        giveUpTheCollection();
        scene.call("drop_collection { name: 'dead' }");
        scene.pass(20);
        scene.access().create("dead");
        scene.pass(10);

        CompletableFuture<Void> done = scene.cluster.host(0).nodeService().giveUp("dead");
        scene.pass(5);
        assertThat(done).isCompletedExceptionally();
    }

    @Test
    void theNodesAreReadyWithoutIt() {
        giveUpTheCollection();
        scene.cluster.host(0).machine.crash();
        scene.cluster.host(0).start();
        scene.pass(10);

        assertThat(scene.cluster.running())
                .map(host -> host.status().getState())
                .containsOnly(NodeStatus.State.SERVING);
    }

    @Test
    void aKeyThatAddsToItStillExpires() {
        String expiry = "ttl { seconds: 30 } on_expiry { collection: 'dead' key: 'n' delta: 1 }";
        scene.commit(part("alive", put("hold", 1, expiry)));
        giveUpTheCollection();
        scene.pass(60);

        assertThat(scene.keys("alive")).containsExactly("n=1");
    }

    @Test
    void anExpiryThatItNeverCheckedAddsNothingElsewhere() {
        String expiry = "ttl { seconds: 30 } on_expiry { collection: 'alive' key: 'n' delta: 1 }";
        scene.commit(part("dead", put("hold", 1, expiry)));
        scene.setFaults("stalls { step: COMMIT }");
        scene.pass(40);
        scene.silence(dead);
        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        scene.pass(30);
        giveUp("dead");
        scene.pass(10);

        assertThat(scene.keys("alive")).containsExactly("n=1");
        String lapse = openPartials().getFirst();
        assertThat(lookUp(lapse)).contains("PARTIAL", "alive=NOT_LANDED", "dead=UNKNOWN");
        assertThat(scene.call("acknowledge { id: '" + lapse + "' }")
                        .getOutcome()
                        .hasClosure())
                .isTrue();
    }

    @Test
    void theClustersStreamGoesOnAndSaysWhatItLeavesOut() {
        String cursor = scene.call("cut { follow: true }").getCut().getCursor();
        scene.commit(addTo("alive") + addTo("dead"));
        giveUpTheCollection();
        scene.commit(addTo("alive"));
        scene.pass(3);

        assertThat(changesAfter(cursor, ""))
                .map(change -> change.getCollection() + " " + change.getWritesCount() + " " + change.getGivenUp())
                .containsExactlyInAnyOrder("alive 1 false", "dead 0 true", "alive 1 false");
    }

    @Test
    void theClustersStreamHasItsDropOnceAndBeforeAnyWriteToItsNamesake() {
        String before = scene.call("cut { follow: true }").getCut().getCursor();
        giveUpTheCollection();
        assertThat(scene.call("drop_collection { name: 'dead' }").hasCollection())
                .isTrue();
        scene.pass(20);
        assertThat(changesAfter(before, "collections: 'alive'")).isEmpty();

        scene.access().create("dead");
        scene.pass(10);
        String after = scene.call("cut { follow: true }").getCut().getCursor();
        scene.commit(addTo("dead"));
        scene.pass(3);

        assertThat(changesAfter(before, ""))
                .map(change -> change.getCollection() + " " + change.getWritesCount() + " " + change.getDropped())
                .containsExactly("dead 0 true", "dead 1 false");
        assertThat(changesAfter(after, "")).singleElement().matches(change -> !change.getDropped());
    }

    @Test
    void anotherCollectionCanBeErased() {
        giveUpTheCollection();

        assertThat(erase("alive").hasErase()).isTrue();
        assertThat(scene.keys("alive")).isEmpty();
    }

    @Test
    void itCanBeDroppedAndNoOldCheckPassesInItsNamesake() {
        giveUpTheCollection();

        assertThat(scene.call("drop_collection { name: 'dead' }").hasCollection())
                .isTrue();
        scene.pass(20);
        assertThat(scene.count("members_deleted")).isEqualTo(5);
        assertThat(scene.cluster.isWhole()).isTrue();
        assertThat(scene.cluster.running())
                .allMatch(host -> host.status().getConvoys().getGivenUpCount() == 0);

        scene.access().create("dead");
        scene.pass(10);
        scene.commit(addTo("alive") + addTo("dead"));
        String check = part("dead", "checks { key: 'n' revision: 1 }" + put("k", 1, ""));
        assertThat(scene.submit(check).getOutcome().getReason()).isEqualTo(Reason.STALE);
        assertThat(scene.keys("dead")).containsExactly("n=1");
    }

    @Test
    void backupsGoOnWithoutItAndAnEarlierCutBringsItBack() throws IOException {
        long whole = backUp(false);
        scene.commit(addTo("alive") + addTo("dead"));
        giveUpTheCollection();
        long lacking = backUp(false);

        assertThat(RestorePlan.choose(new BackupFolder(folder), new Target.Latest(), SILENT)
                        .warnings())
                .containsExactly("'dead' was given up, and is left out. Cut " + whole + " is the last that has it.");
        assertThat(restored(lacking)).containsExactly("alive=2");

        long full = backUp(true);
        scene.call("drop_collection { name: 'dead' }");
        scene.access().create("dead");
        scene.commit(part("dead", put("n", 7, "")));
        long withANamesake = backUp(false);

        assertThat(restored(whole)).containsExactly("alive=1", "dead=1");
        assertThat(restored(full)).as("with the later namesake").containsExactly("alive=2", "dead=0");
        assertThat(restored(withANamesake)).containsExactly("alive=2", "dead=7");
    }

    @Test
    void aBackupThatIsWaitingForItGoesOn() throws IOException {
        backUp(false);
        scene.commit(addTo("alive") + addTo("dead"));
        SimulatedAccess access = scene.access();
        access.beforeStep = step -> {
            if (step.getGroup() == dead) {
                access.beforeStep = _ -> {};
                giveUpTheCollection();
            }
        };
        long cut = Backup.run(access, new BackupFolder(folder), false, SILENT, _ -> false)
                .last()
                .cut();

        assertThat(restored(cut)).containsExactly("alive=2");
    }

    @Test
    void withoutAShardAllThatNeedsACutIsRefusedAtOnce() throws IOException {
        backUp(false);
        String cursor = scene.call("cut { follow: true }").getCut().getCursor();
        scene.silence(SECOND_SHARD);
        scene.pass(10);
        giveUp("ledger/1");

        assertThatThrownBy(() -> backUp(false)).hasMessageContaining("ledger/1 has been given up");
        assertThat(List.of(
                        scene.call("cut { collections: 'alive' }"),
                        scene.call("cluster_changes { cursor: '" + cursor + "' }"),
                        erase("alive")))
                .allSatisfy(
                        answer -> assertThat(answer.getFailure().getMessage()).contains("ledger/1 has been given up"));
        assertThat(scene.keys("alive")).containsExactly("n=1");
    }

    @Test
    void aShardsOpenAtomicTransactionLandsAndIsListedByAnother() {
        strandAnAtomicTransactionOfTheSecondShard();
        giveUp("ledger/1");
        scene.pass(10);

        assertThat(scene.keys("alive")).containsExactly("n=2");
        assertThat(scene.keys("dead")).containsExactly("n=2");
        Outcome listed = scene.call("partials {}").getPartials().getPartials(0);
        assertThat(listed.getContext()).isEqualTo(NAME_IN_THE_SECOND_SHARD);
        assertThat(scene.call("partial_feed {}").getPartialFeed().getCaughtUp()).isTrue();
        assertThat(scene.call("acknowledge { id: '" + listed.getId() + "' }")
                        .getOutcome()
                        .hasClosure())
                .isTrue();
        assertThat(openPartials()).isEmpty();
    }

    @Test
    void knownIssueItsKeysStayLockedIfNoShardIsLeft() {
        strandAnAtomicTransactionOfTheSecondShard();
        scene.silence(SECOND_SHARD - 1);
        scene.pass(10);
        giveUp("ledger/0");
        giveUp("ledger/1");
        scene.pass(10);

        assertThatThrownBy(() -> scene.keys("alive")).hasMessageContaining("is locked by the atomic transaction");
    }

    @Test
    void aShardsLostTransactionStaysLostThoughItsRefusalIsForgotten() {
        scene.setFaults("stalls { step: PEND collection: 'dead' }");
        scene.pass(5);
        Supplier<Answer> answer = scene.start("submit { id: '" + NAME_IN_THE_SECOND_SHARD + "' atomic: true "
                + addTo("alive") + part("dead", "checks { key: 'n' }") + " }");
        scene.pass(0.2);
        int alive = groupOf("alive");
        scene.silence(alive);
        scene.pass(4);
        scene.setFaults("");
        assertThat(answer.get().getOutcome().getOutcome()).isEqualTo(Outcome.Kind.LOST);
        scene.pass(5);
        giveUpTheSecondShardAndRevive(alive);

        assertThat(scene.keys("alive")).containsExactly("n=1");
        assertThat(openPartials()).isEmpty();
    }

    @Test
    void aShardsTransactionThatTimedOutBeforeAPartWasStagedStaysLost() {
        scene.setFaults("stalls { step: PEND collection: 'dead' }");
        scene.pass(5);
        Supplier<Answer> answer = scene.start("submit { id: '" + NAME_IN_THE_SECOND_SHARD + "' atomic: true "
                + addTo("alive") + addTo("dead") + " }");
        scene.pass(0.2);
        int alive = groupOf("alive");
        scene.silence(alive);
        assertThat(answer.get().getOutcome().getReason()).isEqualTo(Reason.TIMED_OUT);
        giveUpTheSecondShardAndRevive(alive);

        assertThat(scene.keys("alive")).containsExactly("n=1");
        assertThat(scene.keys("dead")).containsExactly("n=1");
        assertThat(openPartials()).isEmpty();
    }

    @Test
    void knownIssueAShardsTransactionThatTimedOutLandsIfAllItsPartsProveToBeStaged() {
        scene.setFaults("stalls { step: PART_REPLY }");
        scene.pass(5);
        Supplier<Answer> answer =
                scene.start("submit { id: '" + NAME_IN_THE_SECOND_SHARD + "' atomic: true " + addTo("alive") + " }");
        scene.pass(0.2);
        int alive = groupOf("alive");
        scene.silence(alive);
        assertThat(answer.get().getOutcome().getReason()).isEqualTo(Reason.TIMED_OUT);
        giveUpTheSecondShardAndRevive(alive);

        assertThat(openPartials()).hasSize(1);
        assertThatThrownBy(() -> assertThat(scene.keys("alive")).containsExactly("n=1"))
                .hasMessageContaining("n=2");
    }

    @Test
    void aShardsConfirmedTransactionLandsThoughAnotherOfItsCollectionsWasDropped() {
        scene.setFaults("stalls { step: COMMIT collection: 'alive' }");
        scene.pass(5);
        Answer confirmed = scene.call("submit { id: '" + NAME_IN_THE_SECOND_SHARD + "' atomic: true " + addTo("alive")
                + addTo("dead") + " }");
        assertThat(confirmed.getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(scene.call("drop_collection { name: 'dead' }").hasCollection())
                .isTrue();
        giveUpTheSecondShardAndRevive(groupOf("alive"));

        assertThat(scene.keys("alive")).containsExactly("n=2");
        assertThat(openPartials()).isEmpty();
    }

    @Test
    void anAtomicCommitStaysCommittedIfItsCoordinatorLives() {
        confirmWhileCommitsStallIn("stalls { step: COMMIT }");
        scene.pass(10);
        giveUp("dead");
        scene.setFaults("");
        scene.pass(10);

        assertThat(lookUp("confirmed")).isEqualTo("COMMITTED alive=LANDED dead=LANDED");
        assertThat(scene.keys("alive")).containsExactly("n=2");
        assertThat(openPartials()).isEmpty();
    }

    @Test
    void anAtomicCommitStaysCommittedIfAPartHadLandedAlsoInTheStreamAndInARestore() throws IOException {
        String cursor = scene.call("cut { follow: true }").getCut().getCursor();
        backUp(false);
        confirmWhileCommitsStallIn("stalls { step: COMMIT collection: 'dead' }");
        restartAll();
        assertThat(lookUp("confirmed")).startsWith("COMMITTED");
        giveUp("dead");
        restartAll();

        assertThat(lookUp("confirmed")).isEqualTo("COMMITTED alive=LANDED dead=LANDED");
        assertThat(openPartials()).isEmpty();
        assertThat(changesAfter(cursor, "collections: 'alive'")).hasSize(1);
        backUp(false);
        try (BackupScene fresh = new BackupScene(1)) {
            fresh.restore(folder, new Target.Latest());
            assertThat(fresh.counter("alive")).isEqualTo(2);
            assertThat(describe(fresh.call("lookup { id: 'confirmed' }").getOutcome()))
                    .isEqualTo("COMMITTED alive=LANDED dead=LANDED");
        }
    }

    @Test
    void aPartThatLandedInDoubtIsNoProofOfACommit() {
        scene.access().create("locked");
        scene.setFaults("stalls { step: PEND collection: 'dead' }");
        scene.pass(5);
        Supplier<Answer> _ = scene.start("deadline_millis: 1000 submit { id: 'unchecked' atomic: true " + addTo("alive")
                + addTo("locked") + addTo("dead") + " }");
        scene.pass(0.5);
        scene.silence(dead);
        restartAll();
        scene.setFaults("stalls { step: COMMIT collection: 'locked' }");
        giveUp("dead");
        assertThat(scene.keys("alive")).containsExactly("n=2");
        restartAll();

        assertThat(lookUp("unchecked")).isEqualTo("PARTIAL alive=LANDED locked=LANDED dead=UNKNOWN");
    }

    @Test
    void knownIssueACommitBecomesPartialIfItsCoordinatorDiesBeforeAnyPartHasLanded() {
        confirmWhileCommitsStallIn("stalls { step: COMMIT }");
        restartAll();
        giveUp("dead");

        assertThat(scene.keys("alive")).containsExactly("n=2");
        assertThatThrownBy(() -> assertThat(lookUp("confirmed")).startsWith("COMMITTED"))
                .hasMessageContaining("PARTIAL alive=LANDED dead=UNKNOWN");
    }

    @Test
    void aNodeThatIsCutOffGivesNothingUp() {
        Host alone = scene.cluster.host(4);
        for (int id = 0; id < 4; id++) {
            scene.world.wires().cut(alone.site(), scene.cluster.host(id).site());
            scene.world.wires().cut(scene.cluster.host(id).site(), alone.site());
        }
        scene.pass(10);
        CompletableFuture<Void> done = alone.nodeService().giveUp("alive");
        scene.pass(12);

        assertThat(done).failsWithin(Duration.ZERO).withThrowableThat().withMessageContaining("cut off");
    }

    private void strandAnAtomicTransactionOfTheSecondShard() {
        scene.setFaults("stalls { step: COMMIT }");
        scene.pass(5);
        Answer confirmed = scene.call("submit { id: '" + NAME_IN_THE_SECOND_SHARD + "' atomic: true " + addTo("alive")
                + addTo("dead") + " }");
        assertThat(confirmed.getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        scene.silence(SECOND_SHARD);
        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        scene.pass(30);
    }

    /// The collection `dead` then dies.
    private void confirmWhileCommitsStallIn(String stalls) {
        scene.setFaults(stalls);
        scene.pass(5);
        Answer confirmed = scene.call("submit { id: 'confirmed' atomic: true " + addTo("alive") + addTo("dead") + " }");
        assertThat(confirmed.getOutcome().getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);
        scene.pass(0.1);
        scene.silence(dead);
    }

    private void giveUpTheSecondShardAndRevive(int collection) {
        scene.silence(SECOND_SHARD);
        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.world.wires().unmute(collection);
        restartAll();
        giveUp("ledger/1");
        scene.pass(10);
    }

    private void restartAll() {
        scene.cluster.running().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);
        scene.pass(30);
    }

    private int groupOf(String collection) {
        return scene.call("create_collection { name: '" + collection + "' }")
                .getCollection()
                .getId();
    }

    /// A stall ends a convoy only at its leader's next look, and one has just passed when this returns.
    private void awaitANewConvoy() {
        scene.setFaults("stalls { step: INQUIRE }");
        scene.pass(5);
        long before = scene.count("convoy");
        scene.setFaults("");
        for (int steps = 0; scene.count("convoy") == before; steps++) {
            assertThat(steps).isLessThan(5_000);
            // The polled status may be older than a whole look.
            scene.cluster.running().forEach(Host::refreshStatus);
            scene.pass(0.002);
        }
    }

    private List<CollectionChange> changesAfter(String start, String filter) {
        List<CollectionChange> changes = new ArrayList<>();
        String cursor = start;
        for (boolean isCaughtUp = false; !isCaughtUp; ) {
            Answer answer = scene.call("cluster_changes { cursor: '" + cursor + "' " + filter + " }");
            assertThat(answer.hasClusterChanges()).as("%s", answer).isTrue();
            ClusterChangesResponse page = answer.getClusterChanges();
            page.getEventsList()
                    .forEach(event -> changes.addAll(event.getTransaction().getChangesList()));
            cursor = page.getCursor();
            isCaughtUp = page.getCaughtUp();
        }
        return changes;
    }

    private String lookUp(String id) {
        return describe(
                scene.call("deadline_millis: 2000 lookup { id: '" + id + "' }").getOutcome());
    }

    private static String describe(Outcome outcome) {
        return outcome.getPartsList().stream()
                .map(part -> " " + part.getCollection() + "=" + part.getState())
                .collect(joining("", outcome.getOutcome().name(), ""));
    }

    private List<String> openPartials() {
        return scene.call("partials {}").getPartials().getPartialsList().stream()
                .map(Outcome::getId)
                .toList();
    }

    /// Returns the last answer.
    private Answer erase(String collection) {
        Answer answer = Answer.getDefaultInstance();
        for (int steps = 0; steps == 0 || !answer.getErase().getCursor().isEmpty(); steps++) {
            assertThat(steps).as("%s", answer).isLessThan(300);
            answer = scene.call("erase { collection: '%s' prefixes: 'n' cursor: '%s' }"
                    .formatted(collection, answer.getErase().getCursor()));
        }
        return answer;
    }

    private long backUp(boolean full) throws IOException {
        return Backup.run(scene.access(), new BackupFolder(folder), full, SILENT, _ -> false)
                .last()
                .cut();
    }

    private List<String> restored(long cut) {
        try (BackupScene fresh = new BackupScene(cut)) {
            fresh.restore(folder, new Target.AtCut(cut));
            return fresh.liveCollections().stream()
                    .sorted()
                    .map(collection -> collection + "=" + fresh.counter(collection))
                    .toList();
        }
    }

    private void giveUpTheCollection() {
        scene.silence(dead);
        scene.pass(10);
        giveUp("dead");
    }

    private void giveUp(String group) {
        assertThat(scene.giveUp(group)).isCompleted();
    }

    private static String addTo(String collection) {
        return part(collection, "actions { add { key: 'n' delta: 1 } }");
    }
}
