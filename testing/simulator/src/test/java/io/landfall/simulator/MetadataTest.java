package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.ClusterEvent;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.api.Retention;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.LandedTransaction;
import io.landfall.backup.Restore;
import io.landfall.backup.RestorePlan;
import io.landfall.backup.Target;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.storage.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A transaction's label, context, result and actor. Seeded runs judge them under faults, as the promise `metadata`.
class MetadataTest {
    private static final String SAYS = " label: 'confirm' context: 'order 81' result: 'no. 7' actor: 'user:17' ";
    private static final String IN_BOTH = part("a", put("k", 1, "")) + part("b", put("k", 1, ""));
    private static final List<String> OF_A_COMMIT = List.of("confirm", "", "no. 7", "user:17");
    private static final List<String> OF_A_PARTIAL = List.of("confirm", "order 81", "no. 7", "user:17");

    @Test
    void aFusedCommitKeepsThemForLookupsAndTheStream() {
        try (Scene scene = new Scene(
                SimulatedCluster::giveEveryMachineSeveralLoops,
                Plans.idle(2, List.of("a", "b")).withConvoys(true))) {
            String cursor = "";
            Outcome fused = Outcome.getDefaultInstance();
            for (int tries = 0; tries < 300 && scene.count("fused") == 0; tries++) {
                cursor = scene.call("cut { follow: true }").getCut().getCursor();
                scene.pass(0.3);
                fused = scene.submit(SAYS + IN_BOTH).getOutcome();
            }
            assertThat(scene.count("fused")).isOne();
            scene.pass(3);

            assertThat(said(fused)).isEqualTo(OF_A_COMMIT);
            assertThat(said(lookUp(scene, fused.getId()))).isEqualTo(OF_A_COMMIT);
            assertThat(scene.call("cluster_changes { cursor: '" + cursor + "' }")
                            .getClusterChanges()
                            .getEventsList())
                    .filteredOn(ClusterEvent::hasTransaction)
                    .map(event -> event.getTransaction().getOutcome())
                    .map(MetadataTest::said)
                    .containsExactly(OF_A_COMMIT);
        }
    }

    @Test
    void theyAreContent() {
        try (Scene scene = new Scene("a", "b")) {
            scene.commit(SAYS + IN_BOTH);
            assertThat(said(scene.call("submit { id: 't0' " + SAYS + IN_BOTH + " }")
                            .getOutcome()))
                    .isEqualTo(OF_A_COMMIT);

            for (String other : List.of("", SAYS.replace("81", "82"), SAYS.replace("no. 7", "no. 8"))) {
                Answer refusal = scene.call("submit { id: 't0' " + other + IN_BOTH + " }");
                assertThat(refusal.getFailure().getCode()).isEqualTo(Status.Code.ALREADY_EXISTS.value());
                assertThat(said(refusal.getFailure().getFirst())).isEqualTo(OF_A_COMMIT);
            }
        }
    }

    @Test
    void theyWaitForTheClusterVersionAndLeaveTheIdUnused() {
        try (BackupScene scene = new BackupScene(1, 2, ClusterVersion.METADATA - 1)) {
            List.of("a", "b").forEach(scene.access::create);
            for (String field : List.of("label", "context", "result", "actor")) {
                String transaction = field + ": 'x' " + IN_BOTH;
                assertThat(List.of(
                                "submit { id: 't' " + transaction + " }",
                                "transact { run { name: 't' } call_id: 1 transaction { " + transaction + " } }"))
                        .allSatisfy(
                                call -> assertThat(scene.call(call).getFailure().getMessage())
                                        .contains("needs cluster version 16", "landfall upgrade finalize"));
            }
            scene.finalizeUpgrade();

            assertThat(said(scene.call("submit { id: 't' " + SAYS + IN_BOTH + " }")
                            .getOutcome()))
                    .isEqualTo(OF_A_COMMIT);
        }
    }

