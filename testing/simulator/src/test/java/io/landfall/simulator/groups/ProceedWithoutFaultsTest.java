package io.landfall.simulator.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.replication.RaftSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// After a power cut, an operator goes on without one or two nodes, which come back at any moment. The other disks are
/// sound, so nothing may be lost. `-Dgroups.firstSeed=N -Dgroups.seeds=COUNT` runs other seeds.
class ProceedWithoutFaultsTest {
    private static final long FIRST_SEED = Long.getLong("groups.firstSeed", 0);
    private static final long SEEDS = Long.getLong("groups.seeds", 40);

    @Test
    void nothingIsLostAndOnlyThoseLeftBehindSetTheirDataAside() {
        Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS).parallel().forEach(seed -> {
            try {
                new Run(seed).play();
            } catch (RuntimeException | AssertionError failure) {
                failures.put(seed, failure);
            }
        });
        failures.forEach((seed, failure) -> {
            throw new AssertionError("Replay with -Dgroups.firstSeed=" + seed + " -Dgroups.seeds=1", failure);
        });
    }

    private static final class Run {
        private final Cluster cluster;
        private final World world;
        private List<Integer> named = List.of();

        Run(long seed) {
            cluster = new Cluster(seed, 4, RaftSettings.tiny()).bootAll();
            world = cluster.world;
        }

        void play() {
            cluster.awaitConvergence();
            for (int outage = 0; outage < 2; outage++) {
                goOnWithoutSome();
                world.runFor(Duration.ofSeconds(10));
                cluster.awaitConvergence();
                assertThat(cluster.setAside)
                        .as("the members set aside in this outage")
                        .allMatch(member -> named.contains(member.node()))
                        .doesNotHaveDuplicates();
                cluster.setAside.clear();
            }
        }

        private void goOnWithoutSome() {
            List<Integer> nodes = new ArrayList<>(cluster.members());
            Collections.shuffle(nodes, world.random());
            List<Integer> gone = nodes.subList(0, world.random().nextInt(1, 3));
            List<Integer> back = nodes.subList(gone.size(), nodes.size());
            named = gone;
            world.runFor(Duration.ofNanos(soon()));
            back.forEach(node -> cluster.machine(node).losePower());
            for (int node : gone) {
                if (world.chance(0.5)) {
                    cluster.machine(node).losePower();
                } else {
                    cluster.machine(node).crash();
                }
                world.after(soon(), () -> bootIfDown(node));
            }
            for (int node : back) {
                cluster.boot(node);
                world.after(soon() / 4, () -> {
                    if (cluster.machine(node).isUp()) {
                        cluster.node(node).proceedWithout(Set.copyOf(gone));
                    }
                });
                if (world.chance(0.3)) {
                    world.after(soon() / 2, () -> {
                        cluster.machine(node).crash();
                        world.after(soon(), () -> bootIfDown(node));
                    });
                }
            }
        }

        private void bootIfDown(int node) {
            if (!cluster.machine(node).isUp()) {
                cluster.boot(node);
            }
        }

        private long soon() {
            return world.nanosBetween(Duration.ofMillis(5), Duration.ofSeconds(4));
        }
    }
}
