package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static io.landfall.simulator.Scene.part;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.backup.BackedUpValues;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.CollectionAtCut;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Target;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.undo.OldValues;
import io.landfall.undo.Undo;
import io.landfall.undo.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// An undo is exact, or it is refused whole and says why. So is a copy of one collection.
class UndoTest {
    private static final String LONG = "an invoice of more than sixteen bytes";

    private BackupScene scene = new BackupScene(1);
    private SimulatedUndoCalls calls = prepare();
    private OldValues oldValues = OldValues.NONE;
    private boolean mayGoNegative;

    private SimulatedUndoCalls prepare() {
        scene.access.create("a");
        scene.access.create("b");
        return new SimulatedUndoCalls(scene.world, scene.access);
    }

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void itReversesPutsDeletesRangesAndAddsOnceAndKeepsLaterAdds() {
        commit("before", a(put("text", LONG), put("gone", "x"), put("r/1", "1"), put("r/2", "2")), b(add("n", 100)));
        Map<String, String> before = keys("a");
        commit(
                "job",
                a(put("text", "wrong"), put("new", "y"), delete("gone"), "delete_ranges { prefix: 'r/' }"),
                b(add("n", 900)));
        commit("payment", b(add("n", -30)));

        assertThat(undo("job")).containsExactly("job: undone");
        assertThat(keys("a")).isEqualTo(before);
        assertThat(scene.counter("b")).isEqualTo(70);
        assertThat(undo("job~2", "job")).containsExactly("job: undone earlier");
        assertThat(scene.counter("b")).isEqualTo(70);
        assertThat(scene.lookUp("job").getOutcome()).isEqualTo(Outcome.Kind.COMMITTED);

        assertThat(undo("job~undo")).containsExactly("job~undo: undone");
        assertThat(keys("a")).isEqualTo(Map.of("text", "wrong", "new", "y"));
        assertThat(scene.counter("b")).isEqualTo(970);

        assertThat(undo("job", "job~undo~undo")).containsExactly("job~undo~undo: undone");
        assertThat(undo("job")).containsExactly("job~undo~undo: undone earlier");
        assertThat(keys("a")).isEqualTo(before);
        assertThat(scene.counter("b")).isEqualTo(70);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "deleted", "n"})
    void aLaterWriterRefusesItWholeAndIsNamed(String key) {
        commit("before", a(put("deleted", "x")));
        commit("job", a(put("put", "same"), delete("deleted"), add("n", 5)), b(add("n", 5)));
        commit("later", a(key.equals("n") ? Scene.put("n", 5, "") : put(key, "same")));
        commit("last", a(key.equals("deleted") ? delete(key) : put("other", "x")));

        assertThat(undo("job"))
                .containsExactly(
                        "job: %s has since written '%s' in a".formatted(key.equals("deleted") ? "last" : "later", key));
        assertThat(scene.counter("b")).isEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "deleted", "n"})
    void soDoesOneThatComesBetweenItsReadAndItsCommit(String key) {
        commit("before", a(put("deleted", "x")));
        commit("job", a(key.equals("deleted") ? delete(key) : key.equals("n") ? add(key, 5) : put(key, "same")));
        calls.beforeCall = call -> {
            if (call.hasSubmit()) {
                calls.beforeCall = _ -> {};
                commit("later", a(key.equals("n") ? Scene.put("n", 5, "") : put(key, "same")));
                commit("last", a(key.equals("deleted") ? delete(key) : put("other", "x")));
            }
        };

        assertThat(applied("job")).singleElement().asString().contains("has since written '" + key + "'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"r/", "r/1"})
    void aRangeThatWasDeletedLaterIsAWriterOfTheKeysThatItWouldHaveTaken(String prefix) {
        commit("before", a(put("r/1", "x"), put("r/2", "x"), put("r0", "x")));
        commit("job", a(delete("r/1")));
        commit("beside", a(delete("r0")));
        commit("close", a("delete_ranges { prefix: '" + prefix + "' }"));
        assertThat(undo("job")).containsExactly("job: close has since written 'r/1' in a");

        scene.pass(60);
        assertThat(undo("job", "beside")).containsExactly("beside: undone", "job: close has since written 'r/1' in a");
        assertThat(keys("a")).doesNotContainKey("r/1");
    }

    @Test
    void aRangeIsNotInTheWayWhileItIsUndone() {
        commit("before", a(put("r/1", "x"), put("r/2", "x")));
        commit("job", a(delete("r/1")));
        commit("close", a("delete_ranges { prefix: 'r/' }"));
        assertThat(undo("close")).containsExactly("close: undone");
        assertThat(undo("close~undo")).containsExactly("close~undo: undone");
        assertThat(undo("job")).singleElement().asString().contains("has since written 'r/1'");

        assertThat(undo("job", "close")).containsExactly("close~undo~undo: undone", "job: undone");
        assertThat(keys("a")).containsOnlyKeys("r/1", "r/2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsOneThatWasEmpty(boolean wroteElsewhere) {
        commit("before", a(put("r/1", "x"), put("~", "x")), b(put("k", "x")));
        commit("job", a(delete("r/1")));
        commit("close", a("delete_ranges { prefix: 'r/' }"), wroteElsewhere ? b(delete("k")) : "");
        assertThat(undo("close")).containsExactly("close: undone");
        assertThat(undo("close~undo")).containsExactly("close~undo: undone");
        assertThat(undo("job")).singleElement().asString().contains("has since written 'r/1'");

        assertThat(undo("job", "close")).containsExactly("close~undo~undo: undone", "job: undone");
        assertThat(keys("a")).containsOnlyKeys("r/1", "~");
        assertThat(keys("b")).containsOnlyKeys("k");
    }

    @Test
    void anEmptyRangeThatIsDeletedBetweenItsReadAndItsCommitRefusesItToo() {
        commit("before", a(put("r/1", "x")));
        commit("job", a(delete("r/1")));
        calls.beforeCall = call -> {
            if (call.hasSubmit()) {
                calls.beforeCall = _ -> {};
                commit("close", a("delete_ranges { prefix: 'r/' }"));
            }
        };

        assertThat(applied("job")).containsExactly("job: close has since written 'r/1' in a");
    }

    @Test
    void noKeyComesBackThatWasDeletedWhileRangesLeftNoMark() {
        scene.close();
        scene = new BackupScene(1, 2, ClusterVersion.RANGE_MARKS - 1);
        calls = prepare();
        commit("before", a(put("r/1", "x")));
        commit("job", a(delete("r/1")));
        commit("close", a("delete_ranges { prefix: 'r/' }"));
        commit("other", a(put("k", "x"), delete("never")));
        assertThat(undo("job")).singleElement().asString().contains("deleted a key before version 17");

        scene.finalizeUpgrade();
        scene.pass(60);
        assertThat(undo("job")).singleElement().asString().contains("deleted a key before version 17");
        assertThat(undo("other")).containsExactly("other: undone");
        assertThat(keys("a")).isEmpty();
    }

    @Test
    void aNameThatOnlyLooksLikeThatOfARedoIsNotTakenForTheJob() {
        commit("job", a(put("rate", "wrong")));
        commit("job~undo~undo", b(put("k", "of another")));

        assertThat(undo("job")).containsExactly("job: undone");
        assertThat(undo("job")).containsExactly("job: undone earlier");
        assertThat(keys("a")).isEmpty();
        assertThat(keys("b")).containsOnlyKeys("k");
    }

    @Test
    void aFifthUndoIsRefusedAsOneTooMany() {
        commit("job", a(add("n", 1)));
        for (int undos = 0; undos < 4; undos++) {
            assertThat(undo("job" + "~undo".repeat(undos)))
                    .singleElement()
                    .asString()
                    .endsWith(": undone");
        }

        assertThat(undo("job")).singleElement().asString().contains("takes 4 undos at most");
        assertThat(scene.counter("a")).isEqualTo(1);
    }

    @Test
    void aJobThatWroteOneKeyManyTimesIsUndoneFromItsEnd() {
        commit("before", a(Scene.put("n", 7, "")));
        commit("job-1", a(add("n", 1)));
        commit("job-2", a(Scene.put("n", 80, "")));
        commit("job-3", a(add("n", 3)));
        commit("job-4", a(delete("n")));

        assertThat(undo("job-2")).containsExactly("job-2: job-4 has since written 'n' in a");
        assertThat(undo("job-4")).containsExactly("job-4: undone");
        assertThat(undo("job-1", "job-3", "job-2")).containsExactly("job-3: undone", "job-2: undone", "job-1: undone");
        assertThat(scene.counter("a")).isEqualTo(7);
        // The undo of job-2 has set the counter since.
        assertThat(undo("job-3~undo")).containsExactly("job-3~undo: job-2~undo has since written 'n' in a");
    }

    @Test
    void aCreditThatHasBeenSpentIsTakenBackOnlyIfAsked() {
        commit("restock", a(add("n", 10)));
        commit("sale", a(add("n", -4)));

        assertThat(undo("restock")).singleElement().asString().contains("from 6 to -4", "--allow-negative");
        mayGoNegative = true;
        assertThat(undo("restock")).containsExactly("restock: undone");
        assertThat(scene.counter("a")).isEqualTo(-4);
    }

    @Test
    void aReservationIsGivenBackOnceWhetherItIsUndoneConfirmedOrLapses() {
        commit("stock", a(add("n", 10)));
        for (String hold : List.of("undone", "confirmed", "lapsed")) {
            commit(hold, a(add("n", -2), expiring(hold, "held", "on_expiry { key: 'n' delta: 2 }")));
        }
        commit("confirm", a("actions { delete { key: 'confirmed' cancel_expiry: true } }"));

        assertThat(undo("undone")).containsExactly("undone: undone");
        assertThat(undo("confirm")).singleElement().asString().contains("ended a key's expiry");
        scene.pass(40);
        assertThat(undo("confirmed")).containsExactly("confirmed: confirm has since written 'confirmed' in a");
        assertThat(undo("lapsed")).singleElement().asString().startsWith("lapsed: expiry-");
        assertThat(keys("a")).isEqualTo(Map.of("n", "8"));
    }

    /// Of a long value that is saved, the leader has only the head, which does not show its expiry.
    @ParameterizedTest
    @ValueSource(ints = {1, 100, 2000})
    void aValueThatWouldHaveExpiredIsNotBroughtBackForEver(int length) {
        String value = "v".repeat(length);
        commit("before", a(expiring("quote", value, ""), put("lasting", value)));
        commit("counter", a(Scene.put("n", 1, "ttl { seconds: 30 }")));
        scene.pass(5);
        commit("job-1", a(put("quote", "x")));
        commit("job-2", a(add("n", 1)));
        commit("job-3", a(put("lasting", "x")));

        for (int seconds : List.of(0, 5)) {
            scene.pass(seconds);
            assertThat(undo("job-1", "job-2")).hasSize(2).allMatch(line -> line.contains("ended a key's expiry"));
        }
        assertThat(undo("job-3")).containsExactly("job-3: undone");
        assertThat(keys("a")).containsEntry("lasting", value);
    }

    @Test
    void aPartialMustBeClosedAndIsUndoneWithItsRepair() {
        scene.strand("repaired");
        scene.strand("acknowledged", "rival-2", "capacity-2");
        assertThat(undo("repaired")).singleElement().asString().contains("open partial");

        commit("repaired~repair", part("invoices", add("n", 10) + put("note", "credited")));
        assertThat(scene.call("acknowledge { id: 'acknowledged' }").hasOutcome())
                .isTrue();
        assertThat(undo("repaired~repair")).singleElement().asString().contains("Name repaired");
        assertThat(undo("repaired", "acknowledged")).hasSize(2).allMatch(line -> line.endsWith(": undone"));
        assertThat(keys("invoices")).isEqualTo(Map.of("n", "0"));
        assertThat(scene.counter("capacity")).isEqualTo(1);
    }

    @Test
    void anErasedValueNeverComesBack(@TempDir Path folder) throws IOException {
        commit("before", a(put("shipper/17", LONG), put("shipper/18", "short"), put("kept", "x")));
        long cut = scene.backUp(folder);
        commit("job", a(delete("shipper/17"), delete("shipper/18")), b(add("n", 1)));
        commit("innocent", a(put("kept", "y")));
        scene.backUp(folder);
        oldValues = new BackedUpValues(new BackupFolder(folder), calls.clusterId());
        Undo planned = new Undo(calls, List.of("job"), options());
        scene.erase("a", "shipper/");

        List<Verdict> verdicts = new ArrayList<>();
        planned.apply(verdicts::add);
        assertThat(inWords(verdicts)).singleElement().asString().contains("has been erased");
        assertThat(undo("job", "innocent")).hasSize(2).first().isEqualTo("innocent: undone");
        assertThat(scene.counter("b")).isEqualTo(1);
        assertThat(keys("a")).isEqualTo(Map.of("kept", "x"));

        scene.backUp(folder);
        assertThat(copy(folder, new Target.AtCut(cut), "a")).isEqualTo(Map.of("kept", "x"));
    }

    /// Reading the later changes may take minutes, and the erasure of a key that is absent is not among them.
    @Test
    void norDoesOneThatIsErasedWhileTheUndoReads() {
        List<String> verdicts =
                undoADeleteAndEraseBefore(call -> call.getRead().getCollection().equals("b"));

        assertThat(keys("b")).isEmpty();
        assertThat(verdicts).singleElement().asString().contains("has been erased");
    }

    @Test
    void norOneThatIsErasedJustBeforeTheUndoIsSent() {
        List<String> verdicts = undoADeleteAndEraseBefore(Call.Builder::hasSubmit);

        assertThat(keys("b")).isEmpty();
        assertThat(verdicts).containsExactly("job: 'shipper/17' in b has been erased since");
    }

    /// The undo has loaded its value before the erasure began, and is sent after so many of its steps.
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void anErasureThatEndsLeavesNoValueWhicheverStepAnUndoFollows(int steps) {
        String[] cursor = {""};
        commit("before", b(put("shipper/17", "private")));
        commit("job", b(delete("shipper/17")));
        calls.beforeCall = call -> {
            if (call.hasSubmit()) {
                calls.beforeCall = _ -> {};
                for (int i = 0; i < steps; i++) {
                    cursor[0] = eraseStep(cursor[0]).getErase().getCursor();
                    assertThat(cursor[0]).isNotEmpty();
                }
            }
        };
        var _ = applied("job");

        Answer step = eraseStep(cursor[0]);
        while (!step.getErase().getCursor().isEmpty()) {
            step = eraseStep(step.getErase().getCursor());
        }
        if (step.hasFailure()) {
            assertThat(step.getFailure().getMessage()).contains("'shipper/17' exists", "erase again");
            scene.erase("b", "shipper/");
        }
        assertThat(keys("b")).isEmpty();
        assertThat(scene.call("changes { collection: 'b' detail: true }").toString())
                .contains("erased_prefix: \"shipper/\"")
                .doesNotContain("private");
    }

    private Answer eraseStep(String cursor) {
        return scene.call("erase { collection: 'b' prefixes: 'shipper/' cursor: '" + cursor + "' }");
    }

    @Test
    void anErasureIsNoObstacleForOtherKeysOrForWhatIsWrittenAfterIt() {
        commit("before", a(put("shipper/17", "other collection")), b(put("shipper/18", "other prefix")));
        commit("job-1", a(delete("shipper/17")), b(delete("shipper/18")));
        scene.erase("b", "shipper/17");
        commit("again", b(put("shipper/17", "later")));
        commit("job-2", b(delete("shipper/17")));

        assertThat(undo("job-1", "job-2")).containsExactly("job-2: undone", "job-1: undone");
        assertThat(keys("b")).containsOnlyKeys("shipper/17", "shipper/18");
    }

    private List<String> undoADeleteAndEraseBefore(Predicate<Call.Builder> moment) {
        commit("before", b(put("shipper/17", "private")));
        commit("job", a(add("n", 1)), b(delete("shipper/17")));
        calls.beforeCall = call -> {
            if (moment.test(call)) {
                calls.beforeCall = _ -> {};
                scene.erase("b", "shipper/");
            }
        };
        return applied("job");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "no backup",
                "backup",
                "full backup",
                "full backup after a gap",
                "backup, and then the changes are pruned"
            })
    void aCopyLeavesOutWhatWasErasedWhateverFollowed(String followed, @TempDir Path folder) throws IOException {
        commit("before", a(put("kept", "x"), put("shipper/17", "private"), put("shipper/18", "private")));
        long cut = scene.backUp(folder);
        commit("job", a(delete("shipper/18"), put("kept", "y")));
        if (followed.endsWith("pruned")) {
            commit("anchor", a(put("kept", "z")));
            scene.backUp(folder);
        }
        scene.erase("a", "shipper/17");
        scene.erase("a", "shipper/18");
        commit("again", a(put("shipper/17", "new")));
        if (followed.startsWith("backup")) {
            scene.backUp(folder);
        } else if (followed.startsWith("full backup")) {
            scene.backUpInFull(folder, followed.endsWith("gap"));
            commit("in-the-next", a(put("kept", "z")));
            scene.backUp(folder);
        }
        if (followed.endsWith("pruned")) {
            pruneChanges();
        }

        assertThat(copy(folder, new Target.AtCut(cut), "a")).isEqualTo(Map.of("kept", "x"));
    }

    @Test
    void aCopyLearnsOfAnErasureThatRanBesideIt(@TempDir Path folder) throws IOException {
        commit("before", a(put("shipper/17", "private"), put("shipper/18", "private")));
        scene.backUp(folder);
        scene.erase("a", "shipper/17");
        CollectionAtCut copy = atCut(folder, new Target.Latest(), "a");
        assertThat(copy.erasedMeanwhile()).isEmpty();

        scene.erase("a", "shipper/18");
        assertThat(copy.erasedMeanwhile()).containsExactly("shipper/18");
    }

    @Test
    void aCopyLeavesOutWhatWasErasedFromALaterCollectionOfThatName(@TempDir Path folder) throws IOException {
        commit("before", a(put("kept", "x"), put("shipper/17", "private")));
        Target cut = new Target.AtCut(scene.backUp(folder));
        scene.call("drop_collection { name: 'a' }");
        assertThat(atCut(folder, cut, "a").doubt()).isPresent();
        scene.backUp(folder);
        assertThat(copy(folder, cut, "a")).containsOnlyKeys("kept", "shipper/17");

        scene.access.create("a");
        assertThat(copy(folder, cut, "a")).containsOnlyKeys("kept", "shipper/17");
        commit("brought-back", a(put("kept", "x"), put("shipper/17", "private")));
        scene.erase("a", "shipper/");
        assertThat(copy(folder, cut, "a")).containsOnlyKeys("kept");
        scene.backUp(folder);
        assertThat(copy(folder, cut, "a")).containsOnlyKeys("kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCopyIsInDoubtOnceALaterCollectionOfThatNameIsDroppedToo(boolean isUsedAgain, @TempDir Path folder)
            throws IOException {
        commit("before", a(put("shipper/17", "private")));
        Target cut = new Target.AtCut(scene.backUp(folder));
        scene.call("drop_collection { name: 'a' }");
        scene.backUp(folder);
        scene.access.create("a");
        commit("brought-back", a(put("shipper/17", "private")));
        scene.erase("a", "shipper/");
        scene.call("drop_collection { name: 'a' }");
        if (isUsedAgain) {
            scene.access.create("a");
        }

        assertThat(atCut(folder, cut, "a").doubt()).isPresent();
    }

    @Test
    void aCopyIsInDoubtOnceTheClusterHasGoneBackToOldDisks(@TempDir Path folder) throws IOException {
        commit("before", a(put("shipper/17", "private")));
        Target cut = new Target.AtCut(scene.backUp(folder));
        var disks = scene.copyDisks();
        IntStream.range(0, 3).forEach(i -> commit("forgotten-" + i, a(add("n", 1))));
        scene.backUp(folder);
        scene.returnTo(disks);
        scene.erase("a", "shipper/");
        IntStream.range(0, 3).forEach(i -> commit("later-" + i, a(add("n", 1))));

        assertThat(atCut(folder, cut, "a").doubt().orElseThrow()).contains("old copies");
    }

    @Test
    void aCollectionThatARestoreBroughtBackCanBeCopied(@TempDir Path first, @TempDir Path second) throws IOException {
        commit("before", a(put("kept", "x"), put("shipper/17", "private")));
        Target beforeTheDrop = new Target.AtCut(scene.backUp(first));
        scene.call("drop_collection { name: 'a' }");
        scene.access.create("a");
        scene.backUp(first);
        scene.close();
        scene = new BackupScene(2);
        scene.restore(first, beforeTheDrop);
        calls = new SimulatedUndoCalls(scene.world, scene.access);
        Target cut = new Target.AtCut(scene.backUp(second));
        scene.erase("a", "shipper/");
        assertThat(copy(second, cut, "a")).containsOnlyKeys("kept");

        scene.call("drop_collection { name: 'a' }");
        scene.backUp(second);
        assertThat(copy(second, cut, "a")).containsOnlyKeys("kept");
        scene.access.create("a");
        assertThat(copy(second, cut, "a")).containsOnlyKeys("kept");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChainThatWentOnPastAnErasureTellsOfItWhenTheClusterCannot(boolean isDropped, @TempDir Path folder)
            throws IOException {
        commit("before", a(put("kept", "x"), put("shipper/17", "private")));
        Target cut = new Target.AtCut(scene.backUp(folder));
        scene.erase("a", "shipper/");
        scene.backUp(folder);
        if (isDropped) {
            scene.call("drop_collection { name: 'a' }");
            scene.backUp(folder);
        } else {
            pruneChanges();
        }

        assertThat(copy(folder, cut, "a")).containsOnlyKeys("kept");
    }

    @ParameterizedTest
    @CsvSource({
        "pruned, 16",
        "pruned, 17",
        "dropped, 16",
        "dropped, 17",
        "another cluster, 16",
        "another cluster, 17",
        "before cluster version 16, 15"
    })
    void aCopySaysWhenNothingCanTellWhatWasErased(String why, int clusterVersion, @TempDir Path folder)
            throws IOException {
        scene.close();
        scene = new BackupScene(1, 2, clusterVersion);
        calls = prepare();
        commit("before", a(put("shipper/17", "private")));
        Target cut = new Target.AtCut(scene.backUp(folder));
        scene.erase("a", "shipper/");
        // No chain may have the erasure's changes. At earlier versions it begins a new full backup by itself.
        var _ = clusterVersion < ClusterVersion.ERASED_MARKS ? scene.backUp(folder) : scene.backUpInFull(folder, true);
        switch (why) {
            case "pruned" -> pruneChanges();
            case "dropped" -> {
                scene.call("drop_collection { name: 'a' }");
                scene.backUp(folder);
            }
            case "another cluster" -> {
                scene.close();
                scene = new BackupScene(2);
                calls = prepare();
            }
            default -> scene.finalizeUpgrade();
        }

        assertThat(atCut(folder, cut, "a").doubt().orElseThrow())
                .contains(why.equals("pruned") ? "lacks its changes after revision 1" : why);
    }

    private void pruneChanges() {
        scene.retain("changes { seconds: 10 }");
        scene.pass(120);
        assertThat(scene.call("changes { collection: 'a' after: 1 cluster: '" + calls.clusterId() + "' }")
                        .hasFailure())
                .isTrue();
    }

    @Test
    void aDroppedCollectionRefusesItEvenOnceItsNameIsInUseAgain() {
        commit("job", a(put("k", "x")), b(add("n", 1)));
        assertThat(scene.call("drop_collection { name: 'a' }").hasFailure()).isFalse();
        assertThat(undo("job")).singleElement().asString().containsPattern("no collection|dropped");

        scene.access.create("a");
        commit("again", a(put("k", "x")));
        assertThat(undo("job")).singleElement().asString().contains("dropped");
        assertThat(scene.counter("b")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatIsPrunedIsRefusedUnlessABackupHasTheOldValue(boolean leavesAGap, @TempDir Path folder) throws IOException {
        String quote = "actions { put { key: 'quote' text: '" + LONG.repeat(30) + "' ttl { seconds: 99999 } } }";
        commit("old", a(put("row", LONG), put("logged", "x"), quote), b(add("n", 1)));
        scene.retain("changes { seconds: 10 }");
        scene.pass(120);
        assertThat(undo("old")).singleElement().asString().contains("cannot be read");

        scene.backUp(folder);
        commit("job-1", a(put("row", "wrong")));
        commit("job-2", a(put("quote", "wrong")));
        assertThat(undo("job-1")).singleElement().asString().contains("'row' in a", "--backup");
        oldValues = new BackedUpValues(new BackupFolder(folder), calls.clusterId());
        assertThat(undo("job-1")).singleElement().asString().contains("--backup");

        scene.backUp(folder);
        scene.backUpInFull(folder, leavesAGap);
        assertThat(undo("job-1", "job-2")).hasSize(2).first().isEqualTo("job-1: undone");
        assertThat(keys("a")).containsEntry("row", LONG).containsEntry("quote", "wrong");
    }

    @Test
    void whatNeverLandedOrHasItsUndosNameTakenIsRefused() {
        scene.call("resolve { id: 'lost' }");
        scene.call("decline { name: 'declined' }");
        commit("checked", a("checks { key: 'k' }"));
        commit("squatted", a(add("n", 1)));
        commit("squatted~undo", b(add("n", 1)));

        assertThat(undo("unknown", "lost", "declined", "checked", "squatted"))
                .containsExactly(
                        "unknown: the cluster knows no such transaction",
                        "lost: it has not landed",
                        "declined: it was declined, and wrote nothing",
                        "checked: it wrote no key",
                        "squatted: the name squatted~undo has been used for something else");
    }

    @Test
    void theLargestTransactionIsUndoneUnlessItsOldValuesDoNotFitInOne() {
        commit(
                "large",
                a(IntStream.range(0, 10_000).mapToObj(i -> put("k" + i, "x")).toArray(String[]::new)));
        assertThat(undo("large")).containsExactly("large: undone");
        assertThat(keys("a")).isEmpty();

        Stream.of("1", "2").forEach(key -> commit("big-" + key, b(put(key, "v".repeat(600_000)))));
        commit("clear", b(delete("1"), delete("2")));
        assertThat(undo("clear")).singleElement().asString().containsPattern("no longer say|more than one transaction");
        assertThat(keys("b")).isEmpty();
    }

    @Test
    void onlyWhatLandsAfterAnUpgradeCanBeUndone() {
        scene.close();
        scene = new BackupScene(1, 2, ClusterVersion.UNDO - 1);
        calls = prepare();
        commit("early", a(add("n", 1)));
        assertThat(scene.call("submit { id: 'early~undo' " + a(add("n", -1)) + " }")
                        .getFailure()
                        .getMessage())
                .contains("needs cluster version 16");

        scene.finalizeUpgrade();
        commit("late", a(add("n", 2)));
        assertThat(undo("early", "late")).hasSize(2).last().asString().contains("before cluster version 16");
        assertThat(scene.counter("a")).isEqualTo(1);
    }

    @Test
    void aRestoredClusterKnowsItsUndos(@TempDir Path folder) throws IOException {
        commit("job", a(add("n", 5)));
        assertThat(undo("job")).containsExactly("job: undone");
        scene.backUp(folder);
        scene.close();
        scene = new BackupScene(2);
        scene.restore(folder, new Target.Latest());
        calls = new SimulatedUndoCalls(scene.world, scene.access);

        assertThat(undo("job")).containsExactly("job: undone earlier");
        assertThat(scene.counter("a")).isZero();
    }

    @Test
    void aCopyHasTheKeysOfItsCutAndFollowsANameThroughADrop(@TempDir Path folder) throws IOException {
        commit("rows", a(put("same", "1"), put("changed", "1"), put("deleted", "1"), expiring("hold", "h", "")));
        scene.backUp(folder);
        commit("log", a(put("changed", "2"), delete("deleted"), put("new", "2"), add("n", 3)));
        Map<String, String> expected = keys("a");
        scene.backUp(folder);
        commit("job", a(put("same", "wrong"), add("n", 3)));
        scene.call("drop_collection { name: 'a' }");
        long dropped = scene.backUp(folder);
        assertThatThrownBy(() -> copy(folder, new Target.AtCut(dropped), "a"))
                .hasMessageContaining("no collection 'a'");
        scene.access.create("a");
        commit("successor", a(put("other", "x")));
        scene.backUp(folder);

        assertThat(copy(folder, new Target.Before("job"), "a")).isEqualTo(expected);
        assertThat(copy(folder, new Target.Latest(), "a")).isEqualTo(Map.of("other", "x"));
    }

    private Map<String, String> copy(Path folder, Target target, String collection) {
        List<Entry> entries = new ArrayList<>();
        CollectionAtCut copy = atCut(folder, target, collection);
        var _ = copy.forEach(entries::add);
        assertThat(copy.doubt()).isEmpty();
        return values(entries);
    }

    /// In several shares, none of which may repeat a key.
    private CollectionAtCut atCut(Path folder, Target target, String collection) {
        return new CollectionAtCut(RestorePlan.choose(new BackupFolder(folder), target, SILENT), collection, calls, 16);
    }

    private Undo.Options options() {
        return new Undo.Options(oldValues, mayGoNegative, Duration.ofSeconds(15));
    }

    /// The plan must foresee what happens, and change nothing.
    private List<String> undo(String... ids) {
        List<Verdict> plan = new ArrayList<>();
        calls.beforeCall =
                call -> assertThat(call.hasSubmit() || call.getRead().hasTurn()).isFalse();
        new Undo(calls, List.of(ids), options()).plan(plan::add);
        calls.beforeCall = _ -> {};
        List<String> done = applied(ids);
        assertThat(inWords(plan)).isEqualTo(done);
        return done;
    }

    private List<String> applied(String... ids) {
        List<Verdict> verdicts = new ArrayList<>();
        new Undo(calls, List.of(ids), options()).apply(verdicts::add);
        return inWords(verdicts);
    }

    private static List<String> inWords(List<Verdict> verdicts) {
        return verdicts.stream()
                .map(verdict -> verdict.name() + ": "
                        + switch (verdict) {
                            case Verdict.Ready _, Verdict.Undone _ -> "undone";
                            case Verdict.UndoneEarlier _ -> "undone earlier";
                            case Verdict.Refused refused -> refused.why();
                        })
                .toList();
    }

    private void commit(String id, String... parts) {
        Answer answer = scene.call("submit { id: '" + id + "' " + String.join(" ", parts) + " }");
        assertThat(answer.getOutcome().getOutcome()).as("%s", answer).isEqualTo(Outcome.Kind.COMMITTED);
        scene.world.runFor(Duration.ofMillis(5));
    }

    private Map<String, String> keys(String collection) {
        return values(scene.call("scan { collection: '" + collection + "' }")
                .getScan()
                .getEntriesList());
    }

    private static Map<String, String> values(List<Entry> entries) {
        return new TreeMap<>(entries.stream()
                .collect(Collectors.toMap(Entry::getKey, each -> each.hasInt() ? "" + each.getInt() : each.getText())));
    }

    private static String a(String... actions) {
        return part("a", String.join(" ", actions));
    }

    private static String b(String... actions) {
        return part("b", String.join(" ", actions));
    }

    private static String put(String key, String text) {
        return "actions { put { key: '%s' text: '%s' } }".formatted(key, text);
    }

    private static String expiring(String key, String text, String adds) {
        return "actions { put { key: '%s' text: '%s' ttl { seconds: 30 } %s } }".formatted(key, text, adds);
    }

    private static String delete(String key) {
        return "actions { delete { key: '" + key + "' } }";
    }

    private static String add(String key, long delta) {
        return "actions { add { key: '%s' delta: %d } }".formatted(key, delta);
    }
}
