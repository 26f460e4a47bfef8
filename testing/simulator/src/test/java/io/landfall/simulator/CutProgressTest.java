package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ClusterChangesRequest;
import io.landfall.api.ClusterChangesResponse;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Cuts keep coming, and the stream's reader can tell when it has the last. All times are simulated.
class CutProgressTest {
    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(world, Plans.idle(5, List.of()));
    private String cursor = "";

    @BeforeEach
    void turnTheFeedOn() {
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(20));
        var _ = nextPage(0);
    }

    @Test
    void aWaitingReaderIsCaughtUpOnlyAtTheNewestCut() {
        world.runFor(Duration.ofSeconds(5));

        List<Boolean> caughtUp =
                IntStream.range(0, 10).mapToObj(_ -> nextPage(5).getCaughtUp()).toList();

        assertThat(caughtUp).startsWith(false, false, false).endsWith(true, true);
    }

    /// In an overload, messages between shards wait in queues for this long.
    @Test
    void cutsGoOnWhenARoundTripTakesOverHalfASecondAndPauseCommitsForAFifthOfTheTimeAtMost() {
        for (int millis = 50; millis <= 350; millis += 50) {
            for (int link = 0; link < 25; link++) {
                if (link / 5 != link % 5) {
                    world.wires().delay(link / 5, link % 5, Duration.ofMillis(millis));
                }
            }
            world.runFor(Duration.ofSeconds(2));
        }
        long cuts = count("cut");
        long pausedMicros = count("cut_pause_micros");

        world.runFor(Duration.ofSeconds(60));

        assertThat(count("cut") - cuts).isGreaterThan(5);
        assertThat(count("cut_pause_micros") - pausedMicros).isLessThan(13_000_000);
    }

    private long count(String counter) {
        var statuses = cluster.members().stream()
                .map(host -> host.nodeService().status(false))
                .toList();
        world.runFor(Duration.ofMillis(100));
        return statuses.stream()
                .mapToLong(status -> status.resultNow().getCountersOrThrow(counter))
                .sum();
    }

    private ClusterChangesResponse nextPage(int waitSeconds) {
        var request = ClusterChangesRequest.newBuilder()
                .setCursor(cursor)
                .setLimit(1)
                .setWait(Durations.fromSeconds(waitSeconds));
        List<Answer> answers = new ArrayList<>();
        cluster.members()
                .getFirst()
                .nodeService()
                .runnerFor(new Requester(ClientIds.of("client", 0)))
                .call(List.of(Call.newBuilder().setClusterChanges(request).build()), answers::add);
        assertThat(world.runUntilSeen(() -> !answers.isEmpty(), Simulation.PATIENCE))
                .isTrue();
        assertThat(answers.getFirst().getFailure().getMessage()).isEmpty();
        cursor = answers.getFirst().getClusterChanges().getCursor();
        return answers.getFirst().getClusterChanges();
    }
}
