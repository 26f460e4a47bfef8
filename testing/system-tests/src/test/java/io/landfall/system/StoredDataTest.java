package io.landfall.system;

import static io.landfall.system.Command.landfall;
import static io.landfall.system.TestCluster.unique;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.grpc.Status;
import io.landfall.api.Action;
import io.landfall.api.Change;
import io.landfall.api.ChangesRequest;
import io.landfall.api.ChangesResponse;
import io.landfall.api.Entry;
import io.landfall.api.PartOutcome;
import io.landfall.api.ReadResponse;
import io.landfall.api.ScanRequest;
import io.landfall.api.ScanResponse;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/// Writes [OddData] to real nodes under faults, and compares every read, scan, page of changes, stream and export with
/// a [CollectionModel]. For a longer run, give `-Dfuzz.seconds=600 -Dfuzz.seed=2`.
class StoredDataTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final Duration LENGTH = Duration.ofSeconds(Long.getLong("fuzz.seconds", 15));
    private static final int WRITERS = 4;
    private static final int READERS = 3;

    private enum Fault {
        WIPE,
        KILL_ALL,
        RETENTION,
        KILL,
        POWER_CUT,
        PAUSE,
        STOP
    }

    private record Landed(long revision, String id, List<Action> actions) {}

    /// An answer, to be judged once it is known what landed. It keeps only digests, so that a long run fits the heap.
    private record Seen(String collection, Consumer<CollectionModel> judge) {}

    @RegisterExtension
    static final TestCluster cluster =
            new TestCluster(5, settings -> settings.withJvmOptions("-Xmx256m").withNodeOptions("--kept-log", "8"));

    private final LocalCluster nodes = cluster.nodes();
    private final Landfall client = cluster.client().withDeadline(Duration.ofSeconds(10));
    private final String clusterId = cluster.client().clusterId();
    private final List<String> collections = cluster.newCollections("odd", 3);
    private final Map<String, Transaction> sent = new ConcurrentHashMap<>();
    private final Map<String, Outcome> outcomes = new ConcurrentHashMap<>();
    /// The highest revision that a writer has been told of.
    private final Map<String, Long> confirmed = new ConcurrentHashMap<>();

    private final Queue<Seen> seen = new ConcurrentLinkedQueue<>();
    private volatile boolean stopped;

    @Test
    @Timeout(3600)
    void whatIsReadIsWhatWasWritten(@TempDir Path exports) throws IOException {
        List<CompletableFuture<Void>> clients = new ArrayList<>();
        for (int i = 0; i < WRITERS + READERS; i++) {
            OddData data = new OddData(SEED, i);
            clients.add(repeat(i < WRITERS ? () -> write(data) : () -> look(data)));
        }
        clients.add(repeat(() -> follow(collections.getFirst())));
        try {
            strike(new Random(SEED));
        } finally {
            stopped = true;
        }
        // The stream ends only at a change.
        Await.until(
                "one more change lands",
                () -> submit(new Draft().delete(collections.getFirst(), "k").build(unique("last"))));
        clients.forEach(CompletableFuture::join);

        Map<String, CollectionModel> models = models();
        models.forEach((collection, model) ->
                nodes.members().forEach(node -> readReplica(node, collection, model.revision())));
        seen.forEach(answer -> answer.judge.accept(requireNonNull(models.get(answer.collection))));
        System.out.printf("Compared %d answers, after %d transactions.%n", seen.size(), sent.size());

        int node = (int) (SEED % 5);
        CaughtUp.awaitInEveryFolder(nodes, cluster.client());
        nodes.kill(node);
        landfall("export", nodes.data(node), "--to", exports).succeeded();
        for (var model : models.entrySet()) {
            compareExport(exports.resolve(model.getKey() + ".jsonl"), model.getValue());
        }
    }

    /// The first three come in order, so that a short run has them. A node that stops by itself fails the wait.
    private void strike(Random random) {
        long endNanos = System.nanoTime() + LENGTH.toNanos();
        for (int count = 0; count < 3 || System.nanoTime() - endNanos < 0; count++) {
            awaitWrites(100);
            List<Integer> shuffled = new ArrayList<>(nodes.members());
            Collections.shuffle(shuffled, random);
            List<Integer> some = shuffled.subList(0, random.nextInt(1, 3));
            switch (Fault.values()[count < 3 ? count : random.nextInt(Fault.values().length)]) {
                case WIPE -> restart(some, nodes::wipe);
                case KILL_ALL -> restart(shuffled, _ -> {});
                case POWER_CUT -> {
                    cluster.runTheTimer();
                    restart(shuffled, nodes::forgetPosition);
                }
                case KILL -> restart(some, _ -> awaitWrites(random.nextInt(500)));
                case STOP -> {
                    some.forEach(nodes::stop);
                    cluster.start(some);
                }
                case PAUSE -> {
                    some.forEach(nodes::pause);
                    LockSupport.parkNanos(
                            Duration.ofMillis(random.nextInt(5_000)).toNanos());
                    some.forEach(nodes::resume);
                }
                case RETENTION -> {
                    String kept = "{\"changes\": \"" + List.of(1, 3, 10).get(random.nextInt(3)) + "s\"}";
                    Await.until(
                            "the retention is set",
                            () -> cluster.http(0)
                                            .post("/v1/admin/retention", kept)
                                            .code()
                                    == 200);
                }
            }
            cluster.awaitFullStrength();
        }
        awaitWrites(200);
    }

    private void restart(List<Integer> some, Consumer<Integer> meanwhile) {
        some.forEach(nodes::kill);
        some.forEach(meanwhile);
        cluster.start(some);
    }

    private void awaitWrites(int more) {
        int wanted = outcomes.size() + more;
        Await.until(more + " more transactions end", () -> outcomes.size() >= wanted);
    }

    private CompletableFuture<Void> repeat(Runnable step) {
        Runnable untilStopped = () -> {
            while (!stopped) {
                try {
                    step.run();
                } catch (LandfallException e) {
                    if (e.code() != Status.Code.DEADLINE_EXCEEDED
                            && e.code() != Status.Code.RESOURCE_EXHAUSTED
                            && e.prunedThrough().isEmpty()) {
                        throw e;
                    }
                }
                LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
        };
        return CompletableFuture.runAsync(untilStopped, Thread::startVirtualThread);
    }

    private void write(OddData data) {
        var _ = submit(data.transaction(collections));
    }

    /// Says whether it is known to have committed.
    private boolean submit(Transaction transaction) {
        sent.put(transaction.getId(), transaction);
        Outcome outcome = client.submit(transaction);
        if (!(outcome instanceof Outcome.Pending)) {
            outcomes.put(transaction.getId(), outcome);
            outcome.parts().forEach(part -> confirmed.merge(part.getCollection(), part.getRevision(), Math::max));
        }
        return outcome instanceof Outcome.Committed;
    }

    private void look(OddData data) {
        String collection = collections.get(data.between(0, collections.size() - 1));
        long floor = confirmed.getOrDefault(collection, 0L);
        switch (data.between(0, 3)) {
            case 0 -> scan(collection, floor, data);
            case 1 -> {
                long after = Math.max(0, floor - data.oneOf(data.between(0, 5), data.between(0, 300), (int) floor));
                ChangesRequest request = ChangesRequest.newBuilder()
                        .setCollection(collection)
                        .setAfter(after)
                        .setCluster(clusterId)
                        .setLimit(data.oneOf(1, 5, 40))
                        .setLocal(data.random().nextBoolean())
                        .build();
                ChangesResponse page = client.changes(request);
                assertThat(page.getRevision()).isGreaterThanOrEqualTo(request.getLocal() ? 0 : floor);
                assertThat(page.getChangesCount() > 0 || page.getRevision() <= after)
                        .isTrue();
                sawChanges(collection, after, page.getChangesList());
            }
            default ->
                read(
                        collection,
                        floor,
                        Stream.generate(data::key).limit(data.oneOf(1, 3, 10)).toList());
        }
    }

    private void read(String collection, long floor, List<String> keys) {
        ReadResponse answer;
        try {
            answer = client.read(collection, keys);
        } catch (LandfallException e) {
            if (String.valueOf(e.getMessage()).contains("read fewer at a time")) {
                return;
            }
            throw e;
        }
        long revision = answer.getRevision();
        assertThat(revision).isGreaterThanOrEqualTo(floor);
        List<HashCode> got = digests(answer.getEntriesList());
        seen.add(new Seen(
                collection,
                model -> assertThat(got)
                        .as("a read of %s at revision %d", keys, revision)
                        .isEqualTo(digests(keys.stream()
                                .map(key -> model.at(key, revision))
                                .toList()))));
    }

    private void scan(String collection, long floor, OddData data) {
        ScanRequest request = ScanRequest.newBuilder()
                .setCollection(collection)
                .setLimit(data.oneOf(1, 2, 50, 300))
                .setPrefix(data.between(0, 2) == 0 ? data.beginning() : "")
                .setStart(data.between(0, 2) == 0 ? data.beginning() : "")
                .setEnd(data.between(0, 2) == 0 ? data.beginning() : "")
                .build();
        ScanResponse page = ScanResponse.getDefaultInstance();
        for (int pages = 0; pages == 0 || (pages < 3 && !page.getNextPageToken().isEmpty()); pages++) {
            ByteString from = ByteString.copyFrom(Base64.getUrlDecoder().decode(page.getNextPageToken()));
            page = client.scan(
                    request.toBuilder().setPageToken(page.getNextPageToken()).build());
            long revision = page.getRevision();
            assertThat(revision).isGreaterThanOrEqualTo(floor);
            List<HashCode> got = digests(page.getEntriesList());
            // The last page must leave nothing out.
            int most = got.size() + (page.getNextPageToken().isEmpty() ? 1 : 0);
            seen.add(new Seen(
                    collection,
                    model -> assertThat(got)
                            .as("a scan of %s at revision %d", request, revision)
                            .isEqualTo(digests(model.scan(request, from, revision)
                                    .limit(most)
                                    .toList()))));
        }
    }

    private void follow(String collection) {
        long after = confirmed.getOrDefault(collection, 0L);
        for (var changes = client.followChanges(collection, after, clusterId).iterator();
                !stopped && changes.hasNext(); ) {
            sawChanges(
                    collection,
                    after++,
                    List.of(changes.next().toBuilder().clearCursor().build()));
        }
    }

    private void sawChanges(String collection, long after, List<Change> changes) {
        List<HashCode> got = digests(changes);
        seen.add(new Seen(
                collection,
                model -> assertThat(got)
                        .as("the changes after revision %d", after)
                        .isEqualTo(digests(model.changes(after, got.size())))));
    }

    private void readReplica(int node, String collection, long revision) {
        ChangesRequest.Builder request = ChangesRequest.newBuilder()
                .setCollection(collection)
                .setLocal(true)
                .setCluster(clusterId);
        Await.until("node " + node + " has all of " + collection, () -> {
            try {
                List<Change> changes =
                        cluster.clientOf(node).changes(request.build()).getChangesList();
                sawChanges(collection, request.getAfter(), changes);
                request.setAfter(request.getAfter() + changes.size());
            } catch (LandfallException e) {
                request.setAfter(e.prunedThrough().orElseThrow(() -> e));
            }
            return request.getAfter() >= revision;
        });
    }

    private Map<String, CollectionModel> models() {
        Map<String, List<Landed>> landed =
                collections.stream().collect(Collectors.toMap(name -> name, _ -> new ArrayList<>()));
        sent.forEach((id, transaction) -> {
            Outcome outcome = outcomes.computeIfAbsent(id, cluster.client()::resolve);
            assertThat(outcome).isNotInstanceOf(Outcome.Pending.class);
            for (int i = 0; i < outcome.parts().size(); i++) {
                PartOutcome part = outcome.parts().get(i);
                if (part.getState() == PartOutcome.State.LANDED) {
                    requireNonNull(landed.get(part.getCollection()))
                            .add(new Landed(
                                    part.getRevision(),
                                    id,
                                    transaction.getParts(i).getActionsList()));
                }
            }
        });
        return landed.entrySet().stream().collect(Collectors.toMap(Map.Entry::getKey, parts -> {
            CollectionModel model = new CollectionModel();
            parts.getValue().stream()
                    .sorted(Comparator.comparingLong(Landed::revision))
                    .forEach(part -> model.land(part.revision, part.id, part.actions));
            return model;
        }));
    }

    private static void compareExport(Path file, CollectionModel model) throws IOException {
        List<String> lines = List.of(Files.readString(file, UTF_8).split("\n", 0));
        long revision = Http.json(lines.getFirst()).get("revision").asLong();
        assertThat(revision).isEqualTo(model.revision());
        List<Entry> entries = new ArrayList<>();
        int keysEnd = 1 + Http.json(lines.getLast()).get("keys").asInt();
        assertThat(lines.subList(keysEnd, lines.size() - 1)).allMatch(line -> line.startsWith("{\"group\":"));
        for (String line : lines.subList(1, keysEnd)) {
            Entry.Builder entry = Entry.newBuilder();
            JsonFormat.parser().merge(line, entry);
            entries.add(entry.build());
        }
        assertThat(digests(entries))
                .as("the export %s", file)
                .isEqualTo(digests(model.scan(ScanRequest.getDefaultInstance(), ByteString.EMPTY, revision)
                        .toList()));
    }

    private static List<HashCode> digests(List<? extends Message> messages) {
        return messages.stream()
                .map(message -> Hashing.murmur3_128().hashBytes(message.toByteArray()))
                .toList();
    }
}
