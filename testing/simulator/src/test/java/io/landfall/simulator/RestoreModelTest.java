package io.landfall.simulator;

import static io.landfall.simulator.BackupSimulationTest.SILENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.landfall.api.BackupCollection;
import io.landfall.api.BackupRequest;
import io.landfall.backup.Backup;
import io.landfall.backup.BackupException;
import io.landfall.backup.BackupFolder;
import io.landfall.backup.Rotation;
import io.landfall.backup.Target;
import io.landfall.core.wire.ClusterVersion;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Draws features together: [RandomCalls] run between and during backups, of which some are full and some are killed.
/// Any cut is then restored, through kills, and the same happens to the restored cluster. A [RestoreModel] judges each.
class RestoreModelTest {
    private static final long FIRST_SEED = Long.getLong("backup.firstSeed", 0);
    private static final int SEEDS = Integer.getInteger("backup.seeds", 24);
    private static final int RESTORES = 2;
    private static final int MOVES = 50;

    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

    /// Whether backups go to a bucket that misbehaves, and follow for long enough to begin and delete full ones.
    private boolean rotatesInABucket;

    @Test
    void soDoesOneFromABucket(@TempDir Path scratch) {
        rotatesInABucket = true;
        everyRestoredClusterAgreesWithTheModel(scratch);

        assertThat(counts).containsKeys("rotated", "pruned");
    }

