package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.duration;
import static io.landfall.torture.Requests.insert;
import static io.landfall.torture.Requests.isFinal;
import static io.landfall.torture.Requests.lookup;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Faults;
import io.landfall.api.Faults.Stall.Step;
import io.landfall.api.GroupStatus;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/// Leaves transactions stuck on one coordinator in three ways: staged everywhere, landed in one collection, and staged
/// without a durable BEGIN. Each counts only once the API has shown it to be so.
final class Stranding {
    private static final int STAGED = 5000;
    private static final int HALF_LANDED = 300;
    private static final int NEVER_BEGUN = 500;
    private static final int RATE = 3000;
    private static final int MOST_TRIES = 4;
    /// Slows the submits to what a small machine can stage.
    private static final int MAX_IN_FLIGHT = 1200;
    /// Lets even a slow machine demand that a transaction which has begun to land is not partial.
    private static final Duration LONG_HOLD = Duration.ofSeconds(60);

    private record Coordinator(int node, long term) {}

    private final Run run;
    private final Nodes nodes;
    private final Recorder recorder;
    private final Findings findings;
    private final List<String> stalled;
    private final String open;
    private final Map<String, List<Transaction>> stuckByKind = new LinkedHashMap<>();
    private int tries;

    /// @param stalled the collections that get no COMMIT
    /// @param open one that does
    Stranding(Run run, Nodes nodes, Findings findings, List<String> stalled, String open) {
        this.run = run;
        this.nodes = nodes;
        this.findings = findings;
        this.stalled = stalled;
        this.open = open;
        recorder = run.recorder();
    }

    List<Transaction> stranded() {
        return stuckByKind.values().stream().flatMap(List::stream).toList();
    }

    /// Returns the node that is left with them. If the shard changes its leader meanwhile, the next one finishes the
    /// work too soon, so that is let end and other work is stranded.
    int strandOnLeaderOf(String shard) {
        Coordinator coordinator = strand(shard);
        while (termOf(shard) != coordinator.term && ++tries < MOST_TRIES) {
            run.note(shard + " has changed its leader, so the scene is set again");
            nodes.heal();
            var _ = run.await(() ->
                    run.watch().statuses().stream().allMatch(status -> status.getOpenTransactions() < STAGED / 10));
            coordinator = strand(shard);
        }
        require("staged", STAGED);
        require("half_landed", HALF_LANDED);
        require("never_begun", NEVER_BEGUN);
        long held = nodes.cluster()
                .status(coordinator.node)
                .map(NodeStatus::getOpenTransactions)
                .orElse(0L);
        findings.require(held >= STAGED, "the coordinator held only %s transactions", held);
        return coordinator.node;
    }

    /// Every node stalls at first, since leaders may move while the work builds up.
    private Coordinator strand(String shard) {
        stuckByKind.clear();
        Faults commits = Nodes.stall(Step.COMMIT, stalled);
        nodes.inject(this, "stall COMMIT", nodes.all(), commits);
        List<Transaction> staged = submitUntilStuck(
                "staged", STAGED * CoordinatorCrash.LEDGER_SHARDS, this::booking, this::isStaged, () -> false);
        List<Transaction> halfLanded = submitUntilStuck(
                "half-landed",
                HALF_LANDED * (CoordinatorCrash.LEDGER_SHARDS + 1),
                this::halfLanding,
                this::isStaged,
                () -> false);

        long term = termOf(shard);
        int coordinator = run.awaitLeader(shard, -1);
        nodes.inject(this, "keep stalling COMMIT", List.of(coordinator), commits);
        var _ = run.await(() -> run.watch().statuses().stream()
                .allMatch(status ->
                        status.getSelf().getId() == coordinator || status.getOpenTransactions() < STAGED / 10));
        stuckByKind.put("staged", stillStuck(staged));
        stuckByKind.put("half_landed", stillStuck(halfLanded));

        nodes.inject(Step.LEDGER_WRITE, "stall LEDGER_WRITE", List.of(coordinator), Nodes.stall(Step.LEDGER_WRITE));
        stuckByKind.put(
                "never_begun",
                submitUntilStuck(
                        "never-begun",
                        NEVER_BEGUN,
                        this::booking,
                        transaction -> isStagedUnbound(coordinator, transaction),
                        () -> termOf(shard) != term));
        return new Coordinator(coordinator, term);
    }

    private long termOf(String shard) {
        return run.watch().statuses().stream()
                .flatMap(status -> status.getGroupsList().stream())
                .filter(group -> group.getName().equals(shard))
                .mapToLong(GroupStatus::getTerm)
                .max()
                .orElse(0);
    }

