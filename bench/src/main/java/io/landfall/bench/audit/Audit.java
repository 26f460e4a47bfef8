package io.landfall.bench.audit;

import io.landfall.api.ScanRequest;
import io.landfall.bench.team.Team;
import io.landfall.bench.traffic.Workload;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/// Checks every answer of a run against the stored data. Nothing else may write to its collections meanwhile.
public final class Audit {
    /// Each spends most of its time waiting for a page, so a larger cluster can serve more of them.
    private static final int COLLECTIONS_PER_THREAD = 25;

    private static final int FEWEST_THREADS = 4;
    private static final int MOST_THREADS = 48;
    private static final int RESOLVED_AT_ONCE = 5_000;

    private final Landfall landfall;
    private final Team team;
    private final List<String> collections;
    private final Problems problems = new Problems();
    private final Map<String, Claims> claims = new ConcurrentHashMap<>();
    private final Answers answers;

    /// Notes what the collections hold now.
    public Audit(Landfall landfall, Workload workload) {
        this(landfall, workload, Team.alone());
    }

    /// Each generator of a team notes and checks its own share of the collections, with the claims of all.
    public Audit(Landfall landfall, Workload workload, Team team) {
        this.landfall = landfall;
        this.team = team;
        this.collections = workload.collections();
        this.answers = new Answers(claims, problems, workload.mayRepeatIds());
        inParallel(workload.collections(), collection -> {
            var firstKey = ScanRequest.newBuilder().setCollection(collection).setLimit(1);
            Claims claimed =
                    new Claims(collection, landfall.scan(firstKey.build()).getRevision(), problems);
            for (String prefix : claimed.start == 0 || !team.owns(collection)
                    ? List.<String>of()
                    : workload.prefixesThatMatter(collection)) {
                landfall.scan(collection, prefix).forEach(claimed::heldBefore);
            }
            claims.put(collection, claimed);
        });
    }

    /// Whether an earlier run used this ID. If so, bookings that it finished are repeats, and must have no effect.
    public boolean noticeEarlierRun(String firstId) {
        boolean known = landfall.lookup(firstId).isPresent();
        if (known) {
            answers.ranBefore();
        }
        return known;
    }

    public Witness witness() {
        return answers;
    }

    public Problems problems() {
        return problems;
    }

    /// Resolves every booking that was left pending, and passes on what became of it.
    public void settle(Consumer<Outcome> settled) {
        List<Answers.Unsettled> pending = answers.takeUnsettled();
        for (int from = 0; from < pending.size(); from += RESOLVED_AT_ONCE) {
            var batch = pending.subList(from, Math.min(pending.size(), from + RESOLVED_AT_ONCE));
            var outcomes = batch.stream()
                    .map(one -> landfall.async().resolve(one.id()))
                    .toList();
            for (int i = 0; i < batch.size(); i++) {
                Outcome outcome = outcomes.get(i).join();
                if (outcome instanceof Outcome.Pending) {
                    problems.add(outcome.id() + " is still pending after the run, and so cannot be checked");
                } else if (!batch.get(i).watch().answered(outcome)) {
                    settled.accept(outcome);
                }
            }
        }
    }

    /// Reads back every collection, and reports how many are done.
    public void check(IntConsumer progress) {
        AtomicInteger done = new AtomicInteger();
        team.exchange(
                (to, out) -> {
                    for (Claims theirs : claimsOf(to)) {
                        theirs.write(out);
                    }
                },
                in -> {
                    for (Claims ours : claimsOf(team.self())) {
                        ours.addFrom(in);
                    }
                });
        inParallel(claimsOf(team.self()), claimed -> {
            try {
                Replay replay = new Replay(claimed, problems);
                replay.followChanges(landfall.changes(claimed.collection, claimed.start));
                replay.compareKeys(landfall.scan(claimed.collection, ""));
            } catch (LandfallException e) {
                problems.add(claimed.collection + " could not be read back: " + e.getMessage());
            }
            progress.accept(done.incrementAndGet());
        });
    }

    private List<Claims> claimsOf(int generator) {
        return collections.stream()
                .filter(name -> team.ownerOf(name) == generator)
                .map(claims::get)
                .toList();
    }

    private <T> void inParallel(Collection<T> items, Consumer<T> task) {
        var threads = Executors.newFixedThreadPool(
                Math.clamp(collections.size() / COLLECTIONS_PER_THREAD, FEWEST_THREADS, MOST_THREADS),
                Thread.ofPlatform().daemon().factory());
        try {
            items.stream()
                    .map(item -> CompletableFuture.runAsync(() -> task.accept(item), threads))
                    .toList()
                    .forEach(CompletableFuture::join);
        } finally {
            threads.shutdownNow();
        }
    }
}
