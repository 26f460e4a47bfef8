package io.landfall.system;

import static io.landfall.api.Faults.Stall.Step.GROUP_WRITE;
import static io.landfall.system.Command.landfall;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Collection;
import io.landfall.api.Entry;
import io.landfall.api.GroupStatus;
import io.landfall.api.NodeStatus;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import io.landfall.core.wire.ClusterVersion;
import io.landfall.local.Admins;
import io.landfall.local.Formation;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// A cluster is formed at the first version and upgraded under load, drops and erases beside that load, and is killed
/// in the middle of a convoy's blocks. The exports of some majority of its nodes must then give a new cluster exactly
/// what the writers know, with no choice by the operator. Run more seeds with `-Dexport.seeds=N`.
@SuppressWarnings("NullAway.Init")
class SeededExportTest {
    private static final String SHARD = "ledger/0";

    /// A pause just before the kill may end the convoy, and the nodes then hold nothing.
    private static final int MOST_STOPS = 5;

    /// A cell spreads its leaders while too little of its load fuses. It then rests for one minute, and the second
    /// time for two. The drops and erasures may last long enough for both.
    private static final Duration TO_GATHER_AGAIN = Duration.ofMinutes(2).plus(Await.LIMIT);

    private static final String SECRET = "a secret of customer 17";
    private static final List<String> COLLECTIONS =
            IntStream.range(0, 15).mapToObj(i -> "c" + i).toList();

    @TempDir
    Path folder;

    private final List<LocalCluster> clusters = new ArrayList<>();
    private final List<ModelledWriter> writers = new ArrayList<>();
    private final AtomicInteger answers = new AtomicInteger();

    /// The collections beside the load that exist. Each has the one key `kept`, with the step that made it.
    private final Map<String, Long> side = new LinkedHashMap<>();

