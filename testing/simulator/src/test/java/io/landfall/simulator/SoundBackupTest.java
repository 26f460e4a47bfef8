package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.landfall.api.BackupRequest;
import io.landfall.api.BackupResponse;
import io.landfall.api.Reason;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupException;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Target;
import io.landfall.core.collection.CollectionRecords;
import io.landfall.core.wire.Decoder;
import io.landfall.simulator.world.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A backup that was called good restores all that the cluster had confirmed.
class SoundBackupTest {
    @AutoClose
    private final BackupScene old = new BackupScene(1);

    @AutoClose
    private final BackupScene restored = new BackupScene(2);

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    @Test
    void aClusterWhoseFeedWasOnDuringItsRestoreIsBackedUpWhole(@TempDir Path second) throws IOException {
        old.access.create("money");
        pay(old, "old", 20);
        old.backUp(folder);
        restored.retain("feed { seconds: 604800 }");
        restored.pass(5);
        restored.restore(folder, new Target.Latest());
        restored.backUp(second);
        pay(restored, "new", 10);
        restored.backUp(second);

        try (BackupScene third = new BackupScene(3)) {
            assertThat(third.restore(second, new Target.Latest())).isEmpty();
            assertThat(third.counter("money")).isEqualTo(30);
        }
    }

    @Test
    void aBackupThatIsKilledAtAnyStepLeavesAFolderThatRestores() throws IOException {
        old.access.create("money");
        old.commit("first", "money");
        boolean wasKilled = true;
        for (int steps = 0; wasKilled; steps++) {
            Path each = folder.resolve("killed-after-" + steps);
            String later = "later-" + steps;
            old.backUp(each);
            old.access.create(later);
            old.commit(later, later);
            wasKilled = isKilledAfter(steps, each);

            try (BackupScene target = new BackupScene(3)) {
                boolean isUndone = target.restore(each, new Target.Latest()).contains(later);
                assertThat(target.counter("money")).isEqualTo(1);
                if (isUndone) {
                    assertThat(target.add(later, later).getReason()).isEqualTo(Reason.UNDONE);
                }
            }
        }
    }

    /// A backup of format 1 could be interrupted in this state.
    @Test
    void aCollectionThatOnlyOutcomesKnowKeepsItsNumber() throws IOException {
        BackupResponse stale = old.access.step(BackupRequest.newBuilder().setDescribe(true));
        old.backUp(folder);
        old.access.create("money");
        pay(old, "pay", 4);
        SimulatedAccess dying = old.newAccess();
        dying.afterStep = answer -> answer.hasCatalog() ? stale : answer;
        dying.beforeStep = step -> {
            if (step.getGroup() == 2 && !step.getOneEntry()) {
                throw new SimulatedAccess.Killed();
            }
        };
        assertThatThrownBy(() -> backUpSavingEachPage(dying, folder)).isInstanceOf(SimulatedAccess.Killed.class);

        String undone = restored.restore(folder, new Target.Latest()).getFirst();
        restored.access.create("other");

        assertThat(restored.lookUp(undone).getReason()).isEqualTo(Reason.UNDONE);
        assertThat(restored.lookUp(undone).getParts(0).getCollection()).startsWith("unknown-");
    }

    @ParameterizedTest
    @ValueSource(strings = {"full-000001", "full-000001/.", "full-000001/inner"})
    void aBackupIsNotNestedInAFullOne(String inside) throws IOException {
        old.backUp(folder);

        assertThatThrownBy(() -> old.backUp(folder.resolve(inside)))
                .isInstanceOf(BackupException.class)
                .hasMessageEndingWith("--to " + folder.toRealPath() + "`");
    }

    @Test
    void aHoleInTheCopiedChangesStopsOnlyTheCutsAfterIt() throws IOException {
        old.access.create("money");
        old.commit("first", "money");
        long whole = old.backUp(folder);
        pay(old, "pay", 3);
        SimulatedAccess leaky = old.newAccess();
        leaky.beforeStep = step -> leaky.afterStep =
                step.getGroup() == 3 && !step.getOneEntry() ? SoundBackupTest::withoutSecondChange : page -> page;

        assertThatThrownBy(() -> backUpSavingEachPage(leaky, folder))
                .hasMessageContaining("lacks revisions 2 to 2 of 'money'");
        assertThatThrownBy(() -> restored.restore(folder, new Target.Latest())).hasMessageContaining("lacks revisions");
        assertThat(restored.restore(folder, new Target.AtCut(whole))).hasSize(3);
    }

