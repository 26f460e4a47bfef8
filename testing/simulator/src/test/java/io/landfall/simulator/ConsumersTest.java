package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ConsumeRequest;
import io.landfall.api.ConsumeResponse;
import io.landfall.api.Consumer;
import io.landfall.api.ConsumerPlace;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.api.Put;
import io.landfall.api.Retention;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Restore;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A node's side of `consume`. All times are simulated.
class ConsumersTest {
    @AutoClose
    private final Scene scene = new Scene("a");

    /// A copy of the consumer `c`, of the keys of `a` under `in/`.
    private static final class Copy {
        final Scene scene;
        final ConsumeRequest.Builder request;

        Copy(Scene scene, int number) {
            this.scene = scene;
            request = ConsumeRequest.newBuilder()
                    .setName("c")
                    .setCollection("a")
                    .setPrefix("in/")
                    .setCopy(number)
                    .setWait(Durations.fromSeconds(1));
        }

        Answer ask() {
            Answer answer = scene.call("consume { " + request + " }");
            if (answer.hasConsume()) {
                request.setState(answer.getConsume().getState());
                scene.pass(answer.getConsume().getPauseMicros() / 1e6);
            }
            return answer;
        }

        ConsumeResponse next() {
            Answer answer = ask();
            assertThat(answer.hasConsume()).as("%s", answer).isTrue();
            return answer.getConsume();
        }

        ConsumeResponse nextBatch() {
            for (int tries = 0; tries < 100; tries++) {
                if (next() instanceof ConsumeResponse batch && batch.getChangesCount() > 0) {
                    return batch;
                }
            }
            throw new AssertionError("no batch came");
        }

        /// Says whether the place had stayed where it was.
        boolean commit(ConsumeResponse batch) {
            Entry place = scene.call("read { collection: '%s' keys: '%s' }"
                            .formatted(batch.getPlaceCollection(), batch.getPlaceKey()))
                    .getRead()
                    .getEntries(0);
            Call.Builder call = Call.newBuilder();
            var part = call.getSubmitBuilder()
                    .setId(batch.getTransaction())
                    .addPartsBuilder()
                    .setCollection(batch.getPlaceCollection());
            part.addChecksBuilder().setKey(place.getKey()).setRevision(place.getRevision());
            part.addActionsBuilder().getPutBuilder().setKey(place.getKey()).setBytes(batch.getAfter());
            return place.getBytes().equals(batch.getBefore())
                    && scene.call(call.toString()).getOutcome().getOutcome() == Outcome.Kind.COMMITTED;
        }

        /// Each write as `key=integer`, until it has been given nothing for a while.
        List<String> drain() {
            List<String> writes = new ArrayList<>();
            for (int idle = 0; idle < 8; idle++) {
                ConsumeResponse batch = next();
                if (batch.getChangesCount() > 0 && commit(batch)) {
                    idle = 0;
                    batch.getChangesList()
                            .forEach(change -> change.getWritesList()
                                    .forEach(write -> writes.add(write.getKey() + "=" + write.getInt())));
                }
            }
            return writes;
        }
    }

    @Test
    void aSecondCopyTriesOnceThenStandsByAndTakesOverAfterTenSecondsOfWaitingWork() {
        Copy first = new Copy(scene, 1);
        Copy second = new Copy(scene, 2);
        write("in/0", 0);
        ConsumeResponse ofFirst = first.nextBatch();
        ConsumeResponse ofSecond = second.nextBatch();
        assertThat(List.of(first.commit(ofFirst), second.commit(ofSecond))).containsExactly(true, false);

        for (int n = 1; n <= 20; n++) {
            write("in/" + n, n);
            assertThat(second.next().getChangesList()).isEmpty();
            assertThat(first.commit(first.nextBatch())).isTrue();
        }
        for (int idle = 0; idle < 30; idle++) {
            assertThat(second.next().getChangesList()).isEmpty();
        }

        write("in/last", 1);
        ConsumeResponse ofThePaused = first.nextBatch();
        long since = scene.world.nowNanos();
        assertThat(second.commit(second.nextBatch())).isTrue();
        assertThat((scene.world.nowNanos() - since) / 1e9).isBetween(10.0, 12.0);
        assertThat(first.commit(ofThePaused)).isFalse();
        write("in/after", 1);
        assertThat(first.next().getChangesList()).isEmpty();
    }

