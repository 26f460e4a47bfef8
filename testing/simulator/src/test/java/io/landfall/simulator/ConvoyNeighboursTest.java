package io.landfall.simulator;

import static io.landfall.simulator.ExpiryTest.expiry;
import static io.landfall.simulator.Scene.part;
import static io.landfall.simulator.Scene.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Reason;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/// Followers and expiries of a collection that is in a convoy.
class ConvoyNeighboursTest {
    private static final int TRIES = 25;

    @AutoClose
    private final Scene scene = new Scene(
            SimulatedCluster::giveEveryMachineSeveralLoops,
            Plans.idle(5, List.of("a")).withConvoys(true));

    @Test
    void aFusedCommitEndsAFollowersWaitAtOnce() {
        for (int revision = 0; revision < TRIES; revision++) {
            Supplier<Answer> page = follow();
            scene.commit(part("a", put("k", revision, "")));
            assertComesWithin(Duration.ofMillis(300), page);
        }
        scene.pass(2);
        assertThat(scene.count("fused")).isPositive();
    }

    @Test
    void aLapseEndsAFollowersWait() {
        scene.commit(part("a", put("hold", 1, "ttl { seconds: 2 }")));

        assertComesWithin(Duration.ofSeconds(2), follow());
    }

    @Test
    void lapsesKeepTheCountersExpiryAndNoFusedAddEndsIt() {
        scene.commit(part("a", put("sum", 0, expiry(120, "a", "lane", 2))));
        for (int i = 0; i < TRIES; i++) {
            scene.commit(part("a", put("hold", 1, expiry(1, "a", "sum", 1))));
            scene.pass(2);
            assertThat(scene.submit(part("a", "actions { add { key: 'sum' delta: 100 } }"))
                            .getOutcome()
                            .getReason())
                    .isEqualTo(Reason.EXPIRY_PENDING);
        }
        assertThat(scene.count("joint_hindered")).isPositive();
        assertThat(scene.keys("a")).containsExactly("sum=" + TRIES);
        scene.pass(120);
        assertThat(scene.keys("a")).containsExactly("lane=2");
    }

    private Supplier<Answer> follow() {
        String cursor = scene.call("scan { collection: 'a' }").getScan().getCursor();
        Supplier<Answer> page =
                scene.start("changes { collection: 'a' cursor: '" + cursor + "' wait { seconds: 10 } }");
        scene.pass(1);
        return page;
    }

    private void assertComesWithin(Duration limit, Supplier<Answer> page) {
        long start = scene.world.nowNanos();
        assertThat(page.get().getChanges().getChangesList()).hasSize(1);
        assertThat(Duration.ofNanos(scene.world.nowNanos() - start)).isLessThan(limit);
    }
}
