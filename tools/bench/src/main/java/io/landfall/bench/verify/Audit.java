package io.landfall.bench.verify;

import static io.landfall.bench.traffic.Values.hash;

import io.landfall.api.Change;
import io.landfall.api.Entry;
import io.landfall.bench.team.Team;
import io.landfall.bench.traffic.Workload;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.agrona.collections.Long2LongHashMap;

/// Checks every answer of a run against the stored data. Nothing else may write to its collections meanwhile.
///
/// An answer that the data contradicts is wrong. One whose data the cluster would not give is unchecked.
public final class Audit {
    private static final int RESOLVED_AT_ONCE = 5_000;

    private final Landfall landfall;
    private final Pages pages;
    private final Team team;
    private final List<String> collections;
    private final Holdings holdings;
    private final FollowedChanges followed;
    private final Problems problems = new Problems();
    private final Problems unchecked = new Problems();
    private final Map<String, Claims> claims = new ConcurrentHashMap<>();
    private final Answers answers;

    /// Call once the data is loaded. Each generator of a team checks its own share of the collections, with the claims
    /// of all.
    public Audit(Landfall landfall, Workload workload, Team team, Holdings holdings, FollowedChanges followed) {
        this.followed = followed;
        this.landfall = landfall;
        this.pages = new Pages(landfall);
        this.team = team;
        this.collections = workload.collections();
        this.holdings = holdings;
        this.answers = new Answers(claims, problems, unchecked, workload.mayRepeatIds());
        Pages.inParallel(collections, name -> claims.put(name, new Claims(name, pages.revision(name), problems)));
    }

    /// Call before the traffic, if the cluster keeps changes only for so long.
    public void keepAheadOf(Duration retention, FollowedChanges.Sources sources) throws IOException {
        for (Claims own : claimsOf(team.self())) {
            followed.follow(own.collection, own.start, sources, retention);
        }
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

    /// Counts the bookings without an outcome, and the landed parts, reads and conditions of collections that could
    /// not be read back, or that a retention has left no evidence of.
    public Problems unchecked() {
        return unchecked;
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
                settle(batch.get(i), outcomes.get(i), settled);
            }
        }
        answers.judgeDeferred();
    }

    private void settle(Answers.Unsettled pending, CompletableFuture<Outcome> resolved, Consumer<Outcome> settled) {
        String why = "is still pending after the run";
        try {
            Outcome outcome = Pages.await(resolved);
            if (!(outcome instanceof Outcome.Pending)) {
                if (!pending.watch().answered(outcome)) {
                    settled.accept(outcome);
                }
                return;
            }
        } catch (LandfallException e) {
            why = "could not be resolved: " + e.getMessage();
        }
        answers.leaveUndecided(pending);
        unchecked.add(pending.id() + " " + why);
    }

    /// Reads back every collection, compares its replicas, and reports how many collections are done.
    public void check(Replicas replicas, IntConsumer progress) {
        AtomicInteger done = new AtomicInteger();
        team.exchange(
                (to, out) -> {
                    for (Claims theirs : claimsOf(to)) {
                        theirs.write(out);
                        claims.remove(theirs.collection);
                    }
                },
                in -> {
                    for (Claims ours : claimsOf(team.self())) {
                        ours.addFrom(in);
                    }
                });
        // The largest go first, or the check would end with one of them alone.
        List<Claims> largestFirst = claimsOf(team.self()).stream()
                .sorted(Comparator.comparingLong(Claims::size).reversed())
                .toList();
        Pages.inParallel(largestFirst, claimed -> {
            check(claimed, replicas);
            progress.accept(done.incrementAndGet());
        });
    }

    private void check(Claims claimed, Replicas replicas) {
        KeyTable before = holdings.take(claimed.collection);
        Totals totals = Totals.less(before);
        try {
            if (claimed.hasUnnumbered()) {
                number(claimed);
            }
            Replay replay = new Replay(claimed, before, problems);
            Digest digest = new Digest(claimed.start);
            Consumer<Change> changes = digest::add;
            Consumer<Entry> keys = digest::add;
            if (followChanges(claimed, claimed.start, changes.andThen(replay::follow))
                    .isPresent()) {
                digest.pruned = true;
                digest.revision = pages.revision(claimed.collection);
                checkPruned(claimed, new PrunedReplay(claimed, before, totals, problems, unchecked), keys);
            } else {
                replay.changesEnded();
                pages.forEachKey(claimed.collection, "", keys.andThen(replay::compare));
                replay.keysEnded();
            }
            // A booking without an outcome may still land, between the reads of two replicas.
            if (!claimed.hasUndecided()) {
                replicas.compare(claimed.collection, claimed.start, digest, problems);
            }
        } catch (LandfallException e) {
            unchecked.add(
                    claimed.collection + " could not be read back: " + e.getMessage(), Math.max(1, claimed.size()));
        }
    }

    private void number(Claims claimed) {
        Long2LongHashMap revisions = new Long2LongHashMap(0);
        Consumer<Change> note = change -> revisions.put(hash(change.getTransaction()), change.getRevision());
        long after = claimed.start;
        for (OptionalLong pruned; (pruned = followChanges(claimed, after, note)).isPresent(); ) {
            after = pruned.getAsLong();
        }
        claimed.number(revisions::get, after > claimed.start, unchecked);
    }

    private void checkPruned(Claims claimed, PrunedReplay replay, Consumer<Entry> keys) {
        pages.forEachKey(claimed.collection, "", keys.andThen(replay::take));
        replay.keysEnded();
        for (OptionalLong pruned; (pruned = followChanges(claimed, replay.revision(), replay::follow)).isPresent(); ) {
            replay.skipThrough(pruned.getAsLong());
        }
        replay.changesEnded();
    }

    /// Empty if it got to the end. Otherwise a retention has pruned the next changes, through the revision returned.
    private OptionalLong followChanges(Claims claimed, long after, Consumer<Change> visitor) {
        try {
            long from = after == claimed.start ? followed.replay(claimed.collection, after, visitor) : after;
            pages.forEachChange(claimed.collection, from, visitor);
            return OptionalLong.empty();
        } catch (LandfallException e) {
            return OptionalLong.of(e.prunedThrough().orElseThrow(() -> e));
        }
    }

    private List<Claims> claimsOf(int generator) {
        return collections.stream()
                .filter(name -> team.ownerOf(name) == generator)
                .map(claims::get)
                .toList();
    }
}
