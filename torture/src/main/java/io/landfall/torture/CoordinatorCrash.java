package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.committed;
import static io.landfall.torture.Requests.duration;
import static io.landfall.torture.Requests.insert;
import static io.landfall.torture.Requests.isFinal;
import static io.landfall.torture.Requests.lookup;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.read;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Faults;
import io.landfall.api.Faults.Stall.Step;
import io.landfall.api.NodeStatus;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.PartOutcome;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/// Strands thousands of staged transactions on one coordinator, takes it away with their clients, and then only
/// watches: a lookup, unlike a resend or a resolve, gives the cluster no help.
final class CoordinatorCrash {
    /// With two shards, half of all names go to one coordinator, so the work is staged well within a default hold.
    static final int LEDGER_SHARDS = 2;

    private static final String SHARD = "ledger/0";
    private static final int STAGED = 5000;
    private static final int HALF_LANDED = 300;
    private static final int NEVER_BEGUN = 500;
    private static final int STAGING_RATE = 3000;
    private static final int RIVAL_RATE = 300;
    /// Lets even a slow machine demand that a transaction which has begun to land is not partial.
    private static final Duration LONG_HOLD = Duration.ofSeconds(60);

    enum Variant {
        KILLED,
        SUCCESSOR_DIES,
        PAUSED
    }

    private final Run run;
    private final Nodes nodes;
    private final Recorder recorder;
    private final Variant variant;
    private final Findings findings;
    private final List<String> stalled;
    private final String open;
    private final List<Transaction> stranded = new ArrayList<>();
    private final Map<String, Operation> outcomes = new ConcurrentHashMap<>();
    private volatile boolean ledgerStalled;

    CoordinatorCrash(Run run, Nodes nodes, Variant variant) {
        this.run = run;
        this.nodes = nodes;
        this.variant = variant;
        recorder = run.recorder();
        findings = run.promise(
                "successor-finishes", "Thousands of stranded transactions end by themselves, and none is partial.");
        stalled = run.createCollections("stalled", 6);
        open = run.createCollections("open", 1).getFirst();
    }

    void play() {
        var others = new MixedClients(run);
        try (var _ = Traffic.start(run.plan().rate() / 3, run.splitRandom(), others)) {
            Crowd.sleepMillis(3000);
            int coordinator = leaderOtherThan(-1);
            Faults commits = Nodes.stall(Step.COMMIT, stalled);
            nodes.inject(this, "stall COMMIT", List.of(coordinator), commits);
            strand(coordinator, "staged", STAGED, this::booking);
            strand(
                    coordinator,
                    "half_landed",
                    HALF_LANDED,
                    (id, random) -> booking(id, random)
                            .setHold(duration(LONG_HOLD))
                            .addParts(insert(open, "order/" + id, "landed")));
            nodes.inject(
                    this,
                    "stall LEDGER_WRITE",
                    List.of(coordinator),
                    Nodes.stall(Step.LEDGER_WRITE).toBuilder()
                            .mergeFrom(commits)
                            .build());
            ledgerStalled = true;
            strand(coordinator, "never_begun", NEVER_BEGUN, this::booking);
            long held = nodes.cluster()
                    .status(coordinator)
                    .map(NodeStatus::getOpenTransactions)
                    .orElse(0L);
            findings.require(held >= STAGED, "the coordinator held only %s transactions", held);

            removeAndWatch(coordinator);
            long commitsBefore = others.commits();
            findings.require(run.await(() -> others.commits() > commitsBefore + 100), "other traffic stopped");
            Crowd.forEach(stranded.subList(0, Math.min(stranded.size(), STAGED)), this::readBack);
            if (variant == Variant.PAUSED) {
                nodes.resume();
                nodes.inject(this, "let the old coordinator speak", Map.of());
                Crowd.sleepMillis(3000);
            }
        }
    }

    private Transaction.Builder booking(String id, RandomGenerator random) {
        var transaction = Transaction.newBuilder().setId(id);
        random.ints(0, stalled.size())
                .distinct()
                .limit(2)
                .mapToObj(stalled::get)
                .forEach(collection -> transaction.addParts(insert(collection, "order/" + id, "booked").toBuilder()
                        .addActions(add(Parts.counter(random), 1))));
        return transaction;
    }

    private interface Maker {
        Transaction.Builder make(String id, RandomGenerator random);
    }

    /// Submits until enough are stuck with every part staged. Those of the other shard just commit. All go through the
    /// coordinator's own node, so that no other node can resend them later.
    private void strand(int coordinator, String kind, int count, Maker maker) {
        var stuck = new ConcurrentLinkedQueue<Transaction>();
        var inFlight = new AtomicLong();
        long endNanos = recorder.nowNanos() + run.plan().patience().toNanos();
        try (var _ = Traffic.start(STAGING_RATE, run.splitRandom(), (number, random) -> {
            if (inFlight.incrementAndGet() + stuck.size() <= count + count / 10) {
                Transaction transaction = maker.make(run.name() + "-" + kind + "-" + number, random)
                        .build();
                if (staysStaged(coordinator, transaction, endNanos)) {
                    stuck.add(transaction);
                }
            }
            inFlight.decrementAndGet();
        })) {
            findings.require(
                    run.await(() -> stuck.size() >= count),
                    "only %s transactions were stranded as %s",
                    stuck.size(),
                    kind);
        }
        run.note(stuck.size() + " stranded as " + kind);
        run.count("stranded_" + kind, stuck.size());
        stranded.addAll(stuck);
    }

