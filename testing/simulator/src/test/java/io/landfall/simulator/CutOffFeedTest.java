package io.landfall.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.PartialFeedRequest;
import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.Requester;
import io.landfall.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A stream of partials ends when no majority has answered for a page's deadline. All times are simulated.
class CutOffFeedTest {
    private final World world = new World(1);
    private final SimulatedCluster cluster = new SimulatedCluster(world, Plans.idle(2, List.of()));

    @Test
    void aWaitingPageFailsIfItsNodeIsCutOffAfterTheShardsFirstAnswered() {
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(20));
        assertThat(waitingPage(() -> {}).getPartialFeed().getCaughtUp()).isTrue();

        Answer cutOff = waitingPage(() -> {
            for (int other = 1; other < 5; other++) {
                world.wires().cutBothWays(0, other);
            }
        });
        assertThat(cutOff.hasFailure()).isTrue();
    }

    @Test
    void aWaitingPageWhoseShardsKeepAnsweringDoesNotFailBecauseTheLastAnswersAreLate() {
        cluster.members().forEach(Host::start);
        world.runFor(Duration.ofSeconds(20));
        for (int from = 0; from < 5; from++) {
            for (int to = 0; to < 5; to++) {
                if (from != to) {
                    world.wires().delay(from, to, Duration.ofMillis(60));
                }
            }
        }
        world.runFor(Duration.ofSeconds(5));
        for (int deadlineMillis = 400; deadlineMillis <= 1_000; deadlineMillis += 100) {
            assertThat(waitingPage(deadlineMillis, () -> {}).hasPartialFeed())
                    .as("with a deadline of %d ms", deadlineMillis)
                    .isTrue();
        }
    }

    private Answer waitingPage(Runnable meanwhile) {
        return waitingPage(15_000, meanwhile);
    }

    private Answer waitingPage(int deadlineMillis, Runnable meanwhile) {
        Call call = Call.newBuilder()
                .setPartialFeed(PartialFeedRequest.newBuilder().setWait(Durations.fromSeconds(5)))
                .setDeadlineMillis(deadlineMillis)
                .build();
        List<Answer> answers = new ArrayList<>();
        Host gateway = cluster.members().getFirst();
        gateway.nodeService()
                .runnerFor(new Requester(ClientIds.of("client", 0)))
                .call(List.of(call), answers::add);
        world.runFor(Duration.ofMillis(500));
        meanwhile.run();
        world.runFor(Duration.ofSeconds(15));
        assertThat(answers).hasSize(1);
        return answers.getFirst();
    }
}
