package io.landfall.bench;

import io.landfall.bench.team.Team;
import io.landfall.bench.traffic.Values;
import io.landfall.bench.traffic.Workload;
import io.landfall.bench.traffic.Workload.Load;
import io.landfall.client.AsyncLandfall;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/// Creates a workload's collections and loads its data, in large transactions of one part each.
final class Setup {
    private static final int BATCH_KEYS = 5_000;
    private static final int BATCH_BYTES = 256 << 10;
    private static final int BATCHES_IN_FLIGHT = 16;
    private static final int CREATED_AT_ONCE = 500;

    private static final class Batch {
        final List<Load> loads = new ArrayList<>();
        long bytes;
    }

    private final AsyncLandfall landfall;
    private final LongConsumer progress;
    private final Map<String, Batch> filling = new HashMap<>();
    /// A collection's batches go one after another, so that the last value for a key wins.
    private final Map<String, CompletableFuture<Integer>> latest = new HashMap<>();
    private final Queue<CompletableFuture<Integer>> inFlight = new ArrayDeque<>();
    private long loaded;

    private Setup(Landfall landfall, LongConsumer progress) {
        this.landfall = landfall.async().withDeadline(Duration.ofMinutes(2));
        this.progress = progress;
    }

    /// Reports how many keys have been loaded.
    static void run(Landfall landfall, Workload workload, Team team, LongConsumer progress) {
        Setup setup = new Setup(landfall, progress);
        if (team.self() == 0) {
            setup.create(workload.collections());
        }
        team.meet();
        workload.forEachLoad(load -> {
            if (team.owns(load.collection())) {
                setup.add(load);
            }
        });
        List.copyOf(setup.filling.keySet()).forEach(setup::send);
        setup.awaitAllBut(0);
        team.meet();
    }

    private void create(List<String> collections) {
        for (int from = 0; from < collections.size(); from += CREATED_AT_ONCE) {
            collections.stream()
                    .skip(from)
                    .limit(CREATED_AT_ONCE)
                    .map(landfall::createCollection)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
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
        Batch batch = filling.remove(collection);
        if (batch != null) {
            var earlier = latest.getOrDefault(collection, CompletableFuture.completedFuture(0));
            var sent = earlier.thenCompose(_ -> write(batch.loads));
            latest.put(collection, sent);
            inFlight.add(sent);
            awaitAllBut(BATCHES_IN_FLIGHT);
        }
    }

    private CompletableFuture<Integer> write(List<Load> loads) {
        String name = "load-" + UUID.randomUUID();
        return landfall.transact(name, tx -> {
                    for (Load load : loads) {
                        if (load.isInteger()) {
                            tx.put(load.collection(), load.key(), load.amount());
                        } else {
                            tx.put(load.collection(), load.key(), Values.of(name, load.key(), (int) load.amount()));
                        }
                    }
                    return CompletableFuture.completedFuture(null);
                })
                .thenApply(outcome -> {
                    if (outcome instanceof Outcome.Committed) {
                        return loads.size();
                    }
                    throw new IllegalStateException("the data could not be loaded: " + outcome);
                });
    }

    private void awaitAllBut(int count) {
        while (inFlight.size() > count) {
            loaded += inFlight.remove().join();
            progress.accept(loaded);
        }
    }
}