    @Test
    void anOwnerThatIsSlowerThanTheTakeoverStillGetsOn() {
        Copy slow = new Copy(scene, 1);
        Copy other = new Copy(scene, 2);
        write("in/0", 0);
        ConsumeResponse batch = slow.nextBatch();

        for (int round = 0; round < 3; round++) {
            var _ = other.nextBatch();
            scene.pass(8);
            assertThat(slow.commit(batch)).isTrue();
            write("in/next", round);
            batch = slow.nextBatch();
        }
    }

    @Test
    void batchesGrowWhileTheyAreQuickAndShrinkWhenTheyAreSlowOrFail() {
        IntStream.range(0, 420).forEach(n -> write("in/" + n, n));
        Copy copy = new Copy(scene, 1);
        List<Integer> sizes = new ArrayList<>();
        for (int round = 0; round < 12; round++) {
            ConsumeResponse batch = copy.nextBatch();
            sizes.add(batch.getChangesCount());
            scene.pass(round == 8 ? 2 : 0);
            assertThat(round == 9 || copy.commit(batch)).isTrue();
        }

        assertThat(sizes).containsExactly(1, 2, 4, 8, 16, 32, 64, 100, 100, 50, 1, 2);
    }

    @Test
    void aRarePrefixIsReadInLongerAndLongerPages() {
        IntStream.range(0, 1500).forEach(n -> write(n % 50 == 49 ? "in/" + n : "other/" + n, n));
        Copy copy = new Copy(scene, 1);
        List<Integer> sizes = new ArrayList<>();
        for (int round = 0; round < 5; round++) {
            ConsumeResponse batch = copy.nextBatch();
            sizes.add(batch.getChangesCount());
            assertThat(copy.commit(batch)).isTrue();
        }

        assertThat(sizes).containsExactly(1, 2, 4, 8, 15);
    }

    @Test
    void aCollectionThatCannotBeReadCostsOnlyItsOwnConsumersTheirFigures() {
        scene.call("create_collection { name: 'b' }");
        var _ = new Copy(scene, 1).next();
        assertThat(scene.call("consume { name: 'd' copy: 1 collection: 'b' }").hasConsume())
                .isTrue();
        scene.call("drop_collection { name: 'b' }");

        assertThat(scene.call("list_consumers {}").getConsumers().getConsumersList())
                .map(Consumer::getProblem)
                .satisfiesExactly(
                        own -> assertThat(own).isEmpty(),
                        gone -> assertThat(gone).contains("no collection 'b'"));
    }

    @Test
    void othersKeysAndIdlenessLetNoRetentionOvertakeItAndAnIdleOneWritesNothing() {
        retain(60);
        Copy copy = new Copy(scene, 1);
        for (int n = 0; n < 150; n++) {
            write("other/" + n, n);
            scene.pass(1);
            assertThat(copy.next().getChangesList()).isEmpty();
        }
        assertThat(copy.drain()).isEmpty();
        Consumer caughtUp = listed(scene);
        IntStream.range(0, 150).forEach(_ -> copy.next());

        assertThat(listed(scene))
                .isEqualTo(caughtUp)
                .matches(each -> each.getBehind() == 0 && each.getLag().equals(Durations.ZERO));
        write("in/1", 1);
        assertThat(new Copy(scene, 2).drain()).containsExactly("in/1=1");
    }

