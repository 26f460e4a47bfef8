package io.landfall.core.directory;

import static io.landfall.core.directory.PlacementTest.found;
import static io.landfall.core.directory.PlacementTest.node;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToDirectory.Report;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Three nodes of one of two cells are down.
class CreationTest {
    private final Catalog founded = found(10, id -> node(id, "", "m" + id), 2, 0);
    private final List<Integer> down = founded.nodes().stream()
            .filter(node -> node.cell() == 1)
            .map(Node::id)
            .limit(3)
            .toList();

    @Test
    void newCollectionsGoToTheOtherCellIfTheyFellSilentInThisTerm() {
        assertCreatedInTheOtherCell(_ -> true);
    }

    @Test
    void newCollectionsGoToTheOtherCellIfTheyWereDownBeforeThisTerm() {
        assertCreatedInTheOtherCell(node -> !down.contains(node));
    }

    /// The second cell has three nodes that answer, but they share a machine, and a group would get only two of them.
    @Test
    void aCellIsJudgedByTheFiveThatAGroupWouldGetThere() {
        Catalog catalog = founded.with(IntStream.range(0, 11)
                .mapToObj(id -> node(id, "", id >= 8 ? "shared" : "m" + id).inCell(id < 5 ? 0 : 1))
                .toList());
        PlacementScheduler scheduler =
                new PlacementScheduler(catalog, BalancingSettings.defaults(), 0, _ -> {}, _ -> {});
        for (int i = 0; i < 20; i++) {
            assertThat(scheduler.create("c" + i, node -> node < 5 || node >= 8)).isTrue();
        }
    }

    /// One of the directory's members is silent, so the sixth node is as good a choice as that one.
    @Test
    void twoOfTheDirectorysMembersAndAThirdRestartedNodeFoundNothingUntilTheirGroupsAreLed() {
        Catalog six = found(6, id -> node(id, "", "m" + id), 6, 0);
        List<Integer> directory = six.groups().getFirst().members();
        int sixth = IntStream.range(0, 6)
                .filter(id -> !directory.contains(id))
                .findFirst()
                .orElseThrow();
        List<Integer> restarted = List.of(directory.get(0), directory.get(1), sixth);
        Predicate<Integer> answers = node -> !node.equals(directory.getLast());
        PlacementScheduler scheduler = new PlacementScheduler(six, BalancingSettings.defaults(), 0, _ -> {}, _ -> {});
        scheduler.decide(
                restarted.stream().map(node -> new Catalog.Run(node, 77)).toList());

        IntStream.range(0, 12).forEach(i -> scheduler.create("early" + i, answers));
        assertThat(scheduler.catalog().collections())
                .noneMatch(group -> group.members().containsAll(restarted));

        List<Report.Led> led = six.groups().stream()
                .map(group -> new Report.Led(group.id(), 1, group.members(), 0))
                .toList();
        scheduler.reported(sixth, new Report(scheduler.catalog().version(), 5000, led));
        assertThat(IntStream.range(0, 12)).allMatch(i -> scheduler.create("late" + i, answers));
    }

    private void assertCreatedInTheOtherCell(Predicate<Integer> hasKnownRun) {
        PlacementScheduler scheduler =
                new PlacementScheduler(founded, BalancingSettings.defaults(), 0, _ -> {}, _ -> {});
        for (int second = 0; second <= 30; second += 5) {
            scheduler.advanceTo(SECONDS.toNanos(second));
            founded.nodes().stream()
                    .filter(node -> !down.contains(node.id()))
                    .forEach(node -> scheduler.reported(node.id(), new Report(0, 5000, List.of())));
        }
        for (int i = 0; i < 20; i++) {
            assertThat(scheduler.create("c" + i, hasKnownRun)).isTrue();
        }
        assertThat(scheduler.catalog().collections()).allMatch(group -> group.cell() == 0);
    }
}