    /// One answer could catch a transaction of the other shard just before its commit, so it takes two.
    private boolean staysStaged(int coordinator, Transaction transaction, long endNanos) {
        for (int round = 0, seen = 0; seen < 2; round++) {
            Operation result = recorder.ask(coordinator, submit(transaction).setDeadlineMillis(500));
            if (isFinal(result) || recorder.nowNanos() > endNanos) {
                return false;
            }
            if (saysStaged(result.heard().getOutcome())
                    || (ledgerStalled && (seen > 0 || blocksARival(transaction, round)))) {
                seen++;
            } else {
                Crowd.sleepMillis(100);
            }
        }
        return true;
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
    private boolean blocksARival(Transaction transaction, int round) {
        Part first = transaction.getParts(0);
        for (int i = 0; i < 4; i++) {
            Operation probe = recorder.ask(submit(Transaction.newBuilder()
                            .setId(transaction.getId() + "-probe-" + round + "-" + i)
                            .setTimeout(duration(Duration.ofMillis(200)))
                            .addParts(part(first.getCollection()).addAllChecks(first.getChecksList()))
                            .build())
                    .setDeadlineMillis(600));
            if (isFinal(probe)) {
                return !committed(probe);
            }
        }
        return false;
    }

    private void removeAndWatch(int coordinator) {
        List<Integer> survivors =
                nodes.all().stream().filter(node -> node != coordinator).toList();
        if (variant == Variant.SUCCESSOR_DIES) {
            nodes.inject(SHARD, "stall some COMMITs", survivors, Nodes.stall(Step.COMMIT, stalled.subList(0, 2)));
        }
        long goneNanos = recorder.nowNanos();
        if (variant == Variant.PAUSED) {
            nodes.pause(List.of(coordinator));
        } else {
            nodes.kill(List.of(coordinator));
        }
        try (var _ = Traffic.start(RIVAL_RATE, run.splitRandom(), this::rival);
                var watchers = new Crowd()) {
            for (int i = 0; i < stranded.size(); i++) {
                String id = stranded.get(i).getId();
                int first = i;
                watchers.start(() -> watch(id, survivors, first));
            }
            if (variant == Variant.SUCCESSOR_DIES) {
                var _ = run.await(() -> outcomes.size() >= STAGED / 4);
                nodes.kill(List.of(leaderOtherThan(coordinator)));
                int left = stranded.size() - outcomes.size();
                run.count("stranded_again", left);
                findings.require(left >= STAGED / 4, "the successor died with only %s left", left);
                nodes.inject(SHARD, "end of the stall", Map.of());
            }
        }
        judge(goneNanos);
    }

    private void watch(String id, List<Integer> survivors, int first) {
        long endNanos = recorder.nowNanos() + run.plan().patience().toNanos();
        for (int i = first; recorder.nowNanos() < endNanos; i++) {
            Operation result = recorder.ask(survivors.get(i % survivors.size()), lookup(id, Duration.ofSeconds(2)));
            if (isFinal(result)) {
                outcomes.put(id, result);
                return;
            }
            Crowd.sleepMillis(100);
        }
    }

    /// Goes for a stranded transaction's key, so that a reservation that ended too soon shows as a partial.
    private void rival(long number, RandomGenerator random) {
        Transaction target = stranded.get(random.nextInt(stranded.size()));
        Part part = insert(target.getParts(0).getCollection(), "order/" + target.getId(), "taken");
        recorder.ask(submit(Transaction.newBuilder()
                .setId(run.name() + "-rival-" + number)
                .addParts(part)
                .build()));
    }

    private void readBack(Transaction transaction) {
        recorder.ask(read(transaction.getParts(0).getCollection(), "order/" + transaction.getId()));
    }

    private void judge(long goneNanos) {
        for (Transaction transaction : stranded) {
            Operation last = outcomes.get(transaction.getId());
            Outcome.Kind kind = last == null
                    ? Outcome.Kind.PENDING
                    : last.heard().getOutcome().getOutcome();
            findings.require(
                    kind == Outcome.Kind.COMMITTED || kind == Outcome.Kind.LOST, "%s is %s", transaction.getId(), kind);
            run.count("stranded_then_" + kind.name().toLowerCase(Locale.ROOT), 1);
        }
        long lastNanos =
                outcomes.values().stream().mapToLong(Operation::endNanos).max().orElse(goneNanos);
        long millis = Duration.ofNanos(lastNanos - goneNanos).toMillis();
        run.count("stranded_until_last_outcome_ms", millis);
        run.note(outcomes.size() + " of " + stranded.size() + " had an outcome after " + millis + " ms");
    }

    private int leaderOtherThan(int node) {
        Supplier<Optional<Integer>> leader = () -> run.watch().leaderOf(SHARD).filter(found -> found != node);
        var _ = run.await(() -> leader.get().isPresent());
        return leader.get()
                .orElseThrow(() -> new IllegalStateException(
                        SHARD + " has no leader: " + run.watch().describe()));
    }
}
