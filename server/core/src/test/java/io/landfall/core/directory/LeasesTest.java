package io.landfall.core.directory;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.directory.Catalog.Node;
import io.landfall.core.message.ToDirectory.Report;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Nodes vouch for each other's leases on the directory's word, so it must keep that word.
class LeasesTest {
    private final PlacementScheduler scheduler = new PlacementScheduler(
            Catalog.founded(IntStream.range(0, 5).mapToObj(LeasesTest::node).toList(), 1),
            new BalancingSettings(Duration.ZERO, 8, 300),
            0,
            _ -> {},
            _ -> {});

    @Test
    void theOldestLeaseIsThatOfTheNodeThatHasBeenSilentLongest() {
        scheduler.advanceTo(MINUTES.toNanos(60));
        IntStream.range(0, 4).forEach(scheduler::fetched);
        assertThat(scheduler.oldestLeaseMillis()).isEqualTo(MINUTES.toMillis(60));

        scheduler.advanceTo(MINUTES.toNanos(61));
        scheduler.fetched(4);
        assertThat(scheduler.oldestLeaseMillis()).isEqualTo(MINUTES.toMillis(1));
    }

    @Test
    void witnessesStayForANodeThatHasJustJoinedAndNeverFetched() {
        scheduler.advanceTo(MINUTES.toNanos(60));
        scheduler.change(List.of(node(5)));

        assertThat(keptForNode5At(61)).isNotEmpty();
        assertThat(keptForNode5At(70)).isNotEmpty();
        assertThat(keptForNode5At(72)).isEmpty();
    }

    private List<Integer> keptForNode5At(int minute) {
        scheduler.advanceTo(MINUTES.toNanos(minute));
        var led = new Report.Led(Catalog.DIRECTORY, 1, List.of(0, 1, 2, 3, 5), List.of(5), List.of(), 0);
        scheduler.reported(0, new Report(scheduler.catalog().version(), 5000, List.of(led)));
        return scheduler.catalog().moves().missed(Catalog.DIRECTORY).kept();
    }

    private static Node node(int id) {
        return new Node(id, "api" + id, "peer" + id, "", "m" + id, 0, Node.State.ACTIVE);
    }
}
