package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.backup.Target;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Loses a name's attempts in a seeded order, and compares the advice with a model that forgets none of them.
class FinalLossTest {
    @AutoClose
    private final BackupScene scene = new BackupScene(1);

    private final Random random = new Random(1);

    @Test
    void aNameIsRetriedOrGivenUpOnlyWhileNoLossIsFinal() {
        scene.access.create("invoices");
        for (int i = 0; i < 30; i++) {
            Model name = new Model("n" + i);
            name.loseAttempts(scene, 1 + 2 * i);
            name.giveUp(scene);
        }
    }

    @Test
    void anUndoneAttemptStaysFinal(@TempDir Path folder) throws IOException {
        scene.access.create("invoices");
        long cut = scene.backUp(folder);
        List<Model> names =
                IntStream.range(0, 8).mapToObj(i -> new Model("n" + i)).toList();
        for (Model name : names) {
            int attempt = 1 + random.nextInt(3);
            scene.commit(name.id(attempt), "invoices");
            name.losses.put(attempt, Reason.UNDONE);
        }
        scene.backUp(folder);
        try (BackupScene restored = new BackupScene(2)) {
            restored.restore(folder, new Target.AtCut(cut));
            for (Model name : names) {
                name.loseAttempts(restored, 40);
                name.giveUp(restored);
                restored.commit(restored.lookUp(name.finalLoss()).getFate().getNextId(), "invoices");
            }
        }
    }

    @Test
    void aRepairGoesByItsOwnLossAlone() {
        scene.strand("booking");
        Model repair = new Model("booking~repair");
        repair.lose(scene, 1, Reason.OUT_OF_BOUNDS);
        repair.lose(scene, 2, Reason.RESOLVED);
        repair.loseAttempts(scene, 60);
    }

    @Test
    void aNameWithAFinalLossCanStillBeDeclinedOnPurpose() {
        scene.access.create("invoices");
        new Model("n").lose(scene, 1, Reason.OUT_OF_BOUNDS);

        assertThat(scene.call("decline { name: 'n' }").getOutcome().getReason()).isEqualTo(Reason.DECLINED);
    }

    @Test
    void aSoldOutNameLandsAsItsNextIdButNotAsAnEarlierUnusedOne() {
        scene.access.create("invoices");
        new Model("n").lose(scene, 3, Reason.OUT_OF_BOUNDS);

        assertShutOut(scene, "n", "n~3");
        assertShutOut(scene, "n~2", "n~3");
        scene.commit("n~4", "invoices");
    }

    @Test
    void norDoesAnUndoneOne(@TempDir Path folder) throws IOException {
        scene.access.create("invoices");
        long cut = scene.backUp(folder);
        scene.commit("n~2", "invoices");
        scene.backUp(folder);
        try (BackupScene restored = new BackupScene(2)) {
            restored.restore(folder, new Target.AtCut(cut));

            assertShutOut(restored, "n", "n~2");
        }
    }

    private static void assertShutOut(BackupScene at, String id, String finalLoss) {
        Outcome loss = at.add(id, "invoices");

        assertThat(loss.getReason()).isEqualTo(Reason.OTHER_ATTEMPT);
        assertThat(loss.getOtherAttempt()).isEqualTo(finalLoss);
        assertThat(loss.getFate().getFinalLoss()).isEqualTo(finalLoss);
        assertThat(loss.getRetryable()).isFalse();
    }

    private final class Model {
        private final String name;
        private final TreeMap<Integer, Reason> losses = new TreeMap<>();

        Model(String name) {
            this.name = name;
        }

        /// Most are resolved unseen, so that they crowd the others out of the fate's list.
        void loseAttempts(BackupScene at, int count) {
            for (int i = 0; i < count; i++) {
                Reason reason = switch (random.nextInt(4 + i)) {
                    case 0 -> Reason.OUT_OF_BOUNDS;
                    case 1 -> Reason.STALE;
                    default -> Reason.RESOLVED;
                };
                int attempt = 1 + random.nextInt(reason == Reason.RESOLVED ? 60 : 8);
                lose(at, attempt, losses.getOrDefault(attempt, reason));
            }
        }

        void lose(BackupScene at, int attempt, Reason reason) {
            String part = Scene.part(
                    "invoices",
                    reason == Reason.STALE
                            ? "checks { key: 'k' revision: 7 }"
                            : "actions { add { key: 'k' delta: -1 min: 0 } }");
            at.call(
                    reason == Reason.RESOLVED
                            ? "resolve { id: '%s' }".formatted(id(attempt))
                            : "submit { id: '%s' %s }".formatted(id(attempt), part));
            boolean isShutOut = reason != Reason.RESOLVED
                    && losses.tailMap(attempt, false).keySet().stream()
                            .map(this::id)
                            .anyMatch(finalLoss()::equals);
            losses.putIfAbsent(attempt, isShutOut ? Reason.OTHER_ATTEMPT : reason);
            losses.forEach((number, own) -> {
                Outcome loss = at.lookUp(id(number));
                assertThat(loss.getReason()).isEqualTo(own);
                assertThat(loss.getRetryable())
                        .as("%s of %s", id(number), losses)
                        .isEqualTo(
                                name.endsWith("~repair")
                                        ? own != Reason.OUT_OF_BOUNDS
                                        : finalLoss().isEmpty());
                assertThat(loss.getMessage().contains("retry as"))
                        .as(loss.getMessage())
                        .isEqualTo(loss.getRetryable());
                if (loss.getRetryable()) {
                    assertThat(loss.getMessage()).contains(loss.getFate().getNextId());
                }
                assertThat(loss.getFate().getFinalLoss()).isEqualTo(finalLoss());
            });
        }

        void giveUp(BackupScene at) {
            Answer answer = at.call("decline { name: '%s' unless_final: true }".formatted(name));

            assertThat(answer.getFailure().getFate().getFinalLoss()).isEqualTo(finalLoss());
            assertThat(at.lookUp(id(99)).getReason() == Reason.DECLINED)
                    .isEqualTo(finalLoss().isEmpty());
        }

        String finalLoss() {
            String found = "";
            for (var loss : losses.entrySet()) {
                if (loss.getValue() == Reason.UNDONE) {
                    return id(loss.getKey());
                } else if (loss.getValue() != Reason.RESOLVED) {
                    found = loss.getValue() == Reason.OUT_OF_BOUNDS ? id(loss.getKey()) : "";
                }
            }
            return name.endsWith("~repair") ? "" : found;
        }

        String id(int attempt) {
            return attempt == 1 ? name : name + "~" + attempt;
        }
    }
}