    @Test
    void aStoppedOneShowsTheAgeOfItsNextChangeAndThenFailsUntilARescanGivesItWhatIsLeft() {
        retain(100);
        write("in/done", 1);
        assertThat(new Copy(scene, 1).drain()).containsExactly("in/done=1");
        scene.pass(500);
        write("in/missed", 1);
        write("in/missed", 2);
        scene.pass(60);
        assertThat(List.of(
                        listed(scene).getBehind(),
                        listed(scene).getLag().getSeconds(),
                        listed(scene).getRetention().getSeconds()))
                .containsExactly(2L, 60L, 100L);

        scene.pass(200);
        Copy copy = new Copy(scene, 2);
        assertThat(copy.ask().getFailure().getCode()).isEqualTo(Status.Code.OUT_OF_RANGE.value());
        assertThat(listed(scene).getProblem()).contains("landfall consumers rescan c");
        String order = "move_consumer { name: 'c' rescan: true revision: "
                + listed(scene).getRevision() + " }";
        assertThat(scene.call(order).getConsumer().getPlace().hasRescan()).isTrue();
        assertThat(scene.call(order).getFailure().getMessage()).contains("was not moved");
        write("in/later", 3);

        assertThat(copy.drain()).containsExactly("in/missed=2", "in/later=3");
    }

    @Test
    void aNewOneOnAPrunedCollectionIsGivenEachKeyOnceAlsoThoseThatAreWrittenMeanwhile() {
        retain(30);
        scene.commit(part(
                "a",
                IntStream.range(1000, 2500).mapToObj(n -> put("in/" + n, n, "")).collect(Collectors.joining())));
        scene.pass(100);
        retain(86_400);
        Copy copy = new Copy(scene, 1);
        assertThat(copy.commit(copy.nextBatch())).isTrue();
        write("in/2499", 7);

        assertThat(copy.drain())
                .hasSize(1499)
                .doesNotHaveDuplicates()
                .startsWith("in/1001=1001")
                .endsWith("in/2498=2498", "in/2499=7");
    }

    @Test
    void aRescanIsBehindByTheKeysThatItHasYetToPass() {
        retain(30);
        scene.commit(part("a", put("in/1", 1, "") + put("in/2", 1, "") + put("in/3", 1, "") + put("other", 1, "")));
        scene.pass(100);
        Copy copy = new Copy(scene, 1);
        assertThat(copy.commit(copy.nextBatch())).isTrue();
        assertThat(listed(scene).getBehind()).isEqualTo(2);
        write("in/4", 1);
        assertThat(listed(scene).getBehind()).isEqualTo(4);

        assertThat(copy.drain()).hasSize(3);
        assertThat(listed(scene).getBehind()).isZero();
    }

    @Test
    void aRescanThatIsOvertakenInItsTurnRepeatsNoKeyAndMissesNone() {
        retain(30);
        scene.commit(part(
                "a",
                put("in/1", 1, "")
                        + put("in/2", 1, "")
                        + put("in/3", 1, "")
                        + put("in/4", 1, "")
                        + put("in/5", 1, "")));
        scene.pass(100);
        Copy copy = new Copy(scene, 1);
        assertThat(copy.commit(copy.nextBatch())).isTrue();
        assertThat(copy.commit(copy.nextBatch())).isTrue();
        write("in/2", 2);
        scene.pass(100);

        String order = "move_consumer { name: 'c' rescan: true revision: %d }";
        assertThat(scene.call(order.formatted(listed(scene).getRevision())).hasConsumer())
                .isTrue();

        assertThat(copy.drain()).containsExactly("in/2=2", "in/4=1", "in/5=1");
    }

    @Test
    void afterARestoreItSkipsNothingInSilenceAndARescanGivesItWhatTheCutHadYetToGive(@TempDir Path path)
            throws IOException {
        write("in/done", 1);
        assertThat(new Copy(scene, 1).drain()).hasSize(1);
        write("in/waiting", 2);
        BackupFolder folder = new BackupFolder(path);
        var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);

