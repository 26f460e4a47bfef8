package io.landfall.core.fuzz;

import static io.landfall.core.fuzz.Scene.require;
import static java.util.Objects.requireNonNull;

import io.landfall.core.collection.SavedChanges;
import io.landfall.core.model.Change;
import io.landfall.core.model.Closure;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.model.Value;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/// Holds the replicas and the outcomes to the committed logs, once everything has ended.
final class FinalState {
    /// Holds under a second promise nothing about partials.
    private static final int SHORTEST_PROMISED_HOLD_MILLIS = 1000;

    private record Landed(Attempt attempt, Map<Integer, CommittedLogs.Share> shares) {
        /// At its last staging a transaction holds all its keys, so those moments give a serial order.
        long moment() {
            return shares.values().stream()
                    .mapToLong(share -> share.stagedOrder)
                    .max()
                    .orElseThrow();
        }
    }

    private final Scene scene;
    private final CommittedLogs logs;
    private final Clients clients;
    private final Answers answers;
    private final List<Landed> landed = new ArrayList<>();

    FinalState(Scene scene, Clients clients) {
        this.scene = scene;
        this.clients = clients;
        logs = scene.logs;
        answers = clients.answers;
    }

    void judge() {
        scene.groups.values().forEach(group -> group.members.forEach(member -> judgeReplica(group, member)));
        logs.shares.forEach((ticket, shares) -> {
            if (!shares.isEmpty()) {
                judgeOutcome(ticket, shares);
            }
        });
        judgeNames();
        judgeSerialOrder();
    }

    /// Under a retention time keeps passing in the log, so something is always unsaved.
    private void judgeReplica(Group group, Member member) {
        boolean prunes = scene.mix.limits().retention();
        require(
                member.budget.stagedBytes == 0 && (prunes || member.budget.unsavedBytes == 0),
                "bytes stay counted",
                group.id);
        if (group.isCollection()) {
            List<Change> saved = new ArrayList<>();
            SavedChanges.forEach(member.store.tables, saved::add);
            List<Change> truth = logs.changes(group.id);
            List<Change> kept = prunes ? truth.subList(truth.size() - saved.size(), truth.size()) : truth;
            require(saved.equals(kept), "a replica's history is wrong", group.id);
            Set<Bytes> keys = member.store.tables.of(GroupRows.Table.KEYS).keySet();
            require(keys.equals(logs.states(group.id).getLast().keySet()), "a replica's keys are wrong", group.id);
        }
    }

    private void judgeOutcome(Ticket ticket, Map<Integer, CommittedLogs.Share> shares) {
        TransactionHeader header = shares.values().iterator().next().header;
        Attempt attempt = requireNonNull(clients.attempts.get(header.fingerprint()));
        TransactionOutcome outcome = answers.outcomes.get(attempt.id);
        require(shares.values().stream().noneMatch(share -> share.isOpen), "a part stays open", attempt.id);
        require(outcome != null || answers.expired.contains(attempt.id), "a staged ID has no outcome", attempt.id);
        boolean isWhole = shares.size() == attempt.parts.size()
                && shares.values().stream().allMatch(CommittedLogs.Share::landed);
        require(
                !header.isAtomic()
                        || shares.values().stream()
                                .allMatch(share ->
                                        share.revokedNanos == CommittedLogs.NEVER && share.landed() == isWhole),
                "an atomic transaction is revoked or partial",
                attempt.id);
        if (!isWhole && shares.values().stream().noneMatch(share -> share.revision > 0)) {
            return;
        }
        landed.add(new Landed(attempt, shares));
        if (outcome != null) {
            TransactionOutcome.Kind kind =
                    isWhole ? TransactionOutcome.Kind.COMMITTED : TransactionOutcome.Kind.PARTIAL;
            require(outcome.kind() == kind, "an outcome is wrong", attempt.id, outcome);
            for (TransactionOutcome.Share told : outcome.parts()) {
                require(
                        isTrue(told.partState(), requireNonNull(shares.get(told.collection()))),
                        "a part's outcome is wrong",
                        attempt.id,
                        told);
            }
        }
        require(
                shares.values().stream().allMatch(share -> share.landed() || share.isOvertaken),
                "a partial lacks a part that no rival overtook",
                attempt.id);
        require(
                shares.values().stream()
                        .allMatch(
                                share -> share.landed() || share.rivals.stream().anyMatch(this::mayHaveLanded)),
                "a partial lacks a part whose rivals were all lost",
                attempt.id);
        if (!isWhole && header.holdMillis() >= SHORTEST_PROMISED_HOLD_MILLIS) {
            long holdEndsNanos = requireNonNull(scene.commitSentNanos.get(ticket)) + header.holdNanos();
            require(
                    shares.values().stream().anyMatch(share -> !share.landed() && share.revokedNanos >= holdEndsNanos),
                    "a transaction is partial within its hold",
                    attempt.id);
        }
    }

