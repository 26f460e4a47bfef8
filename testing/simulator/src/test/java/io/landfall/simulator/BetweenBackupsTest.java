package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Entry;
import io.landfall.api.Outcome;
import io.landfall.backup.BackedUpLandings;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Reporter;
import io.landfall.backup.Restore;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Rotation;
import io.landfall.backup.Target;
import io.landfall.core.wire.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What happens between two runs of a backup costs it no point, and a restore names what an erasure has cost a cut.
class BetweenBackupsTest {
    private static final String SECRET = "actions { put { key: '17/address' text: 'secret' } }";

    @AutoClose
    private BackupScene old = withCollections(ClusterVersion.HIGHEST);

    @AutoClose
    private final BackupScene restored = new BackupScene(2);

    @TempDir
    @SuppressWarnings("NullAway.Init")
    Path folder;

    private static BackupScene withCollections(int clusterVersion) {
        BackupScene scene = new BackupScene(1, 2, clusterVersion);
        List.of("a", "b").forEach(scene.access::create);
        return scene;
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.ERASED_MARKS - 1, ClusterVersion.HIGHEST})
    void aRestoreNamesTheErasedKeysThatItLacksAndGivesTheirStockBackOnce(int clusterVersion) throws IOException {
        old.close();
        old = withCollections(clusterVersion);
        commit("stock", part("b", put("n", 10, "")) + part("a", put("17/deleted", 1, "")));
        commit("anchor", part("a", put("18/kept", 1, "")));
        old.backUp(folder);
        commit("reserve", reserve("17/open", 2) + part("b", "actions { add { key: 'n' delta: -2 } }"));
        commit("confirmed", reserve("17/confirmed", 3) + part("b", "actions { add { key: 'n' delta: -3 } }"));
        commit("confirm", part("a", put("17/confirmed", 1, "cancel_expiry: true")));
        commit("leave", part("a", "actions { delete { key: '17/deleted' } }"));
        markTheCut();
        old.erase("a", "17/");
        old.backUp(folder);

        List<String> said = restoreTheMarkedCut();

        assertThat(said)
                .filteredOn(line -> line.contains("lacks the key"))
                .hasSize(clusterVersion < ClusterVersion.ERASED_MARKS ? 3 : 2)
                .anyMatch(line -> line.matches(".*'17/open', which 'reserve' wrote.*gives back.*"))
                .anyMatch(line -> line.contains("'17/confirmed', which 'confirm'") && !line.contains("gives back"));
        restored.pass(10);
        assertThat(restored.counter("b")).isEqualTo(7);
        assertThat(restored.call("scan { collection: 'a' }").getScan().getEntriesList())
                .map(Entry::getKey)
                .containsExactly("18/kept", "n");
        restored.pass(700);
        assertThat(restored.counter("b")).isEqualTo(7);
    }

    @Test
    void aCutThatWasCopiedBeforeTheErasureLacksNothing() throws IOException {
        old.backUp(folder);
        commit("sign-up", part("a", SECRET));
        markTheCut();
        old.backUp(folder);
        old.erase("a", "17/");
        old.backUp(folder);

        assertThat(restoreTheMarkedCut()).noneMatch(line -> line.contains("erased"));
        assertThat(restored.call("scan { collection: 'a' }").toString()).contains("secret");
    }

    @Test
    void readersOfTheChangesSeeAnErasedWriteAsAPlainDelete() {
        commit("count", part("a", "actions { add { key: '17/n' delta: 5 } }"));
        old.erase("a", "17/");

        assertThat(old.call("changes { collection: 'a' detail: true }")
                        .getChanges()
                        .getChanges(0)
                        .toString())
                .contains("17/n")
                .doesNotContain("delta");
    }

    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.ERASED_MARKS - 1, ClusterVersion.HIGHEST})
    void noWorkerGetsAReopenedPartialWhoseContextWasErased(int clusterVersion) throws IOException {
        try (Scene scene = new Scene(cluster -> cluster.formAt(clusterVersion), "a", "b")) {
            Runnable backUp = () -> backUp(scene.access(), false, Rotation.NONE);
            backUp.run();
            scene.makePartial("copied", "label: 'book' context: 'owed/dan' ", "b", "a", put("k", 1, ""));
            backUp.run();
            scene.makePartial("robbed", "label: 'book' context: 'owed/carol' ", "b", "a", put("k", 1, ""));
            scene.pass(3);
            scene.call("submit { id: 'marker' " + part("b", put("k", 1, "")) + " }");
            List.of("copied", "robbed").forEach(id -> scene.call("acknowledge { id: '" + id + "' }"));
            ErasedBackupTest.erase(scene);
            backUp.run();
        }

        assertThat(restoreTheMarkedCut())
                .filteredOn(line -> line.contains("partial"))
                .singleElement()
                .asString()
                .contains("'robbed'");
        Outcome robbed = restored.lookUp("robbed");
        assertThat(List.of(robbed.hasClosure(), robbed.getLabel(), robbed.getContext()))
                .containsExactly(false, "erased:book", "");
        Outcome copied = restored.lookUp("copied");
        assertThat(List.of(copied.hasClosure(), copied.getLabel(), copied.getContext()))
                .containsExactly(false, "book", "owed/dan");
    }

    @ParameterizedTest
    @ValueSource(strings = {"an erasure of the last write", "a full backup", "a short retention"})
    void noPointIsLostTo(String cause) throws IOException {
        if (cause.endsWith("retention")) {
            old.retain("changes { seconds: 1800 }");
        }
        commit("sign-up", part("a", SECRET));
        old.backUp(folder);
        long retained = old.access.describe().getChangesMillis();
        old.commit("good", "b");
        markTheCut();
        if (cause.contains("erasure")) {
            old.erase("a", "17/");
        }
        backUp(old.access, cause.contains("full"), Rotation.NONE);

        restoreTheMarkedCut();

        assertThat(restored.counter("b")).isEqualTo(1);
        assertThat(retained).isEqualTo(cause.endsWith("retention") ? 1_800_000 : 0);
    }

    @Test
    void knownIssueErasingALastWriteThatWasCopiedBeforeTheUpgradeBeginsANewFullBackup() throws IOException {
        old.close();
        old = withCollections(ClusterVersion.ERASED_MARKS - 1);
        commit("sign-up", part("a", SECRET));
        old.backUp(folder);
        old.finalizeUpgrade();
        old.backUp(folder);
        old.erase("a", "17/");
        old.backUp(folder);
        int chains = new BackupFolder(folder).chains().size();

        assertThatThrownBy(() -> assertThat(chains).isOne()).isInstanceOf(AssertionError.class);
    }

    @Test
    void anErasureDuringTheFirstCopyDoesNotEndIt() throws IOException {
        commit("sign-up", part("a", SECRET));
        AtomicBoolean erases = new AtomicBoolean(true);
        old.access.beforeStep = step -> {
            if (step.hasTakeCut() && erases.getAndSet(false)) {
                old.erase("a", "17/");
            }
        };

        old.backUp(folder);

        assertThat(erases).isFalse();
        assertThat(new BackupFolder(folder).chains()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnfinishedFullBackupIsResumedUnlessItMayHaveErasedValues(boolean erases) throws IOException {
        commit("sign-up", part("a", SECRET));
        old.commit("anchor", "a");
        SimulatedAccess killed = old.newAccess();
        killed.beforeStep = step -> {
            if (step.hasTakeCut()) {
                throw new IllegalStateException("killed");
            }
        };
        assertThatThrownBy(() -> Backup.run(killed, new BackupFolder(folder, 1), true, SILENT, _ -> false))
                .hasMessageContaining("killed");
        assertThat(allFiles()).contains("secret");
        if (erases) {
            old.erase("a", "17/");
        }

        backUp(old.access, true, new Rotation(null, Duration.ofMillis(1), () -> Instant.parse("3000-01-01T00:00:00Z")));

        assertThat(allFiles().contains("secret")).isEqualTo(!erases);
        assertThat(new BackupFolder(folder).chains())
                .map(chain -> chain.get().name())
                .containsExactly(erases ? "full-000002" : "full-000001");
    }

    @Test
    void aFullBackupThatIsMissingBetweenTwoOthersIsNotPassedOver(@TempDir Path elsewhere) throws IOException {
        old.backUp(folder);
        old.backUpInFull(folder, true);
        markTheCut();
        long last = old.backUpInFull(folder, true);
        Files.move(folder.resolve("full-000002"), elsewhere.resolve("full-000002"));
        BackupFolder holed = new BackupFolder(folder);

        assertThatThrownBy(this::restoreTheMarkedCut).hasMessageContaining("lacks full-000002");
        assertThat(RestorePlan.choose(holed, new Target.Latest(), SILENT)
                        .point()
                        .cut())
                .isEqualTo(last);

        Files.move(folder.resolve("full-000001"), elsewhere.resolve("full-000001"));
        holed.requirePredecessorOf(holed.chains().getLast().get());
    }

    @Test
    void whatLandsDuringARotationIsListedOnce() throws IOException {
        BackupFolder rotated = new BackupFolder(folder);
        List<String> landed = new ArrayList<>();
        var _ = Backup.run(
                old.access, rotated, false, SimulatedBucket.rotation(Duration.ofSeconds(2), null), SILENT, _ -> {
                    landed.add("booking-" + landed.size());
                    old.commit(landed.getLast(), "a");
                    return landed.size() < 20;
                });
        old.backUp(folder);

        List<String> listed = new ArrayList<>();
        BackedUpLandings landings = new BackedUpLandings(each -> listed.add(each.id()));
        assertThat(rotated.chains()).hasSizeGreaterThan(1).allSatisfy(chain -> landings.read(chain.get()));
        assertThat(listed).containsExactlyInAnyOrderElementsOf(landed);
    }

    @Test
    void aCollectionThatIsBroughtBackHasItsOwnRetention() throws IOException {
        old.retain("collections { name: 'b' changes { seconds: 7200 } }");
        old.backUp(folder);
        markTheCut();
        old.call("drop_collection { name: 'b' }");
        old.backUp(folder);

        restoreTheMarkedCut();

        assertThat(restored.access.describe().getCollections(1).getChangesMillis())
                .isEqualTo(7_200_000);
    }

    private String allFiles() throws IOException {
        StringBuilder all = new StringBuilder();
        try (Stream<Path> files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                all.append(Files.readString(file, ISO_8859_1));
            }
        }
        return all.toString();
    }

    private void backUp(SimulatedAccess access, boolean full, Rotation rotation) {
        try {
            var _ = Backup.run(access, new BackupFolder(folder), full, rotation, SILENT, _ -> false);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    private static String reserve(String key, int units) {
        return part(
                "a",
                put(key, units, "ttl { seconds: 600 } on_expiry { collection: 'b' key: 'n' delta: " + units + " }"));
    }

    private void commit(String id, String parts) {
        assertThat(old.call("submit { id: '" + id + "' " + parts + " }")
                        .getOutcome()
                        .getOutcome())
                .as(id)
                .isEqualTo(Outcome.Kind.COMMITTED);
    }

    private void markTheCut() {
        old.commit("in-the-cut", "a");
        old.pass(3);
        old.commit("marker", "a");
    }

    /// Returns what the restore has told the operator.
    private List<String> restoreTheMarkedCut() {
        List<String> said = new ArrayList<>();
        Reporter reporter = new Reporter() {
            @Override
            public void say(String sentence) {
                said.add(sentence);
            }

            @Override
            public void begin(String stage, long bytes) {}

            @Override
            public void advance(long bytes) {}
        };
        RestorePlan plan = RestorePlan.choose(new BackupFolder(folder), new Target.Before("marker"), SILENT);
        var _ = Restore.run(restored.access, plan, reporter, _ -> {});
        return said;
    }
}
