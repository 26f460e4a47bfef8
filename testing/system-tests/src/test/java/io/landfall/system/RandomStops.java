package io.landfall.system;

import static java.util.Comparator.comparingInt;

import io.landfall.api.NodeStatus;
import io.landfall.local.LocalCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/// With `-Dstops.every=SECONDS`, stops a random node of each [TestCluster] for 2 s, that far apart on average.
///
/// It shows in minutes the races that a busy machine shows once in weeks. It is off because the tests that judge a time
/// or a quiet log rightly fail under it. Turn it on for a test that is new, or has failed by chance. See
/// `journal/chance-failures.md`.
final class RandomStops implements AutoCloseable {
    private static final long MEAN_GAP_MILLIS = 1000 * Long.getLong("stops.every", 0);
    private static final Duration STOP = Duration.ofSeconds(2);

    private final Thread thread;

    RandomStops(LocalCluster nodes) {
        thread = Thread.ofPlatform().daemon().start(() -> {
            try {
                while (MEAN_GAP_MILLIS > 0) {
                    Thread.sleep(ThreadLocalRandom.current().nextLong(2 * MEAN_GAP_MILLIS));
                    int node = draw(nodes);
                    System.err.println("Node " + node + " is stopped at " + Instant.now());
                    nodes.pauseFor(node, STOP);
                }
            } catch (InterruptedException _) {
                // The class has ended.
            }
        });
    }

    /// Every other one is the node that leads most, since a gathered cell hardly notices the rest.
    private static int draw(LocalCluster nodes) {
        List<Integer> members = nodes.members();
        return ThreadLocalRandom.current().nextBoolean()
                ? members.get(ThreadLocalRandom.current().nextInt(members.size()))
                : Collections.max(
                        members,
                        comparingInt(node ->
                                nodes.status(node).map(NodeStatus::getGroupsLed).orElse(0)));
    }

    @Override
    public void close() throws InterruptedException {
        thread.interrupt();
        thread.join();
    }
}