    @Test
    void everyRestoredClusterAgreesWithTheModel(@TempDir Path folders) {
        Map<Long, String> failures = new ConcurrentSkipListMap<>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            try {
                play(seed, folders.resolve("seed" + seed));
            } catch (IOException | RuntimeException | AssertionError e) {
                failures.put(seed, Throwables.getStackTraceAsString(e));
            }
        });

        System.out.println(counts);
        assertThat(failures).isEmpty();
        assertThat(counts)
                .containsKeys(
                        "backup_killed",
                        "restore_killed",
                        "undone",
                        "undone_repair",
                        "undone_lapse",
                        "undone_drop",
                        "restored_a_drop");
    }

    private void play(long seed, Path folders) throws IOException {
        RestoreModel model = new RestoreModel();
        BackupScene scene = new BackupScene(seed, 2, seed % 2 == 0 ? ClusterVersion.FIRST : ClusterVersion.HIGHEST);
        for (int restore = 0; restore < RESTORES; restore++) {
            try (BackupScene old = scene) {
                Lifetime lifetime = new Lifetime(old, model, folders.resolve("cluster" + restore));
                lifetime.live();
                scene = new BackupScene(old.world.random().nextLong());
                lifetime.restoreInto(scene);
            }
        }
        try (BackupScene last = scene) {
            RandomCalls calls = new RandomCalls(last, model);
            for (int move = 0; move < MOVES / 2; move++) {
                calls.makeOne();
            }
            check(last, model);
        }
    }

    private static void check(BackupScene scene, RestoreModel model) {
        scene.pass(RandomCalls.LONGEST_SHORT_HOLD_SECONDS + 10);
        model.check(scene);
    }

    private static Consumer<BackupRequest.Builder> killAfter(int steps) {
        AtomicInteger left = new AtomicInteger(steps);
        return _ -> {
            if (left.getAndDecrement() <= 0) {
                throw new SimulatedAccess.Killed();
            }
        };
    }

    private void count(String name) {
        counts.merge(name, 1L, Long::sum);
    }

    /// @param time the model's
    private record Point(long cut, int time) {}

    /// One cluster, and its folder of backups.
    private final class Lifetime {
        private final BackupScene scene;
        private final RestoreModel model;
        private final BackupFolder folder;
        private final RandomCalls calls;
        private final List<Point> points = new ArrayList<>();

        Lifetime(BackupScene scene, RestoreModel model, Path path) throws IOException {
            this.scene = scene;
            this.model = model;
            folder = rotatesInABucket
                    ? new SimulatedBucket(Files.createDirectories(path))
                            .misbehaveIn(scene.world)
                            .folder()
                    : new BackupFolder(path, 1);
            calls = new RandomCalls(scene, model);
        }

        void live() throws IOException {
            for (int move = 0; move < MOVES || points.isEmpty(); move++) {
                calls.makeOne();
                if (scene.world.chance(0.15)) {
                    if (rotatesInABucket && scene.world.chance(0.6)) {
                        follow();
                    } else {
                        backUp();
                    }
                }
            }
        }

        /// Calls are made between cuts and while rows are read, and each is followed by the next cut that is saved.
        private void follow() throws IOException {
            SimulatedAccess access = scene.newAccess();
            AtomicInteger timeOfTheCut = new AtomicInteger();
            AtomicInteger cutsLeft = new AtomicInteger(scene.world.random().nextInt(6));
            Set<String> chains = new HashSet<>();
            Runnable call = () -> {
                calls.makeOne();
                scene.pass(3);
            };
            access.beforeStep = killAfter(scene.world.random().nextInt(400)).andThen(step -> {
                if (step.hasBackedUp()) {
                    timeOfTheCut.set(model.now());
                } else if (step.hasRowsFrom() && scene.world.chance(0.15)) {
                    call.run();
                }
            });
            Rotation rotation = SimulatedBucket.rotation(Duration.ofSeconds(2), Duration.ofSeconds(45));
            try {
                var _ = Backup.run(access, folder, false, rotation, SILENT, chain -> {
                    points.add(new Point(chain.last().cut(), timeOfTheCut.get()));
                    if (chains.add(chain.name()) && chains.size() > 1) {
                        count("rotated");
                    }
                    call.run();
                    return cutsLeft.getAndDecrement() > 0;
                });
            } catch (SimulatedAccess.Killed | BackupException.FellBehind _) {
                count("backup_killed");
            }
            if (!points.isEmpty()) {
                long oldest = BackupScene.oldestCutIn(folder);
                if (points.removeIf(point -> point.cut < oldest)) {
                    count("pruned");
                }
            }
        }

        private void backUp() throws IOException {
            SimulatedAccess access = scene.newAccess();
            AtomicBoolean isCut = new AtomicBoolean();
            int steps = scene.world.chance(0.5) ? scene.world.random().nextInt(40) : Integer.MAX_VALUE;
            // Calls end with the cut, so that the model knows what is in it.
            access.beforeStep = killAfter(steps).andThen(step -> {
                isCut.compareAndSet(false, step.hasTakeCut());
                if (!isCut.get() && scene.world.chance(0.15)) {
                    calls.makeOne();
                }
            });
            try {
                long cut = Backup.run(access, folder, scene.world.chance(0.4), SILENT, _ -> false)
                        .last()
                        .cut();
                points.add(new Point(cut, model.now()));
            } catch (SimulatedAccess.Killed | BackupException.FellBehind _) {
                count("backup_killed");
            }
        }

        void restoreInto(BackupScene next) {
            Point point = next.world.pick(points);
            List<String> undone = restoreThroughKills(next, point);
            undone.forEach(id -> count(
                    id.contains("~repair") ? "undone_repair" : id.startsWith("expiry-") ? "undone_lapse" : "undone"));
            undone.stream().filter(id -> id.startsWith("drop-")).forEach(_ -> count("undone_drop"));
            if (next.access.describe().getCollectionsList().stream().anyMatch(BackupCollection::hasDroppedAt)) {
                count("restored_a_drop");
            }
            model.restore(point.time, points.getLast().time, next, undone);
            check(next, model);
        }

        private List<String> restoreThroughKills(BackupScene next, Point point) {
            for (int most = 40; ; most *= 2) {
                SimulatedAccess access = next.newAccess();
                access.beforeStep = killAfter(next.world.random().nextInt(most));
                try {
                    return BackupScene.restore(access, folder, new Target.AtCut(point.cut));
                } catch (SimulatedAccess.Killed _) {
                    count("restore_killed");
                    Host victim = next.world.pick(next.cluster.running());
                    victim.machine.losePower();
                    victim.start();
                    next.pass(5);
                }
            }
        }
    }
}