        try (Scene restored = new Scene(cluster -> cluster.formAs("restored"))) {
            var _ = Restore.run(
                    restored.access(), RestorePlan.choose(folder, new Target.Latest(), SILENT), SILENT, _ -> {});
            restored.pass(5);
            Copy copy = new Copy(restored, 1);
            assertThat(copy.ask().getFailure().getMessage()).contains("landfall consumers rescan c");

            restored.call("move_consumer { name: 'c' rescan: true revision: "
                    + listed(restored).getRevision() + " }");

            assertThat(copy.drain()).containsExactly("in/waiting=2");
        }
    }

    @Test
    void aRescanAfterARestoreLeavesTheChangesSinceThenToBeGivenAsTheyCame(@TempDir Path path) throws IOException {
        write("in/gone", 1);
        dropAndCreate();
        write("in/done", 1);
        assertThat(new Copy(scene, 1).drain()).hasSize(1);
        write("in/waiting", 2);
        BackupFolder folder = new BackupFolder(path);
        var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);

        try (Scene restored = new Scene(cluster -> cluster.formAs("restored"))) {
            var _ = Restore.run(
                    restored.access(), RestorePlan.choose(folder, new Target.Latest(), SILENT), SILENT, _ -> {});
            restored.pass(5);
            List<String> later =
                    List.of(put("in/later", 3, ""), "actions { delete { key: 'in/done' } }", put("in/later", 4, ""));
            later.forEach(action ->
                    restored.call("submit { id: 'later-" + later.indexOf(action) + "' " + part("a", action) + " }"));

            assertThat(order(restored, "rescan").hasConsumer()).isTrue();

            assertThat(new Copy(restored, 1).drain())
                    .containsExactly("in/waiting=2", "in/later=3", "in/done=0", "in/later=4");
        }
    }

    @Test
    void aPlainRescanIsRefusedOnceTheKeysMayHaveComeBackWithNewRevisions() {
        write("in/done", 1);
        Copy copy = new Copy(scene, 1);
        assertThat(copy.drain()).hasSize(1);
        dropAndCreate();
        write("in/done", 1);

        assertThat(order(scene, "rescan").getFailure().getMessage()).contains("made anew", "rescan c --all");
        assertThat(copy.ask().getFailure().getCode()).isEqualTo(Status.Code.OUT_OF_RANGE.value());

        assertThat(order(scene, "rescan_all").hasConsumer()).isTrue();
        assertThat(copy.drain()).containsExactly("in/done=1");
        write("in/next", 2);
        assertThat(order(scene, "rescan").hasConsumer()).isTrue();
        assertThat(copy.drain()).containsExactly("in/next=2");
    }

    @Test
    void alsoIfThatWasBeforeARestore(@TempDir Path path) throws IOException {
        write("in/done", 1);
        assertThat(new Copy(scene, 1).drain()).hasSize(1);
        dropAndCreate();
        write("in/done", 1);
        BackupFolder folder = new BackupFolder(path);
        var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);

        try (Scene restored = new Scene(cluster -> cluster.formAs("restored"))) {
            var _ = Restore.run(
                    restored.access(), RestorePlan.choose(folder, new Target.Latest(), SILENT), SILENT, _ -> {});
            restored.pass(5);

            assertThat(order(restored, "rescan").getFailure().getMessage()).contains("made anew");
        }
    }

    @Test
    void andIfThePlaceWasImportedFromAnotherClusterWithItsKeysAlone() {
        write("in/waiting", 2);
        assertThat(scene.call("create_collection { name: 'landfall-consumers' }")
                        .hasFailure())
                .isFalse();
        var place = ConsumerPlace.newBuilder()
                .setCollection("a")
                .setCursor("a:1@other.1")
                .setTime(Timestamps.EPOCH);
        var put = Put.newBuilder().setKey("place/c").setBytes(place.build().toByteString());
        scene.commit(part("landfall-consumers", "actions { put { " + put + " } }"));

        assertThat(order(scene, "rescan").getFailure().getMessage()).contains("made anew", "rescan c --all");
    }

    @Test
    void aRescanThatOutlastsTheRetentionIsNotOvertakenForOthersKeys() {
        retain(30);
        IntStream.range(0, 12).forEach(n -> write("in/" + n, n));
        scene.pass(100);
        Copy copy = new Copy(scene, 1);
        copy.request.setLimit(1);

        for (int given = 0; given < 12; given++) {
            assertThat(copy.commit(copy.nextBatch())).isTrue();
            write("other", given);
            scene.pass(10);
        }
        write("in/later", 1);

        assertThat(copy.drain()).containsExactly("in/later=1");
    }

    @Test
    void aRescanThatIsStuckOnAnotherKeyByNowShowsAndSkipsThatOne() {
        retain(30);
        IntStream.range(1, 4).forEach(n -> write("in/" + n, n));
        scene.pass(100);
        Copy copy = new Copy(scene, 1);
        copy.request.setFailure("bad");
        IntStream.range(0, 4).forEach(_ -> copy.nextBatch());
        assertThat(listed(scene).getProblem()).contains("in/1");

        scene.commit(part("a", "actions { delete { key: 'in/1' } }"));
        IntStream.range(0, 3).forEach(_ -> copy.nextBatch());

        assertThat(listed(scene).getProblem()).contains("in/2");
        assertThat(order(scene, "skip").hasConsumer()).isTrue();
        assertThat(copy.drain()).containsExactly("in/3=3", "in/1=0");
    }

    @Test
    void aSnapshotThatCatchesUpInAnEmptyNamesakeIsOutOfRange() {
        write("in/1", 1);
        dropAndCreate();

        var cut = scene.call("cut { collections: 'a' }").getCut().getCollections(0);

        assertThat(scene.call("catch_up { cut { " + cut + " } after: 1 }")
                        .getFailure()
                        .getCode())
                .isEqualTo(Status.Code.OUT_OF_RANGE.value());
    }

    private void dropAndCreate() {
        assertThat(scene.call("drop_collection { name: 'a' }").hasFailure()).isFalse();
        assertThat(scene.call("create_collection { name: 'a' }").hasFailure()).isFalse();
    }

    private static Answer order(Scene scene, String move) {
        return scene.call("move_consumer { name: 'c' %s: true revision: %d }"
                .formatted(move, listed(scene).getRevision()));
    }

    @Test
    void aLateSkipARemovalAndBadInputLoseNoChange() {
        Copy copy = new Copy(scene, 1);
        write("in/1", 1);
        var _ = copy.nextBatch();
        String order = "move_consumer { name: 'c' revision: " + listed(scene).getRevision() + " %s }";
        assertThat(scene.call(order.formatted("skip: true")).getFailure().getMessage())
                .contains("none was skipped");
        assertThat(scene.call(order.formatted("cursor: 'nonsense'"))
                        .getFailure()
                        .getCode())
                .isEqualTo(Status.Code.INVALID_ARGUMENT.value());
        assertThat(scene.call(order.formatted("report { time {} }"))
                        .getFailure()
                        .getMessage())
                .contains("choose another");
        assertThat(scene.call("consume { name: 'no name' copy: 1 }")
                        .getFailure()
                        .getMessage())
                .contains("name must be");
        assertThat(scene.call("consume { name: 'd' copy: 1 collection: 'landfall-consumers' }")
                        .getFailure()
                        .getMessage())
                .contains("cannot be consumed");
        Copy forged = new Copy(scene, 2);
        forged.request.setState(ByteString.copyFromUtf8("\1nonsense"));
        assertThat(forged.ask().getFailure().getMessage()).contains("not one that a node gave out");

        assertThat(scene.call(order.formatted("remove: true")).hasConsumer()).isTrue();

        assertThat(copy.ask().getFailure().getMessage()).contains("has been removed");
        assertThat(new Copy(scene, 3).drain()).containsExactly("in/1=1");
        scene.commit(part("landfall-consumers", put("place/odd", 1, "")));
        assertThat(scene.call("list_consumers {}").getConsumers().getConsumersList())
                .map(Consumer::getProblem)
                .satisfiesExactly(
                        own -> assertThat(own).isEmpty(),
                        odd -> assertThat(odd).contains("does not hold a consumer's place"));
    }

    private void write(String key, int value) {
        scene.commit(part("a", put(key, value, "")));
    }

    private void retain(int seconds) {
        scene.access().retain(Scene.parse("changes { seconds: " + seconds + " }", Retention.class));
    }

    private static Consumer listed(Scene scene) {
        return scene.call("list_consumers {}").getConsumers().getConsumers(0);
    }
}