    /// Nobody can tell of an outcome that has expired.
    private boolean mayHaveLanded(Ticket rival) {
        TransactionId id = requireNonNull(logs.shares.get(rival))
                .values()
                .iterator()
                .next()
                .header
                .id();
        return answers.expired.contains(id)
                || requireNonNull(answers.outcomes.get(id)).landed();
    }

    private static boolean isTrue(PartState told, CommittedLogs.Share share) {
        return share.landed()
                ? told.equals(new PartState.Committed(share.revision))
                : told instanceof PartState.Dropped dropped
                        && Part.decode(dropped.body()).equals(share.part);
    }

    private void judgeNames() {
        Set<Bytes> decided = new HashSet<>(answers.declined);
        Set<TransactionId> ids = new HashSet<>();
        for (Landed one : landed) {
            require(
                    decided.add(one.attempt.id.name()),
                    "a name landed twice, or though it was declined",
                    one.attempt.id);
            ids.add(one.attempt.id);
        }
        answers.outcomes.forEach((id, outcome) ->
                require(!outcome.landed() || ids.contains(id), "an ID is said to have landed, and has not", id));
        for (TransactionId id : answers.committedEarly.keySet()) {
            TransactionOutcome later = answers.outcomes.get(id);
            require(
                    ids.contains(id) && (later == null || later.kind() == TransactionOutcome.Kind.COMMITTED),
                    "an atomic commit was taken back",
                    id);
        }
        answers.closures.forEach((name, closure) -> {
            boolean isRepaired = ids.stream().anyMatch(id -> name.equals(id.repairedName()));
            require((closure instanceof Closure.Repaired) == isRepaired, "a closure is wrong", name, closure);
        });
    }

    /// Replays what landed, one transaction at a time. Checks are compared by value, so provisional ones count too.
    private void judgeSerialOrder() {
        landed.sort(Comparator.comparingLong(Landed::moment));
        Map<Attempt.Key, Value> values = new HashMap<>();
        Map<Integer, Long> revisions = new HashMap<>();
        List<Attempt> soldOut = soldOut();
        for (Landed one : landed) {
            soldOut.removeIf(attempt -> isSoldOut(attempt, values));
            one.shares.forEach((collection, share) -> {
                if (share.landed()) {
                    long revision = revisions.getOrDefault(collection, 0L);
                    long checked = share.part.revision();
                    require(
                            checked == Part.UNCHECKED || checked == revision,
                            "no serial order: a collection had changed",
                            one.attempt.id);
                    share.part.touches().forEach(touch -> replay(one.attempt, collection, touch, values));
                    revisions.put(collection, share.revision > 0 ? revision + 1 : revision);
                }
            });
        }
        soldOut.removeIf(attempt -> isSoldOut(attempt, values));
        require(
                soldOut.isEmpty(),
                "a failed add was true in no state",
                soldOut.stream().map(attempt -> attempt.id).toList());
        values.forEach((key, value) -> {
            KeyState last = logs.states(key.collection()).getLast().getOrDefault(key.key(), KeyState.ABSENT);
            require(last.value().equals(value), "no serial order: a key ends with another value", key);
        });
    }

    /// The attempts that were lost for good because an add failed. Another caller may have used the same ID.
    private List<Attempt> soldOut() {
        List<Attempt> soldOut = new ArrayList<>();
        clients.attempts.forEach((fingerprint, attempt) -> {
            TransactionOutcome outcome = answers.outcomes.get(attempt.id);
            if (outcome != null
                    && outcome.reason().isFailedAdd()
                    && outcome.stamp().call() == fingerprint) {
                soldOut.add(attempt);
            }
        });
        return soldOut;
    }

    /// Whether all that it read holds in this state, and one of its adds does not fit.
    private static boolean isSoldOut(Attempt attempt, Map<Attempt.Key, Value> values) {
        Function<Attempt.Key, Value> state = key -> values.getOrDefault(key, Value.absent());
        return attempt.saw.entrySet().stream()
                        .allMatch(read -> state.apply(read.getKey()).equals(read.getValue()))
                && attempt.parts.entrySet().stream()
                        .anyMatch(part -> part.getValue().touches().stream()
                                .anyMatch(touch -> CommittedLogs.after(
                                                touch, state.apply(new Attempt.Key(part.getKey(), touch.key())))
                                        .isEmpty()));
    }

    private static void replay(Attempt attempt, int collection, Part.Touch touch, Map<Attempt.Key, Value> values) {
        var key = new Attempt.Key(collection, touch.key());
        Value before = values.getOrDefault(key, Value.absent());
        require(
                !touch.checks() || before.equals(attempt.saw.get(key)),
                "no serial order: a key had changed",
                attempt.id,
                key);
        Optional<Value> after = CommittedLogs.after(touch, before);
        require(after.isPresent(), "no serial order: a bound is broken", attempt.id, key);
        values.put(key, after.orElseThrow());
    }
}