    private void require(String kind, int required) {
        List<Transaction> stuck = stuckByKind.getOrDefault(kind, List.of());
        findings.require(stuck.size() >= required, "only %s transactions were stranded as %s", stuck.size(), kind);
        run.note(stuck.size() + " stranded as " + kind);
        run.count("stranded_" + kind, stuck.size());
    }

    private Transaction.Builder booking(String id, RandomGenerator random) {
        var transaction = Transaction.newBuilder().setId(id);
        random.ints(0, stalled.size())
                .distinct()
                .limit(2)
                .mapToObj(stalled::get)
                .forEach(collection -> transaction.addParts(insert(collection, "order/" + id, "booked").toBuilder()
                        .addActions(add(RandomParts.counter(random), 1))));
        return transaction;
    }

    private Transaction.Builder halfLanding(String id, RandomGenerator random) {
        return booking(id, random).setHold(duration(LONG_HOLD)).addParts(insert(open, "order/" + id, "landed"));
    }

    /// Goes a tenth past the count, because names do not fall evenly on the shards.
    private List<Transaction> submitUntilStuck(
            String kind,
            int count,
            BiFunction<String, RandomGenerator, Transaction.Builder> maker,
            Predicate<Transaction> getsStuck,
            BooleanSupplier isInVain) {
        var stuck = new ConcurrentLinkedQueue<Transaction>();
        var wanted = new Semaphore(count + count / 10);
        var room = new Semaphore(MAX_IN_FLIGHT);
        try (var _ = Traffic.start(RATE, run.splitRandom(), (number, random) -> {
            if (!room.tryAcquire()) {
                return;
            }
            if (wanted.tryAcquire()) {
                Transaction transaction = maker.apply(run.name() + "-" + kind + "-" + tries + "-" + number, random)
                        .build();
                if (getsStuck.test(transaction)) {
                    stuck.add(transaction);
                } else {
                    wanted.release();
                }
            }
            room.release();
        })) {
            var _ = run.await(() -> stuck.size() >= count + count / 10 || isInVain.getAsBoolean());
        }
        return List.copyOf(stuck);
    }

    private boolean isStaged(Transaction transaction) {
        for (int millis = 300; millis < 10_000; millis *= 2) {
            Operation result = recorder.ask(submit(transaction).setDeadlineMillis(millis));
            if (isFinal(result) || saysStaged(result.heard().getOutcome())) {
                return !isFinal(result);
            }
        }
        return false;
    }

    private List<Transaction> stillStuck(List<Transaction> transactions) {
        var stuck = new ConcurrentLinkedQueue<Transaction>();
        var room = new Semaphore(MAX_IN_FLIGHT);
        Crowd.forEach(transactions, transaction -> {
            room.acquireUninterruptibly();
            if (saysStaged(
                    recorder.ask(lookup(transaction.getId(), Duration.ZERO).setDeadlineMillis(15_000))
                            .heard()
                            .getOutcome())) {
                stuck.add(transaction);
            }
            room.release();
        });
        return List.copyOf(stuck);
    }

    /// It goes through the coordinator's own node, so that no other node can resend it later. The last submit weeds out
    /// a transaction of the other shard that was merely slow.
    private boolean isStagedUnbound(int coordinator, Transaction transaction) {
        BooleanSupplier unfinished =
                () -> !isFinal(recorder.ask(coordinator, submit(transaction).setDeadlineMillis(500)));
        for (int round = 0; round < 5 && unfinished.getAsBoolean(); round++) {
            String probes = transaction.getId() + "-probe-" + round;
            if (transaction.getPartsList().stream().allMatch(part -> blocksARival(part, probes))) {
                return unfinished.getAsBoolean();
            }
        }
        return false;
    }

    private boolean saysStaged(Outcome pending) {
        return pending.getPartsCount() > 0
                && pending.getPartsList().stream()
                        .allMatch(part -> part.getState()
                                == (part.getCollection().equals(open)
                                        ? PartOutcome.State.LANDED
                                        : PartOutcome.State.STAGED));
    }

    /// A ticket that is not bound tells nothing about itself. But only its reservation can hold up a check of its own
    /// key. Half of these probes get stuck in the stalled shard themselves, so it tries a few.
    private boolean blocksARival(Part staged, String probes) {
        for (int i = 0; i < 4; i++) {
            Operation probe = recorder.ask(submit(Transaction.newBuilder()
                            .setId(probes + "-" + staged.getCollection() + "-" + i)
                            .setTimeout(duration(Duration.ofMillis(200)))
                            .addParts(part(staged.getCollection()).addAllChecks(staged.getChecksList()))
                            .build())
                    .setDeadlineMillis(600));
            if (isFinal(probe)) {
                Reason reason = probe.heard().getOutcome().getReason();
                return reason == Reason.TIMED_OUT || reason == Reason.BUSY;
            }
        }
        return false;
    }
}
