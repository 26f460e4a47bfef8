package io.landfall.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.landfall.replication.loop.Loop;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/// Both loops keep what [Loop] promises, and the simulated one takes every freedom that the real one is seen to
/// take.
@Timeout(120)
@SuppressWarnings("NullAway.Init")
class LoopContractTest {
    @TempDir
    Path folder;

    @Test
    void theSimulatedLoopRunsTasksInEveryOrderThatTheRealOneDoes() {
        Rig.assertSimulationAllowsAllThatReallyHappens(folder, rig -> {
            List<String> ran = new CopyOnWriteArrayList<>();
            Loop loop = rig.loop();
            loop.execute(() -> {
                rig.dawdle();
                loop.schedule(0, () -> ran.add("timer"));
                loop.afterTurn(() -> ran.add("after the turn"));
                loop.execute(() -> ran.add("own"));
            });
            rig.dawdle();
            loop.execute(() -> ran.add("from another thread"));
            rig.await(() -> ran.size() == 4);
            return ran;
        });
    }

    @Nested
    @ParameterizedClass
    @EnumSource(Rig.Kind.class)
    class Promises {
        private final List<Object> ran = new CopyOnWriteArrayList<>();

        @Parameter
        Rig.Kind kind;

        private Rig rig;
        private Loop loop;

        @BeforeEach
        void open() {
            rig = kind.open(folder);
            loop = rig.loop();
        }

        @AfterEach
        void close() {
            rig.close();
        }

        @Test
        void itsOwnTasksKeepTheirOrderAndSoDoThoseOfOtherThreads() {
            List<Integer> own = new CopyOnWriteArrayList<>();
            List<Integer> numbers = IntStream.range(0, 3000).boxed().toList();
            numbers.forEach(number -> loop.execute(() -> {
                ran.add(number);
                loop.execute(() -> own.add(number));
            }));
            rig.await(() -> own.size() == numbers.size());
            assertThat(ran).isEqualTo(numbers);
            assertThat(own).isEqualTo(numbers);
        }

        @Test
        void nothingRunsWithinTheCallThatAsksForIt() {
            loop.execute(() -> {
                loop.execute(() -> ran.add("later"));
                loop.afterTurn(() -> ran.add("later"));
                loop.schedule(0, () -> ran.add("later"));
                ran.add("first");
            });
            rig.await(() -> ran.size() == 4);
            assertThat(ran.getFirst()).isEqualTo("first");
        }

        @Test
        void timersRunInTheOrderOfTheirTimesAndNeverEarly() {
            loop.execute(() -> {
                long start = loop.nanoTime();
                loop.schedule(Long.MAX_VALUE, () -> ran.add("never"));
                for (int i = 0; i < 3; i++) {
                    int number = i;
                    loop.schedule(20_000_000, () -> ran.add(loop.nanoTime() - start >= 20_000_000 ? number : "early"));
                }
            });
            rig.await(() -> ran.size() == 3);
            assertThat(ran).containsExactly(0, 1, 2);
        }

        @Test
        void endlessTasksStarveNeitherTimersNorOtherThreads() {
            loop.execute(() -> {
                spinUntilBothHaveRun();
                loop.schedule(1_000_000, () -> ran.add("timer"));
            });
            loop.execute(() -> ran.add("task"));
            rig.await(() -> ran.size() == 2);
        }

        private void spinUntilBothHaveRun() {
            if (ran.size() < 2) {
                loop.execute(this::spinUntilBothHaveRun);
            }
        }

        @Test
        void otherThreadsMayOnlyHandInTasks() {
            assertThatIllegalStateException().isThrownBy(() -> loop.schedule(1, () -> {}));
            assertThatIllegalStateException().isThrownBy(() -> loop.afterTurn(() -> {}));
        }
    }
}
