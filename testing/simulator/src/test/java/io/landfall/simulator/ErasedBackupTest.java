package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.FinalizeUpgradeRequest;
import io.landfall.api.Outcome;
import io.landfall.api.Retention;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Restore;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Target;
import io.landfall.core.directory.Catalog;
import io.landfall.core.runtime.RowSweep;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.core.wire.Decoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Data is removed from a cluster that is being backed up.
class ErasedBackupTest {
    private static final String SECRET = "secret";

    /// In the second shard, whose feed has no cuts, so that its closing stays the last entry.
    private static final String PARTIAL = IntStream.range(0, 20)
            .mapToObj(i -> "partial-" + i)
            .filter(name -> Catalog.shardOf(Bytes.of(name), 2) == 2)
            .findFirst()
            .orElseThrow();

    private final Path path;
    private final BackupFolder folder;

    /// Every request of a restore.
    private final StringBuilder sent = new StringBuilder();

    ErasedBackupTest(@TempDir Path path) {
        this.path = path;
        folder = new BackupFolder(path);
    }

    @Test
    void aFollowerKeepsEveryKeyAndNoErasedValue() throws IOException {
        try (Scene scene = new Scene("a", "b", "dropped")) {
            scene.commit(part("a", text("17/k", SECRET) + put("old/1", 1, "") + put("kept", 1, "")));
            closePartial(scene, "in-the-rows", "17/p", SECRET);
            Iterator<Runnable> steps = List.<Runnable>of(
                            () -> closePartial(scene, "unrelated", "23/p", "spared"),
                            () -> closePartial(scene, PARTIAL, "17/p", SECRET),
                            () -> scene.call("drop_collection { name: 'dropped' }"),
                            () -> scene.commit(part("a", "delete_ranges { prefix: 'old/' }")),
                            () -> erase(scene),
                            () -> closePartial(scene, "afterwards", "17/p", "spared"),
                            () -> scene.pass(3))
                    .iterator();
            var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> {
                steps.next().run();
                return steps.hasNext();
            });
            backUp(scene);

            assertThat(folder.chains()).hasSize(1);
            try (Scene restored = restore()) {
                assertThat(restored.keys("a")).contains("kept=1").isEqualTo(scene.keys("a"));
                assertThat(restored.call("read { collection: 'dropped' keys: 'k' }")
                                .hasFailure())
                        .isTrue();
                assertThat(List.of("in-the-rows", PARTIAL)).allSatisfy(id -> assertIsErased(restored, id));
                assertThat(List.of("unrelated", "afterwards"))
                        .allMatch(id -> lookUp(restored, id).contains("spared"));
            }
        }
    }

    /// Whatever a restore sends is in the new cluster's logs, even if a later batch deletes it.
    @Test
    void aRestoreSendsNoErasedValue() throws IOException {
        try (Scene scene = new Scene("a", "b")) {
            scene.commit(part("a", text("17/in-the-rows", SECRET) + text("170", "spared")));
            backUp(scene);
            scene.commit(part("a", text("17/in-the-changes", SECRET)) + part("b", text("17/k", "spared")));
            scene.commit(part("a", put("anchor", 1, "")));
            backUp(scene);
            erase(scene);
            scene.commit(part("a", put("17/in-the-rows", 2, "")));
            backUp(scene);

            assertThat(folder.chains()).hasSize(1);
            try (Scene restored = restore()) {
                assertThat(restored.keys("a")).hasSize(3).isEqualTo(scene.keys("a"));
                assertThat(restored.keys("b")).hasSize(1).isEqualTo(scene.keys("b"));
            }
            assertThat(sent.toString()).contains("spared").doesNotContain(SECRET);
        }
    }

    /// The sweep pauses after the earlier partials, and the backup reads the shard then.
    @Test
    void aFullBackupThatReadsAShardBeforeItsSweepRestoresNoErasedAction() throws IOException {
        try (Scene scene = new Scene("a", "b")) {
            openPartialsInTheSecondShard(scene, RowSweep.STEP_ROWS);
            closePartial(scene, PARTIAL, "17/p", SECRET);
            SimulatedAccess access = scene.access();
            access.beforeStep = step -> {
                if (step.getGroup() == 2
                        && step.hasRowsFrom()
                        && step.getRowsFrom().isEmpty()) {
                    eraseUntilLogged(scene);
                }
            };
            StringBuilder copied = new StringBuilder();
            access.afterStep = answer -> {
                copied.append(answer);
                return answer;
            };
            var _ = Backup.run(access, folder, false, SILENT, _ -> false);

            assertThat(copied.toString().contains(SECRET)).isTrue();
            try (Scene restored = restore()) {
                assertIsErased(restored, PARTIAL);
            }
        }
    }

    @Test
    void neitherAnErasureNorARetentionBreaksTheChainAtAClosedPartial() throws IOException {
        try (Scene scene = new Scene("a", "b")) {
            backUp(scene);
            closePartial(scene, PARTIAL, "17/p", SECRET);
            backUp(scene);
            erase(scene);
            backUp(scene);
            closePartial(scene, "aged", "23/p", SECRET);
            backUp(scene);
            scene.access().retain(Scene.parse("partials { seconds: 30 }", Retention.class));
            scene.pass(200);
            assertIsErased(scene, "aged");
            backUp(scene);

            assertThat(folder.chains()).hasSize(1);
            try (Scene restored = restore()) {
                assertIsErased(restored, PARTIAL);
            }
        }
    }

    @Test
    void aChainThatGoesOnAfterAnUpgradeTakesTheNewFormatAndSurvivesAnErasure() throws IOException {
        try (Scene scene = new Scene(cluster -> cluster.formAt(ClusterVersion.FIRST), "a", "b")) {
            backUp(scene);
            closePartial(scene, PARTIAL, "17/p", SECRET);
            backUp(scene);
            assertThat(formatOfTheFirstChain()).isEqualTo(2);

            var _ = scene.cluster.host(0).nodeService().finalizeUpgrade(FinalizeUpgradeRequest.getDefaultInstance());
            scene.pass(30);
            backUp(scene);
            assertThat(formatOfTheFirstChain()).isEqualTo(3);

            erase(scene);
            backUp(scene);
            try (Scene restored = restore()) {
                assertIsErased(restored, PARTIAL);
            }
        }
    }

    private long formatOfTheFirstChain() throws IOException {
        Decoder in = new Decoder(Files.readAllBytes(path.resolve("full-000001/manifest")));
        in.skipArray();
        return in.number();
    }

    private void backUp(Scene scene) throws IOException {
        var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);
    }

    private Scene restore() {
        Scene restored = new Scene();
        SimulatedAccess access = restored.access();
        access.beforeStep = sent::append;
        var _ = Restore.run(access, RestorePlan.choose(folder, new Target.Latest(), SILENT), SILENT, _ -> {});
        restored.pass(5);
        return restored;
    }

    private static void closePartial(Scene scene, String id, String key, String value) {
        scene.makePartial(id, "b", "a", text(key, value));
        scene.call("acknowledge { id: '" + id + "' }");
        assertThat(lookUp(scene, id)).contains(value);
    }

    private static void openPartialsInTheSecondShard(Scene scene, int count) {
        scene.setFaults("stalls { collection: 'a' step: COMMIT }");
        var victims = IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "early-" + i)
                .filter(id -> Catalog.shardOf(Bytes.of(id), 2) == 2)
                .limit(count)
                .map(id -> scene.start("submit { id: '" + id + "' hold {} " + part("b", put(id, 1, ""))
                        + part("a", "checks { key: 'contested' }" + put(id, 1, "")) + " }"))
                .toList();
        scene.pass(2);
        var _ = scene.startSubmit(part("a", put("contested", 1, "")));
        scene.pass(2);
        scene.setFaults("");
        assertThat(victims).allMatch(victim -> victim.get().getOutcome().getOutcome() == Outcome.Kind.PARTIAL);
    }

    /// A cursor names its next step. The second shard is the last group to log the erasure.
    private static void eraseUntilLogged(Scene scene) {
        String cursor = "";
        do {
            cursor = eraseStep(scene, cursor).getErase().getCursor();
        } while (!new String(Base64.getUrlDecoder().decode(cursor), ISO_8859_1).contains("CHECK"));
    }

    private static Answer eraseStep(Scene scene, String cursor) {
        return scene.call("erase { collection: 'a' prefixes: '17/' cursor: '" + cursor + "' }");
    }

    private static void assertIsErased(Scene scene, String id) {
        assertThat(lookUp(scene, id)).contains("PARTIAL").doesNotContain(SECRET);
    }

    private static String lookUp(Scene scene, String id) {
        return scene.call("lookup { id: '" + id + "' }").toString();
    }

    static void erase(Scene scene) {
        String cursor = "";
        for (int tries = 0; tries < 300; tries++) {
            Answer answer = eraseStep(scene, cursor);
            cursor = answer.hasErase() ? answer.getErase().getCursor() : cursor;
            if (answer.hasErase() && cursor.isEmpty()) {
                return;
            }
        }
        throw new AssertionError("the erasure did not end");
    }

    private static String text(String key, String value) {
        return "actions { put { key: '" + key + "' text: '" + value + "' } }";
    }
}
