package io.landfall.system;

import static io.landfall.system.TestCluster.seconds;
import static io.landfall.system.TestCluster.unique;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.bench.hostile.HostileProcess;
import io.landfall.client.Draft;
import io.landfall.client.Outcome;
import io.landfall.local.LocalCluster;
import io.landfall.local.Poll;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/// On the smallest heap, whatever clients and faults do, no node dies, and each gets its heap back. The budget knows
/// only what is charged, so this asks the JVM. For a longer run, give `-Dhostile.seconds=300`.
class LiveHeapTest {
    private static final long MIB = 1 << 20;
    private static final Duration HOSTILE = Duration.ofSeconds(Long.getLong("hostile.seconds", 15));

    /// The buffers that a node keeps for its own use, at their largest, and the classes that it loads late.
    private static final long MOST_GROWTH = 48 * MIB;

    @RegisterExtension
    static final TestCluster cluster = new TestCluster(5, settings -> settings.withJvmOptions("-Xmx256m"));

    private static long idleBytes;

    private final LocalCluster nodes = cluster.nodes();

    @BeforeAll
    static void weighAnIdleNode() {
        idleBytes = liveHeap(0);
    }

    @AfterEach
    void everyNodeLivesAndGetsItsHeapBack() {
        assertThat(cluster.running()).hasSize(5);
        for (int node : nodes.members()) {
            long[] grown = {0};
            var _ = Poll.until(Await.LIMIT, () -> (grown[0] = liveHeap(node) - idleBytes) < MOST_GROWTH);
            System.out.printf("Node %d has %d MiB more than when it was idle.%n", node, grown[0] / MIB);
            assertThat(grown[0]).as("the growth of node %d", node).isLessThan(MOST_GROWTH);
        }
    }

    @Test
    void aHostileClientAndFaults() throws IOException {
        try (Load load = new Load(cluster, 20)) {
            try (var _ = new HostileProcess(nodes.addresses(), 1, System.out::println)) {
                stayUpFor(HOSTILE.dividedBy(3));
                cluster.partition(List.of(0, 1));
                stayUpFor(HOSTILE.dividedBy(3));
                cluster.heal();
                nodes.kill(4);
                nodes.wipe(4);
                nodes.launch(4);
                stayUpFor(HOSTILE.dividedBy(3));
            }
            load.awaitMore(100);
        }
        cluster.awaitFullStrength();
    }

    /// Their ages lie in the future, so no writer waits for the readers, which always keep every key in memory.
    @Test
    void moreThanTheHeapIsWrittenToKeysThatReadersWaitFor() {
        String docs = cluster.newCollection("docs");
        List<String> keys =
                IntStream.range(0, 300).mapToObj(key -> "doc/" + key).toList();
        AtomicBoolean done = new AtomicBoolean();
        List<CompletableFuture<Void>> readers = Stream.generate(() -> CompletableFuture.runAsync(
                        () -> {
                            while (!done.get()) {
                                waitForATurn(docs, keys);
                            }
                        },
                        Thread::startVirtualThread))
                .limit(8)
                .toList();
        try {
            byte[] value = new byte[1_000_000];
            for (String key : keys) {
                Draft draft = new Draft().put(docs, key, value);
                assertThat(Retrying.pastElections(
                                        cluster.client(),
                                        draft.toBuilder(unique("doc"))
                                                .setTimeout(seconds(60))
                                                .build())
                                .join())
                        .isInstanceOf(Outcome.Committed.class);
            }
        } finally {
            done.set(true);
        }
        readers.forEach(CompletableFuture::join);
    }

    /// The answer does not matter. Most are refused as too large.
    private static void waitForATurn(String collection, List<String> keys) {
        String read = "{'keys': ['%s'], 'turn': {'name': '%s', 'sinceMicros': '%d', 'patienceMillis': 10000}}"
                .formatted(String.join("','", keys), unique("reader"), 1L << 60);
        var _ = cluster.http(0).post("/v1/collections/" + collection + "/read", read.replace('\'', '"'));
    }

    private void stayUpFor(Duration time) {
        Await.during("every node runs", time, () -> cluster.running().size() == 5);
    }

    /// The histogram collects the garbage first, and ends with its total.
    private static long liveHeap(int node) {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String pid = String.valueOf(cluster.nodes().node(node).pid());
        String total = Command.run(Map.of(), jcmd, pid, "GC.class_histogram")
                .succeeded()
                .out()
                .strip();
        return Long.parseLong(total.substring(total.lastIndexOf(' ') + 1));
    }
}