    /// The first is the anchor, which the backup has.
    private static BackupResponse withoutSecondChange(BackupResponse page) {
        if (page.hasCatalog()) {
            return page;
        }
        Decoder in = new Decoder(page.getRecords().toByteArray());
        var _ = CollectionRecords.readChange(in);
        ByteString anchor = page.getRecords().substring(0, in.position());
        var _ = CollectionRecords.readChange(in);
        return page.toBuilder()
                .setRecords(anchor.concat(page.getRecords().substring(in.position())))
                .build();
    }

    @Test
    void aCutThatLagsBehindTheCopiedKeysIsRefused() throws IOException {
        old.access.create("money");
        SimulatedAccess lagging = old.newAccess();
        AtomicLong early = new AtomicLong();
        lagging.beforeStep = step -> {
            if (step.getGroup() == 3 && step.hasRowsFrom()) {
                early.set(old.access
                        .step(BackupRequest.newBuilder().setTakeCut(true))
                        .getCut());
                old.commit("pay", "money");
            }
        };
        lagging.afterStep = answer -> answer.toBuilder().setCut(early.get()).build();
        backUpSavingEachPage(lagging, folder);

        assertThatThrownBy(() -> restored.restore(folder, new Target.AtCut(early.get())))
                .hasMessageContaining("has the writes of 'pay'");
    }

