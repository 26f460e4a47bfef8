package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.MILLI;
import static io.landfall.core.fuzz.Scene.require;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.Retention;
import io.landfall.core.runtime.Metric;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Runs the real coordinators and collections under a faulty network and log, and judges them by the committed logs.
///
/// It has no Raft and no node, so a seed takes milliseconds, and it draws what the simulator seldom does: several keys
/// and reads in a part, every kind of turn, numbers at the ends of 64 bits, changes of type, and timeouts of 1 ms.
///
/// `-Dfuzz.from` and `-Dfuzz.seeds` choose other seeds. A single seed prints all that happens.
class ProtocolFuzzTest {
    private static final long USUAL_SEEDS = Scene.FIRST_SEED_WITH_ATOMIC + 300;
    private static final long FROM = Long.getLong("fuzz.from", 0);
    private static final long SEEDS = Long.getLong("fuzz.seeds", USUAL_SEEDS);

    private static final int MOST_SECONDS_TO_END = 120;
    private static final int IDLE_SECONDS = 4;

    private static final List<Metric> RARE_PATHS = List.of(
            Metric.PARTIAL,
            Metric.REPAIRED,
            Metric.DECLINED,
            Metric.EXPIRED,
            Metric.OVERLOADED,
            Metric.RESTAGED,
            Metric.STAGED_BEHIND,
            Metric.COMMIT_WAITED,
            Metric.COMMITTED_AFTER_REVOCATION,
            Metric.DROPPED_AS_OVERTAKEN,
            Metric.CONTESTED,
            Metric.YIELDED,
            Metric.CONTEST_WITHDRAWN,
            Metric.FROZEN,
            Metric.CANCELLED_BY_SUCCESSOR,
            Metric.ORPHAN_LOST,
            Metric.READ_STAGED,
            Metric.COMMITTED_EARLY,
            Metric.READ_AWAITED_ATOMIC,
            Metric.REFUSAL_AWAITED_ATOMIC,
            Metric.WOUNDED);

    @Test
    void theProtocolKeepsItsPromisesWhateverIsAskedLostOrLate() {
        Map<Metric, Long> metrics = new EnumMap<>(Metric.class);
        for (long seed = FROM; seed < FROM + SEEDS; seed++) {
            try {
                play(new Scene(seed, metrics, SEEDS == 1));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(
                        "Seed %d failed: %s%nReplay it with ./landfall test -Dquick -pl server/core -Dtest=ProtocolFuzzTest -Dfuzz.seeds=1 -Dfuzz.from=%1$d"
                                .formatted(seed, e),
                        e);
            }
        }
        if (SEEDS >= USUAL_SEEDS) {
            assertThat(metrics.keySet()).containsAll(RARE_PATHS);
        }
    }

    private static void play(Scene scene) {
        scene.note(scene.mix::toString);
        Mix.Shape shape = scene.mix.shape();
        IntStream.concat(
                        IntStream.rangeClosed(1, shape.shards()),
                        IntStream.range(Scene.FIRST_COLLECTION, Scene.FIRST_COLLECTION + shape.collections()))
                .forEach(id -> scene.groups.put(id, new Group(scene, id)));
        scene.groups.values().forEach(Group::elect);
        scene.runFor(1600 * MILLI);

        long lengthNanos = scene.dice.pick(500, 3000, 3000, 15_000, 40_000) * MILLI;
        Clients clients = new Clients(scene);
        clients.start(lengthNanos / scene.dice.pick(10, 40, 100));
        startFaults(scene);
        startAgeing(scene);
        scene.runFor(lengthNanos);
        clients.haveStopped = true;
        scene.runFor(scene.dice.below(4000 * MILLI));
        scene.faultsHaveEnded = true;
        awaitTheEndOfAllWork(scene);

        clients.lookUpEveryAttempt();
        while (!scene.gateway.isIdle()) {
            scene.runFor(1000 * MILLI);
        }
        scene.groups.values().forEach(group -> group.members.forEach(Member::catchUp));
        scene.runFor(4000 * MILLI);
        new FinalState(scene, clients).judge();
    }

    private static void startFaults(Scene scene) {
        double perSecond = scene.mix.faults().perSecond();
        Dice dice = scene.dice;
        if (perSecond > 0) {
            scene.repeat(
                    () -> dice.below((long) (2000 * MILLI / perSecond)),
                    () -> !scene.faultsHaveEnded,
                    () -> dice.any(List.copyOf(scene.groups.values()))
                            .suffer(dice.below(dice.pick(100, 2500, 2500, 14_000) * MILLI)));
        }
    }

    private static void startAgeing(Scene scene) {
        var retention = new Retention(scene.dice.pick(500, 3000), scene.dice.pick(500, 3000), Scene.FIRST_WALL_MILLIS);
        if (scene.mix.limits().retention()) {
            scene.repeat(
                    () -> 200 * MILLI,
                    () -> true,
                    () -> scene.groups.values().stream()
                            .flatMap(group -> group.members.stream())
                            .map(member -> member.leadership)
                            .filter(Objects::nonNull)
                            .forEach(leadership -> leadership.running.age(retention, scene.wallMillis())));
        }
    }

    private static void awaitTheEndOfAllWork(Scene scene) {
        for (int seconds = 0, idleSeconds = 0; idleSeconds < IDLE_SECONDS; seconds++) {
            require(seconds < MOST_SECONDS_TO_END, "work stays open", scene.groups.values());
            scene.runFor(1000 * MILLI);
            boolean isIdle =
                    scene.gateway.isIdle() && scene.groups.values().stream().allMatch(Group::isIdle);
            idleSeconds = isIdle ? idleSeconds + 1 : 0;
        }
    }
}
