package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.CreateCollectionRequest;
import io.landfall.core.directory.Catalog;
import io.landfall.server.budget.Requester;
import io.landfall.server.catalog.CatalogCache;
import io.landfall.server.common.NodeSettings;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NewCollectionsTest {
    private final World world = new World(1);

    /// Three nodes of a cell that does not hold the directory lose power, and the first request follows at once.
    @ParameterizedTest
    @CsvSource({"10, 1", "10, 20", "25, 1"})
    void newCollectionsGoToAnotherCellIfMostOfOneDiedAMomentAgo(int nodes, int atOnce) {
        SimulatedCluster cluster = started(nodes);
        Catalog catalog = catalogOf(cluster.host(0));
        Catalog.Group directory = catalog.groups().getFirst();
        int deadCell = directory.cell() == 0 ? 1 : 0;
        catalog.nodes().stream()
                .filter(node -> node.cell() == deadCell)
                .limit(3)
                .forEach(node -> cluster.host(node.id()).machine.losePower());

        Host gateway = cluster.host(directory.home());
        for (int made = 0; made < 20; made += atOnce) {
            assertThat(create(gateway, made, atOnce)).hasSize(atOnce).allMatch(Answer::hasCollection);
        }
        world.runFor(Duration.ofSeconds(1));
        assertThat(catalogOf(gateway).collections())
                .hasSize(20)
                .flatMap(group -> group.birth().founders())
                .noneMatch(node -> catalog.nodes().get(node).cell() == deadCell);
    }

    /// The node knows that it has stalled, and the directory has yet to miss its reports.
    @Test
    void aStalledNodeDoesNotMakeUpACellsMajority() {
        assertThat(createBesideTwoDeadNodesAndAHungOne(Duration.ofSeconds(8)))
                .hasSize(6)
                .allMatch(Answer::hasCollection);
    }

    /// The node has yet to find that it has stalled.
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void norDoesOneWhoseDiskHasOnlyJustHung(int secondsAgo) {
        assertThat(createBesideTwoDeadNodesAndAHungOne(Duration.ofSeconds(secondsAgo)))
                .hasSize(6)
                .allMatch(Answer::hasCollection);
    }

    @ParameterizedTest
    @CsvSource({"5, 700", "10, 300", "10, 700"})
    void nodesWhoseLogsAreAllSlowStillGetCollections(int nodes, int delayMillis) {
        SimulatedCluster cluster = started(nodes);
        cluster.members().forEach(host -> host.machine.delayLog(Duration.ofMillis(delayMillis)));
        for (int made = 0; made < 12; made += 4) {
            assertThat(create(cluster.host(0), made, 4)).hasSize(4).allMatch(Answer::hasCollection);
        }
    }

    private List<Answer> createBesideTwoDeadNodesAndAHungOne(Duration afterTheFaults) {
        SimulatedCluster cluster = started(10);
        Catalog catalog = catalogOf(cluster.host(0));
        Catalog.Group directory = catalog.groups().getFirst();
        List<Host> cell = catalog.nodes().stream()
                .filter(node -> node.cell() != directory.cell())
                .map(node -> cluster.host(node.id()))
                .toList();
        cell.subList(0, 2).forEach(host -> host.machine.losePower());
        cell.get(2).machine.hangLog(Duration.ofMinutes(5));
        world.runFor(afterTheFaults);
        return create(cluster.host(directory.home()), 0, 6);
    }

    @Test
    void nodesThatAreAllSlowToAnswerStillGetCollections() {
        SimulatedCluster cluster = started(10);
        Catalog.Group directory = catalogOf(cluster.host(0)).groups().getFirst();
        for (int node = 0; node < 10; node++) {
            if (node != directory.home()) {
                world.wires().delay(node, directory.home(), Duration.ofMillis(150));
                world.wires().delay(directory.home(), node, Duration.ofMillis(150));
            }
        }
        assertThat(create(cluster.host(directory.home()), 0, 4)).hasSize(4).allMatch(Answer::hasCollection);
    }

    /// See "A new collection waits for its founders" among the known issues.
    @Test
    void knownIssueACollectionWhoseFoundersDieAfterTheRollCallIsNeverBorn() {
        SimulatedCluster cluster = started(10);
        Catalog catalog = catalogOf(cluster.host(0));
        Catalog.Group directory = catalog.groups().getFirst();
        Host gateway = cluster.host(directory.home());
        for (int made = 0; made < 10; made++) {
            int before = made;
            List<Answer> answers = startCreating(gateway, made, 1);
            assertThat(world.runUntil(() -> catalogOf(gateway).collections().size() > before, Duration.ofSeconds(20)))
                    .isTrue();
            Catalog.Group placed = catalogOf(gateway).groups().getLast();
            if (placed.cell() != directory.cell()) {
                assertThat(answers).as("the scene").isEmpty();
                placed.birth().founders().stream()
                        .limit(3)
                        .forEach(node -> cluster.host(node).machine.losePower());
                world.runFor(Duration.ofMinutes(1));
                assertThat(create(gateway, 100, 1))
                        .as("another name")
                        .singleElement()
                        .matches(Answer::hasCollection);

                List<Answer> again = create(gateway, made, 1);

                assertThatThrownBy(() -> assertThat(again).anyMatch(Answer::hasCollection))
                        .isInstanceOf(AssertionError.class);
                return;
            }
        }
        throw new AssertionError("every collection went to the directory's cell");
    }

    static Catalog catalogOf(Host host) {
        return CatalogCache.saved(
                host.node().orElseThrow().identity(), host.machine.process().store());
    }

    private SimulatedCluster started(int nodes) {
        NodeSettings settings = NodeSettings.defaults();
        SimulatedCluster cluster = new SimulatedCluster(
                world,
                new Plan(
                        nodes,
                        1,
                        List.of(),
                        0,
                        0,
                        0,
                        List.of(),
                        Duration.ZERO,
                        Duration.ZERO,
                        1 << 20,
                        settings,
                        false));
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(10));
        return cluster;
    }

    private List<Answer> create(Host gateway, int first, int count) {
        List<Answer> answers = startCreating(gateway, first, count);
        world.runUntil(() -> answers.size() == count, Duration.ofSeconds(20));
        return answers;
    }

    private static List<Answer> startCreating(Host gateway, int first, int count) {
        List<Answer> answers = new ArrayList<>();
        List<Call> calls = IntStream.range(first, first + count)
                .mapToObj(number -> Call.newBuilder()
                        .setCreateCollection(
                                CreateCollectionRequest.newBuilder().setName("c" + number))
                        .build())
                .toList();
        gateway.nodeService().runnerFor(new Requester(1)).call(calls, answers::add);
        return answers;
    }
}