    @Test
    void aFolderThatCannotBeReadIsNotCalledEmpty() throws IOException {
        Path loop = Files.createSymbolicLink(folder.resolve("loop"), folder.resolve("loop"));

        assertThatThrownBy(new BackupFolder(loop)::chains).isInstanceOf(UncheckedIOException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHistoryThatTheClusterHasLostIsNotContinued(boolean leavesAGap) throws IOException {
        old.access.create("money");
        old.backUp(folder);
        List<Machine.Image> copies = old.copyDisks();
        pay(old, "dropped", 3);
        old.backUp(folder);
        returnTo(copies);

        assertThatThrownBy(() -> old.backUp(folder)).hasMessageContaining("old copies of its disks");
        assertThatThrownBy(() -> old.backUpInFull(folder, leavesAGap)).hasMessageContaining("old copies of its disks");
    }

    @Test
    void norIsItByABackupThatFollowsThroughTheOutage() throws IOException {
        old.access.create("money");
        old.backUp(folder);
        List<Machine.Image> copies = old.copyDisks();
        pay(old, "dropped", 3);
        AtomicInteger cuts = new AtomicInteger();

        assertThatThrownBy(() -> Backup.run(old.access, new BackupFolder(folder), false, SILENT, _ -> {
                    if (cuts.incrementAndGet() == 1) {
                        returnTo(copies);
                    }
                    return cuts.get() == 1;
                }))
                .hasMessageContaining("old copies of its disks");
    }

    @Test
    void norIsAnUnfinishedBackupOfIt() throws IOException {
        old.access.create("money");
        old.retain("feed { seconds: 86400 }");
        old.pass(5);
        List<Machine.Image> copies = old.copyDisks();
        pay(old, "dropped", 6);
        SimulatedAccess dying = old.newAccess();
        dying.beforeStep = step -> {
            if (step.hasTakeCut()) {
                throw new SimulatedAccess.Killed();
            }
        };
        assertThatThrownBy(() -> backUpSavingEachPage(dying, folder)).isInstanceOf(SimulatedAccess.Killed.class);
        returnTo(copies);

        assertThatThrownBy(() -> old.backUp(folder)).hasMessageContaining("old copies of its disks");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaterFullBackupOfAnotherHistoryTakesNoLandingFromTheCut(boolean leavesAGap) throws IOException {
        old.access.create("money");
        old.retain("feed { seconds: 20 }");
        List<Machine.Image> copies = old.copyDisks();
        old.commit("pay", "money");
        long cut = old.backUp(folder);
        returnTo(copies);
        old.call("resolve { id: 'pay' }");
        old.backUpInFull(folder, leavesAGap);

        restored.restore(folder.resolve("full-000001"), new Target.AtCut(cut));

        assertThat(restored.add("pay~2", "money").getReason()).isEqualTo(Reason.OTHER_ATTEMPT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norDoesItTakeADeclineOrListItsOwnNamesAsUndone(boolean leavesAGap) throws IOException {
        old.access.create("money");
        old.retain("feed { seconds: 20 }");
        List<Machine.Image> copies = old.copyDisks();
        old.commit("dropped", "money");
        old.call("decline { name: 'pay' why { note: 'fraud' } }");
        assertThat(old.lookUp("pay").getReason()).isEqualTo(Reason.DECLINED);
        long cut = old.backUp(folder);
        returnTo(copies);
        old.commit("pay", "money");
        // The feed drops the entries by which a backup could tell the histories apart.
        old.pass(120);
        old.backUpInFull(folder, leavesAGap);

        assertThatThrownBy(() -> restored.restore(folder, new Target.AtCut(cut)))
                .hasMessageContaining("old copies of its disks")
                .hasMessageEndingWith("name " + folder.resolve("full-000001"));
        assertThat(restored.restore(folder.resolve("full-000001"), new Target.AtCut(cut)))
                .isEmpty();
        assertThat(restored.lookUp("pay").getReason()).isEqualTo(Reason.DECLINED);
    }

    @Test
    void aCutThatTwoHistoriesHaveIsRefused() throws IOException {
        old.access.create("money");
        List<Machine.Image> copies = old.copyDisks();
        old.backUp(folder);
        old.pass(60);
        old.backUp(folder);
        returnTo(copies);
        long cut = old.backUp(folder.resolve("other"));
        Files.move(folder.resolve("other/full-000001"), folder.resolve("full-000002"));
        old.pass(20);
        old.backUp(folder);

        assertThatThrownBy(() -> restored.restore(folder, new Target.AtCut(cut + 10)))
                .hasMessageContaining("name the folder that you mean");
    }

    @Test
    void aCollectionWithNothingToCopyIsNotAsked() throws IOException {
        old.access.create("idle");
        old.commit("first", "idle");
        old.backUp(folder);
        old.access.beforeStep = step -> assertThat(step.getGroup()).isLessThanOrEqualTo(2);

        old.backUp(folder);
    }

    @Test
    void aFollowerGoesOnWithoutTheDirectoryUntilItMeetsANewCollection() {
        old.access.create("money");
        AtomicInteger cuts = new AtomicInteger();

        assertThatThrownBy(() -> Backup.run(old.access, new BackupFolder(folder), false, SILENT, _ -> {
                    old.access.beforeStep = step -> {
                        if (step.getDescribe()) {
                            throw new SimulatedAccess.Killed();
                        }
                    };
                    if (cuts.incrementAndGet() == 1) {
                        old.commit("meanwhile", "money");
                    } else if (cuts.get() == 4) {
                        old.access.create("later");
                        old.commit("later", "later");
                    }
                    return cuts.get() < 8;
                }))
                .isInstanceOf(SimulatedAccess.Killed.class);

        assertThat(cuts).hasValue(4);
        assertThat(restored.restore(folder, new Target.Latest())).containsExactly("later");
        assertThat(restored.counter("money")).isEqualTo(1);
    }

    /// See "A backup cannot begin while the directory has no majority" among the known issues.
    @Test
    void knownIssueABackupDoesNotBeginWhileOnlyTheDirectoryIsSilent() throws IOException {
        old.backUp(folder);
        old.access.beforeStep = step -> {
            if (step.getDescribe()) {
                throw new SimulatedAccess.Killed();
            }
        };

        Throwable failure = catchThrowableOfType(SimulatedAccess.Killed.class, () -> old.backUp(folder));

        assertThatThrownBy(() -> assertThat(failure).isNull()).isInstanceOf(AssertionError.class);
    }

    private boolean isKilledAfter(int steps, Path to) throws IOException {
        SimulatedAccess dying = old.newAccess();
        // Steps are counted from the cut, since none before it writes.
        AtomicInteger left = new AtomicInteger(Integer.MAX_VALUE);
        dying.beforeStep = step -> {
            if (step.hasTakeCut()) {
                left.set(steps);
            } else if (left.getAndDecrement() <= 0) {
                throw new SimulatedAccess.Killed();
            }
        };
        try {
            backUpSavingEachPage(dying, to);
            return false;
        } catch (SimulatedAccess.Killed _) {
            return true;
        }
    }

    private static void backUpSavingEachPage(SimulatedAccess through, Path to) throws IOException {
        var _ = Backup.run(through, new BackupFolder(to, 1), false, SILENT, _ -> false);
    }

    /// The cluster then works until each of its logs is longer than it was.
    private void returnTo(List<Machine.Image> copies) {
        old.returnTo(copies);
        pay(old, "kept", 30);
    }

    private static void pay(BackupScene scene, String prefix, int count) {
        for (int i = 0; i < count; i++) {
            scene.commit(prefix + i, "money");
        }
    }
}
