package io.landfall.torture;

import static io.landfall.torture.Requests.insert;
import static io.landfall.torture.Requests.isFinal;
import static io.landfall.torture.Requests.lookup;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.read;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Faults.Stall.Step;
import io.landfall.api.Outcome;
import io.landfall.api.Part;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import io.landfall.checker.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/// Strands thousands of staged transactions on one coordinator, takes it away with their clients, and then only
/// watches: a lookup, unlike a resend or a resolve, gives the cluster no help.
final class CoordinatorCrash {
    /// With two shards, half of all names go to one coordinator, so the work is staged well within a default hold.
    static final int LEDGER_SHARDS = 2;

    private static final String SHARD = "ledger/0";
    private static final int RIVAL_RATE = 300;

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
            var stranding = new Stranding(run, nodes, findings, stalled, open);
            int coordinator = stranding.strandOnLeaderOf(SHARD);
            stranded.addAll(stranding.stranded());
            removeAndWatch(coordinator);
            long commitsBefore = others.commits();
            findings.require(run.await(() -> others.commits() > commitsBefore + 100), "other traffic stopped");
            Crowd.forEach(stranded, this::readBack);
            if (variant == Variant.PAUSED) {
                run.note("end every stall");
                nodes.heal();
                Crowd.sleepMillis(3000);
            }
        }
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
                var _ = run.await(() -> outcomes.size() >= stranded.size() / 4);
                nodes.kill(List.of(run.awaitLeader(SHARD, coordinator)));
                int left = stranded.size() - outcomes.size();
                run.count("stranded_again", left);
                findings.require(left >= stranded.size() / 4, "the successor died with only %s left", left);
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
}
