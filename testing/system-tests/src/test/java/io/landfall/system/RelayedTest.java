package io.landfall.system;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// A cluster that relays as a large one does. Its nodes share a machine, so the last of them carries every message.
class RelayedTest {
    private static final int PORTER = 4;

    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5, settings -> settings.withNodeOptions("--relay-above", "0"));

    @Test
    void bookingsGoOnWhileThePorterIsSilentOrDead() {
        try (Load load = new Load(cluster, 6)) {
            cluster.nodes().pause(PORTER);
            load.awaitMore(300);
            cluster.nodes().resume(PORTER);
            load.awaitMore(300);
            cluster.nodes().kill(PORTER);
            load.awaitMore(300);
            load.verify();
        }
    }
}
