package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.local.LocalCluster;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A member that was away catches up under load, and then stands in for two others.
class CatchUpTest {
    private static final String COPIES = "catch_ups_by_copy";

    @Nested
    class WhileItsPeersKeepTheLog {
        @RegisterExtension
        static final TestCluster cluster = new TestCluster(5);

        @Test
        void itNeedsNoCopy() {
            fallBehindAndReturn(cluster);
            assertThat(cluster.status(4).getCountersOrThrow(COPIES)).isZero();
        }
    }

    @Nested
    class AfterItsPeersHaveTrimmedTheLog {
        @RegisterExtension
        static final TestCluster cluster = new TestCluster(5, settings -> settings.withNodeOptions("--tiny-log"));

        @Test
        void itCopiesTheState() {
            fallBehindAndReturn(cluster);
            assertThat(cluster.status(4).getCountersOrThrow(COPIES)).isPositive();
        }

        @Test
        void killingEveryNodeLosesNothing() {
            try (Load load = new Load(cluster, 4)) {
                load.awaitMore(3000);
                cluster.nodes().killAll();
                cluster.nodes().up();
                load.awaitMore(500);
                load.verify();
            }
        }
    }

    private static void fallBehindAndReturn(TestCluster cluster) {
        LocalCluster nodes = cluster.nodes();
        try (Load load = new Load(cluster, 4)) {
            nodes.kill(4);
            String madeMeanwhile = cluster.newCollection("new");
            load.awaitMore(5000);

            nodes.up();
            cluster.awaitFullStrength();

            nodes.kill(0);
            nodes.kill(1);
            load.awaitMore(200);
            assertThat(cluster.client().read(madeMeanwhile, "key").getRevision())
                    .isZero();
            load.verify();
        }
    }
}
