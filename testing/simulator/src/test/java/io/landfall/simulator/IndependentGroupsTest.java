package io.landfall.simulator;

import static io.landfall.simulator.Scene.part;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// With the default settings a group without a majority stops no other, on machines that could lead a convoy.
class IndependentGroupsTest {
    private static final List<String> SOUND = List.of("a", "b", "c");

    @AutoClose
    private final Scene scene = new Scene(SimulatedCluster::giveEveryMachineSeveralLoops, "dead", "a", "b", "c");

    @Test
    void leadersAreNeverGathered() {
        for (int second = 0; second < 120; second++) {
            scene.commit(addTo(SOUND, "n"));
            scene.pass(1);
        }

        assertThat(scene.count("fused")).isZero();
        assertThat(scene.cluster.members()).allMatch(host -> host.status().getGroupsLed() <= 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void theOthersServeThoughANodeIsLostInTheSameMoment(int lost) {
        loseACollectionAmidWrites();
        scene.cluster.host(lost).machine.crash();

        assertThatTheOthersServe();
    }

    @Test
    void andThoughEveryNodeRestarts() {
        loseACollectionAmidWrites();
        scene.cluster.members().forEach(host -> host.machine.crash());
        scene.cluster.members().forEach(Host::start);

        assertThatTheOthersServe();
    }

    private void loseACollectionAmidWrites() {
        scene.pass(20);
        int dead = scene.call("list_collections {}").getCollections().getCollectionsList().stream()
                .filter(collection -> collection.getName().equals("dead"))
                .mapToInt(Collection::getId)
                .findAny()
                .orElseThrow();
        scene.commit(addTo(SOUND, "n") + addTo(List.of("dead"), "n"));
        scene.silence(dead);
        IntStream.range(0, 8).forEach(i -> scene.startSubmit(addTo(SOUND, "k" + i) + addTo(List.of("dead"), "n")));
        scene.pass(0.05);
    }

    private void assertThatTheOthersServe() {
        scene.pass(5);
        scene.callThrough(scene.cluster.running().getFirst().id());
        // Names go to every shard.
        IntStream.range(0, 8).forEach(_ -> scene.commit(addTo(SOUND, "n")));

        assertThat(SOUND).allSatisfy(name -> assertThat(scene.keys(name)).containsExactly("n=9"));
        assertThat(scene.call("deadline_millis: 2000 read { collection: 'dead' keys: 'n' }")
                        .hasFailure())
                .isTrue();
    }

    private static String addTo(List<String> collections, String key) {
        return collections.stream()
                .map(name -> part(name, "actions { add { key: '" + key + "' delta: 1 } }"))
                .collect(Collectors.joining());
    }
}