    private Random random;
    private LocalCluster old;
    private volatile List<String> targets = COLLECTIONS;
    private volatile boolean isUpgraded;

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("export.seeds", 2));
    }

    @AfterEach
    void destroyThem() {
        clusters.forEach(NodeLogs::collectAndDestroy);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anImportHasExactlyWhatWasCommitted(long seed) throws IOException {
        random = new Random(new Random(seed).nextLong());
        IntStream.range(0, 12).forEach(i -> writers.add(new ModelledWriter("w" + i, random.nextLong())));
        old = formAtTheFirstVersion();
        try (Writing load = new Writing()) {
            load.awaitMore(100);
            Await.until(
                    "every node pins",
                    () -> landfall("upgrade", "finalize", "--cluster", addresses(old))
                                    .exit()
                            == 0);
            Await.until(
                    "all have heard",
                    () -> statuses().allMatch(each -> each.getClusterVersion() == ClusterVersion.HIGHEST));
            isUpgraded = true;
            for (int step = 0; step < 8; step++) {
                dropOrErase(load.client, step);
            }
        }
        List<Path> files = Stream.generate(() -> stopAndExport(seed % 2 == 1))
                .limit(MOST_STOPS)
                .filter(SeededExportTest::holdABlock)
                .findFirst()
                .orElseThrow(() -> new AssertionError("no node stopped while it held a block"));

        for (Path file : files) {
            assertThat(Files.readString(file)).doesNotContain(SECRET);
        }
        LocalCluster fresh =
                LocalCluster.up(folder.resolve("new"), TestCluster.settings(5).withLedgerShards(1));
        clusters.add(fresh);
        landfall(Stream.concat(Stream.of("import", "--deadline", "90s", "--cluster", addresses(fresh)), files.stream())
                        .toArray())
                .succeeded();
        try (Landfall client = connect(fresh)) {
            for (ModelledWriter writer : writers) {
                writer.settle(client);
                writer.check(client, COLLECTIONS);
            }
            Set<String> names = new TreeSet<>(COLLECTIONS);
            names.addAll(side.keySet());
            assertThat(client.listCollections()).map(Collection::getName).containsExactlyInAnyOrderElementsOf(names);
            side.forEach((name, step) -> assertThat(client.scan(name, "").map(Entry::getInt))
                    .as(name)
                    .containsExactly(step));
        }
    }

    private LocalCluster formAtTheFirstVersion() {
        LocalCluster nodes = LocalCluster.create(
                folder.resolve("old"),
                TestCluster.settings(5).withLedgerShards(1).withNodeOptions("--convoys"));
        clusters.add(nodes);
        nodes.members().forEach(nodes::launch);
        nodes.members().forEach(nodes::start);
        Map<String, NodeStatus> founders = new LinkedHashMap<>();
        for (int node : nodes.members()) {
            NodeStatus.Builder status = Await.present("it answers", () -> nodes.status(node)).toBuilder();
            status.getSelfBuilder().setHighestVersion(ClusterVersion.FIRST);
            founders.put(nodes.node(node).api(), status.build());
        }
        try (Admins admins = new Admins()) {
            assertThat(Formation.formIfEmpty(admins, founders, nodes.id(), 1)).isTrue();
        }
        nodes.up();
        try (Landfall client = connect(nodes)) {
            COLLECTIONS.stream().map(client.async()::createCollection).toList().forEach(CompletableFuture::join);
        }
        return nodes;
    }

    /// Names come round again, so some are dropped and then used anew.
    private void dropOrErase(Landfall client, long step) {
        String name = "side" + random.nextInt(3);
        if (side.remove(name) != null) {
            assertThat(client.dropCollection(name)).isTrue();
            return;
        }
        client.createCollection(name);
        Await.until(
                "it is written",
                () -> client.submit(new Draft()
                                .put(name, "kept", step)
                                .put(name, "17/k", SECRET)
                                .put(targets.getFirst(), "17/" + step, SECRET)
                                .build(TestCluster.unique("side")))
                        instanceof Outcome.Committed);
        assertThat(client.erase(name, List.of("17/"))).isOne();
        assertThat(client.erase(targets.getFirst(), List.of("17/"))).isOne();
        side.put(name, step);
    }

    /// @param stallsAGroup whether one group's log takes no more shares, so that the last blocks are in part
    private List<Path> stopAndExport(boolean stallsAGroup) {
        old.up();
        CaughtUp.await(old);
        try (Writing load = new Writing()) {
            long before = fused();
            Await.until("transactions are fused", TO_GATHER_AGAIN, () -> {
                targets = ledWithTheShard();
                return fused() > before + 200;
            });
            load.awaitMore(random.nextInt(200));
            if (stallsAGroup) {
                String stalled = random.nextInt(3) == 0 ? SHARD : targets.get(random.nextInt(targets.size()));
                old.members().forEach(node -> old.setFaults(node, TestCluster.stall(stalled, GROUP_WRITE)));
            }
            old.killAll();
        }
        List<Integer> nodes = new ArrayList<>(old.members());
        Collections.shuffle(nodes, random);
        Path rescue = folder.resolve(TestCluster.unique("rescue"));
        nodes.subList(0, random.nextInt(3, 6)).parallelStream()
                .forEach(node -> landfall("export", old.data(node), "--to", rescue.resolve("node-" + node))
                        .succeeded());
        try (Stream<Path> files = Files.walk(rescue)) {
            return files.filter(Files::isRegularFile).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean holdABlock(List<Path> files) {
        for (Path file : files) {
            try (Stream<String> lines = Files.lines(file)) {
                if (lines.anyMatch(line -> line.startsWith("{\"held\":"))) {
                    return true;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return false;
    }

    /// A few of the collections whose transactions can be fused, or all while there are too few.
    private List<String> ledWithTheShard() {
        return statuses()
                .map(status -> status.getGroupsList().stream()
                        .filter(group -> group.hasLeader()
                                && group.getLeader() == status.getSelf().getId())
                        .map(GroupStatus::getName)
                        .toList())
                .filter(led -> led.contains(SHARD))
                .map(led -> led.stream().filter(COLLECTIONS::contains).limit(5).toList())
                .filter(led -> !led.isEmpty())
                .findAny()
                .orElse(COLLECTIONS);
    }

    private long fused() {
        return statuses()
                .mapToLong(status -> status.getCountersOrDefault("fused", 0))
                .sum();
    }

    private Stream<NodeStatus> statuses() {
        return old.members().stream().flatMap(node -> old.status(node).stream());
    }

    private static Landfall connect(LocalCluster nodes) {
        return Landfall.connect(nodes.addresses()).withDeadline(Await.LIMIT);
    }

    private static String addresses(LocalCluster nodes) {
        return String.join(",", nodes.addresses());
    }

    /// Keeps every writer busy until it is closed. What has no answer then stays open.
    private final class Writing implements AutoCloseable {
        private final Landfall client = connect(old);
        private final CompletableFuture<Void> stop = new CompletableFuture<>();
        private final List<CompletableFuture<Void>> running = writers.stream()
                .map(writer -> CompletableFuture.runAsync(() -> keepWriting(writer), Thread::startVirtualThread))
                .toList();

        private void keepWriting(ModelledWriter writer) {
            while (!stop.isDone()) {
                CompletableFuture<Outcome> answer = writer.send(client, targets, isUpgraded);
                CompletableFuture.anyOf(answer, stop).join();
                if (answer.isDone()) {
                    writer.heard(answer.join());
                    answers.incrementAndGet();
                }
            }
        }

        void awaitMore(int count) {
            int wanted = answers.get() + count;
            Await.until("the load goes on", () -> answers.get() >= wanted);
        }

        @Override
        public void close() {
            stop.complete(null);
            running.forEach(CompletableFuture::join);
            client.close();
        }
    }
}
