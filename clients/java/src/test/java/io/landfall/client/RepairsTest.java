package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.landfall.api.Again;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.PartialFeedResponse;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RepairsTest {
    private static final int PARTIALS = 9;

    @Test
    void eightRepairsThatHangDoNotKeepANinthFromStarting() throws Exception {
        Set<String> started = ConcurrentHashMap.newKeySet();
        CompletableFuture<Boolean> allStarted = new CompletableFuture<>();
        CountDownLatch ended = new CountDownLatch(1);
        try (ScriptedNode node = new ScriptedNode(RepairsTest::answer);
                Landfall client = Landfall.connect(node.address()).withDeadline(Duration.ofMinutes(10))) {
            node.walks = false;
            new Thread(() -> client.repairs(Map.of("", (tx, partial) -> {
                        if (started.add(partial.id()) && started.size() == PARTIALS) {
                            allStarted.complete(true);
                        }
                        Uninterruptibles.awaitUninterruptibly(ended);
                    })))
                    .start();

            assertThat(allStarted.get(90, TimeUnit.SECONDS)).isTrue();
        } finally {
            ended.countDown();
        }
    }

    private static Answer.Builder answer(Call call) {
        if (!call.hasPartialFeed()) {
            return Answer.newBuilder().setAgain(Again.newBuilder().setAttempt(1));
        }
        PartialFeedResponse.Builder page = PartialFeedResponse.newBuilder().setCursor("end");
        for (int n = 0; n < PARTIALS && call.getPartialFeed().getCursor().isEmpty(); n++) {
            page.addEventsBuilder()
                    .getPartialBuilder()
                    .setOutcome(Kind.PARTIAL)
                    .setId("p" + n)
                    .setRepairName("p" + n + "~repair");
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        return Answer.newBuilder().setPartialFeed(page);
    }
}