    @Test
    void aRestoreKeepsThemAlsoForWhatItUndoes(@TempDir Path path) throws IOException {
        BackupFolder folder = new BackupFolder(path);
        try (Scene scene = new Scene("a", "b");
                Scene restored = new Scene()) {
            scene.commit(SAYS + IN_BOTH);
            scene.makePartial("partial", SAYS, "a", "b", put("missing", 1, ""));
            long cut = Backup.run(scene.access(), folder, false, SILENT, _ -> false)
                    .last()
                    .cut();
            scene.pass(3);
            String later = scene.submit(SAYS + IN_BOTH).getOutcome().getId();
            var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);

            List<LandedTransaction> undone = new ArrayList<>();
            var _ = Restore.run(
                    restored.access(), RestorePlan.choose(folder, new Target.AtCut(cut), SILENT), SILENT, undone::add);
            restored.pass(5);

            assertThat(said(lookUp(restored, "t0"))).isEqualTo(OF_A_COMMIT);
            assertThat(restored.call("partials {}").getPartials().getPartialsList())
                    .map(MetadataTest::said)
                    .containsExactly(OF_A_PARTIAL);
            assertThat(lookUp(restored, later).getReason()).isEqualTo(Reason.UNDONE);
            assertThat(said(lookUp(restored, later))).isEqualTo(OF_A_COMMIT);
            assertThat(undone).map(each -> each.metadata().get("result")).containsExactly("no. 7");
        }
    }

    @Test
    void anErasureTakesTheContextOfEachClosedPartialOfItsCollectionFromRowsFeedsAndRestores(@TempDir Path path)
            throws IOException {
        BackupFolder folder = new BackupFolder(path);
        try (Scene scene = new Scene("a", "b", "c");
                Scene restored = new Scene()) {
            var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);
            scene.commit("context: 'secret' " + IN_BOTH);
            scene.makePartial("missed", "context: 'secret' ", "b", "a", put("17/k", 1, ""));
            scene.makePartial("elsewhere", SAYS, "b", "c", put("17/k", 1, ""));
            scene.makePartial("wrote", "context: 'secret' ", "a", "b", put("k", 1, ""));
            List.of("missed", "elsewhere", "wrote").forEach(id -> scene.call("acknowledge { id: '" + id + "' }"));
            scene.commit(part("a", put("anchor", 1, "")));
            var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);
            assertThat(everyRow(scene)).contains("secret");

            String cursor = "";
            do {
                Answer step = scene.call(
                        "erase { collection: 'a' prefixes: '17/' prefixes: 'landed' cursor: '" + cursor + "' }");
                assertThat(step.hasErase()).as("%s", step).isTrue();
                cursor = step.getErase().getCursor();
            } while (!cursor.isEmpty());
            scene.pass(3);
            var _ = Backup.run(scene.access(), folder, false, SILENT, _ -> false);
            var _ = Restore.run(
                    restored.access(), RestorePlan.choose(folder, new Target.Latest(), SILENT), SILENT, _ -> {});
            restored.pass(5);

            assertThat(folder.chains()).hasSize(1);
            for (Scene each : List.of(scene, restored)) {
                assertThat(everyRow(each).contains("secret")).isFalse();
                assertThat(said(lookUp(each, "elsewhere"))).isEqualTo(OF_A_PARTIAL);
            }
        }
    }

    @Test
    void aRetentionTakesAClosedPartialsContextWithItsActionsAndAnOpenOneKeepsIt() {
        try (Scene scene = new Scene("a", "b")) {
            scene.makePartial("closed", SAYS, "a", "b", put("one", 1, ""));
            scene.makePartial("open", SAYS, "a", "b", put("two", 1, ""));
            scene.call("acknowledge { id: 'closed' }");
            scene.access().retain(Scene.parse("partials { seconds: 30 }", Retention.class));
            scene.pass(200);

            assertThat(said(lookUp(scene, "closed"))).isEqualTo(OF_A_COMMIT);
            assertThat(said(lookUp(scene, "open"))).isEqualTo(OF_A_PARTIAL);
        }
    }

    private static String everyRow(Scene scene) {
        StringBuilder all = new StringBuilder();
        for (Host host : scene.cluster.running()) {
            for (int shard = 1; shard <= 2; shard++) {
                host.machine.process().store().readNow(shard, rows -> {
                    for (Store.Table table : Store.Table.values()) {
                        rows.scan(
                                table,
                                new byte[0],
                                (_, row) -> !all.append(new String(row, ISO_8859_1))
                                        .append(' ')
                                        .isEmpty());
                    }
                    return true;
                });
            }
        }
        return all.toString();
    }

    private static Outcome lookUp(Scene scene, String id) {
        return scene.call("lookup { id: '" + id + "' }").getOutcome();
    }

    private static List<String> said(Outcome outcome) {
        return List.of(outcome.getLabel(), outcome.getContext(), outcome.getResult(), outcome.getActor());
    }
}
