package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import io.landfall.core.directory.Catalog;
import io.landfall.core.wire.Bytes;
import io.landfall.local.Health;
import io.landfall.local.LocalCluster;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// Ten nodes make two cells. The directory's cell is killed whole, and bookings go to the other.
class NoDirectoryTest {
    private static final int SHARDS = 2;

    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster(10, settings -> settings.withLedgerShards(SHARDS)).withSteadyLeaders();

    private final LocalCluster nodes = cluster.nodes();

    @Test
    void bookingsGoOnWithoutTheDirectoryEvenThroughNodesThatRestartMeanwhile() {
        List<String> made = cluster.newCollections("lanes", 4);
        List<Integer> directory = voters("directory/0");
        List<Integer> others = voters("ledger/1");
        List<String> collections =
                made.stream().filter(name -> voters(name).containsAll(others)).toList();
        assertThat(others).doesNotContainAnyElementsOf(directory);
        assertThat(collections).hasSize(2);
        Await.during("the catalog is saved", Duration.ofSeconds(2), () -> true);

        directory.forEach(nodes::kill);
        Landfall landfall = cluster.clientOf(others.getFirst());
        book(landfall, collections);
        assertThatExceptionOfType(LandfallException.class)
                .isThrownBy(() -> landfall.withDeadline(Duration.ofSeconds(2)).createCollection("another"));

        others.forEach(nodes::kill);
        others.forEach(nodes::launch);
        book(landfall, collections);
        collections.forEach(
                name -> assertThat(landfall.read(name, "n").getInt()).isEqualTo(200));
    }

    private static void book(Landfall landfall, List<String> collections) {
        collections.forEach(name -> landfall.read(name, "n"));
        Catalog catalog = Catalog.founded(
                IntStream.range(0, 5)
                        .mapToObj(id -> new Catalog.Node(id, "", "", "", ""))
                        .toList(),
                SHARDS);
        Stream.generate(() -> TestCluster.unique("booking"))
                .filter(id -> catalog.shardOf(Bytes.of(id)) == 2)
                .limit(100)
                .forEach(id -> {
                    Draft draft = new Draft();
                    collections.forEach(name -> draft.add(name, "n", 1));
                    assertThat(landfall.submit(draft.build(id))).isInstanceOf(Outcome.Committed.class);
                });
    }

    private List<Integer> voters(String name) {
        return nodes.health().groups().stream()
                .filter(group -> group.name().equals(name))
                .map(Health.Group::voters)
                .findAny()
                .orElseThrow();
    }
}
