package io.landfall.bench;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.UnsafeByteOperations;
import io.landfall.api.Entry;
import io.landfall.bench.team.Team;
import io.landfall.bench.traffic.Values;
import io.landfall.bench.traffic.Workload;
import io.landfall.bench.traffic.Workload.Load;
import io.landfall.client.AsyncLandfall;
import io.landfall.client.AsyncTx;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/// Creates a workload's collections and loads its data, in large transactions of one part each.
final class Setup {
    private static final int BATCH_KEYS = 5_000;
    private static final int BATCH_BYTES = 256 << 10;
    private static final int BATCHES_IN_FLIGHT = 48;
    private static final int CREATED_AT_ONCE = 500;

    private static final class Batch {
        final List<Load> loads = new ArrayList<>();
        long bytes;
    }

    private final AsyncLandfall landfall;
    private final BiConsumer<String, Entry> stored;
    private final Consumer<String> progress;
    private final Map<String, Batch> filling = new HashMap<>();
    /// A collection's batches go one after another, so that the last value for a key wins.
    private final Map<String, CompletableFuture<?>> latest = new HashMap<>();

    private final Semaphore room = new Semaphore(BATCHES_IN_FLIGHT);
    private final AtomicLong loaded = new AtomicLong();
    private final AtomicLong repeats = new AtomicLong();

    private Setup(Landfall landfall, BiConsumer<String, Entry> stored, Consumer<String> progress) {
        this.landfall = landfall.async().withDeadline(Duration.ofMinutes(2));
        this.stored = stored;
        this.progress = progress;
    }

    static void create(Landfall landfall, Workload workload, Team team) {
        List<String> collections = team.self() == 0 ? workload.collections() : List.of();
        AsyncLandfall patient = landfall.async().withDeadline(Duration.ofMinutes(2));
        for (int from = 0; from < collections.size(); from += CREATED_AT_ONCE) {
            collections.stream()
                    .skip(from)
                    .limit(CREATED_AT_ONCE)
                    .map(patient::createCollection)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        team.meet();
    }

    /// Loads this generator's share of the collections, and returns once every generator has.
    ///
    /// @param stored is told of each key's entry, by its collection, in order and on any thread
    /// @param progress is told how far it has come, in a sentence
    static void load(
            Landfall landfall,
            Workload workload,
            Team team,
            BiConsumer<String, Entry> stored,
            Consumer<String> progress) {
        Setup setup = new Setup(landfall, stored, progress);
        workload.forEachLoad(load -> {
            if (team.owns(load.collection())) {
                setup.add(load);
            }
        });
        List.copyOf(setup.filling.keySet()).forEach(setup::send);
        setup.latest.values().forEach(CompletableFuture::join);
        team.meet();
    }

    private void add(Load load) {
        long bytes = 3L * load.key().length() + (load.isInteger() ? 0 : load.amount()) + 20;
        Batch batch = filling.get(load.collection());
        if (batch != null && (batch.loads.size() == BATCH_KEYS || batch.bytes + bytes > BATCH_BYTES)) {
            send(load.collection());
        }
        batch = filling.computeIfAbsent(load.collection(), _ -> new Batch());
        batch.loads.add(load);
        batch.bytes += bytes;
    }

    private void send(String collection) {
        Batch batch = requireNonNull(filling.remove(collection));
        room.acquireUninterruptibly();
        var earlier = latest.getOrDefault(collection, CompletableFuture.completedFuture(null));
        if (earlier.isCompletedExceptionally()) {
            earlier.join();
        }
        latest.put(
                collection,
                earlier.thenComposeAsync(_ -> write(collection, batch.loads)).whenComplete((_, _) -> room.release()));
    }

    /// Values are made and hashed on the common pool, since the client has few threads.
    private CompletableFuture<Void> write(String collection, List<Load> loads) {
        String name = "load-" + UUID.randomUUID();
        List<Entry.Builder> entries = new ArrayList<>(loads.size());
        return landfall.transact(name, tx -> {
                    repeats.addAndGet(entries.isEmpty() ? 0 : 1);
                    entries.clear();
                    loads.forEach(load -> entries.add(put(tx, name, load)));
                    return CompletableFuture.completedFuture(null);
                })
                .thenCompose(this::withRevisions)
                .thenAcceptAsync(outcome -> {
                    if (!(outcome instanceof Outcome.Committed)) {
                        throw new IllegalStateException("the data could not be loaded: " + outcome);
                    }
                    long revision = outcome.parts().getFirst().getRevision();
                    for (Entry.Builder entry : entries) {
                        stored.accept(
                                collection,
                                entry.setRevision(revision)
                                        .setTransaction(outcome.id())
                                        .build());
                    }
                    progress.accept(String.format(
                            Locale.ROOT,
                            "Loaded %,d keys of this generator's share, and sent %,d batches again.",
                            loaded.addAndGet(loads.size()),
                            repeats.get()));
                });
    }

    /// Each lookup waits for them.
    private CompletableFuture<Outcome> withRevisions(Outcome outcome) {
        return outcome instanceof Outcome.Committed commit && !commit.hasRevisions()
                ? landfall.lookup(outcome.id()).thenCompose(found -> withRevisions(found.orElseThrow()))
                : CompletableFuture.completedFuture(outcome);
    }

    private static Entry.Builder put(AsyncTx tx, String name, Load load) {
        Entry.Builder entry = Entry.newBuilder().setKey(load.key());
        if (load.isInteger()) {
            tx.put(load.collection(), load.key(), load.amount());
            return entry.setInt(load.amount());
        }
        byte[] value = Values.of(name, load.key(), (int) load.amount());
        tx.put(load.collection(), load.key(), value);
        return entry.setBytes(UnsafeByteOperations.unsafeWrap(value));
    }
}
