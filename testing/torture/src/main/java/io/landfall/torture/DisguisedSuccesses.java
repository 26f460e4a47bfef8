package io.landfall.torture;

import static io.landfall.torture.Requests.add;
import static io.landfall.torture.Requests.isFinal;
import static io.landfall.torture.Requests.part;
import static io.landfall.torture.Requests.submit;

import io.landfall.api.Faults.Stall.Step;
import io.landfall.api.Transaction;
import io.landfall.checker.Findings;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;

/// Changes leaders between "entry stored" and "reply sent", with thousands in flight. Every action is an `add`, which
/// no revision check protects from being applied twice.
final class DisguisedSuccesses {
    private static final int BURST = 2500;
    private static final int REQUIRED = 1000;
    private static final int MAX_ROUNDS = 5;
    private static final int STORING_MILLIS = 1200;

    /// An entry whose reply can be hidden, and the stall that keeps its sender waiting.
    private enum Hidden {
        PEND(Step.PART_REPLY),
        COMMIT(Step.PART_REPLY),
        BEGIN(Step.PEND),
        OUTCOME(Step.OUTCOME_REPLY);

        final Step stall;

        Hidden(Step stall) {
            this.stall = stall;
        }

        String counter() {
            return "hidden_" + name().toLowerCase(Locale.ROOT);
        }
    }

    private final Run run;
    private final Nodes nodes;
    private final RandomGenerator random;
    private final List<String> collections;
    /// Counters start again with their node.
    private final Map<String, Long> countedByKilledNodes = new HashMap<>();

    private int submitted;

    DisguisedSuccesses(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        random = run.splitRandom();
        collections = run.createCollections("adds", 15);
    }

    /// Each entry is hidden by a step-down and by a kill, and then again until that has happened often enough.
    void play() {
        Findings findings = run.promise(
                "hidden-replies", "Stored entries of every kind were hidden from their senders, by the thousand.");
        for (Hidden hidden : Hidden.values()) {
            for (int round = 0; round < 2 || (round < MAX_ROUNDS && total(hidden) < REQUIRED); round++) {
                round(hidden, round % 2 == 1);
            }
        }
        for (Hidden hidden : Hidden.values()) {
            long total = total(hidden);
            run.count(hidden.counter(), total);
            findings.require(total >= REQUIRED, "%s is only %s", hidden.counter(), total);
        }
    }

    private void round(Hidden hidden, boolean byKill) {
        List<Integer> leaders = busiestLeaders(hidden.stall == Step.PART_REPLY ? run.name() : "ledger/");
        try (var clients = new Crowd()) {
            if (hidden == Hidden.COMMIT) {
                nodes.inject(this, "stall COMMIT", nodes.all(), Nodes.stall(Step.COMMIT));
                burst(clients);
                Crowd.sleepMillis(STORING_MILLIS);
            }
            nodes.inject(hidden, "stall " + hidden.stall, leaders, Nodes.stall(hidden.stall));
            if (hidden == Hidden.COMMIT) {
                nodes.inject(this, "let COMMITs through", Map.of());
            } else {
                burst(clients);
            }
            Crowd.sleepMillis(STORING_MILLIS);
            if (byKill) {
                leaders.forEach(node -> nodes.cluster()
                        .status(node)
                        .ifPresent(status -> status.getCountersMap()
                                .forEach((name, count) -> countedByKilledNodes.merge(name, count, Long::sum))));
                nodes.kill(leaders);
            } else {
                nodes.stepDown(leaders);
                Crowd.sleepMillis(300);
            }
            nodes.inject(hidden, "end of the stall", Map.of());
            nodes.restart();
        }
        var _ = run.await(run.watch()::allServe);
    }

    /// The two nodes that lead the most groups whose names begin so.
    private List<Integer> busiestLeaders(String prefix) {
        return run.watch().statuses().stream()
                .sorted(Comparator.comparingLong(status -> -status.getGroupsList().stream()
                        .filter(group -> group.getName().startsWith(prefix)
                                && group.getLeader() == status.getSelf().getId())
                        .count()))
                .limit(2)
                .map(status -> status.getSelf().getId())
                .toList();
    }

    private void burst(Crowd clients) {
        long endNanos = run.recorder().nowNanos() + run.plan().patience().toNanos();
        for (int i = 0; i < BURST; i++) {
            var builder = Transaction.newBuilder().setId(run.name() + "-" + submitted++);
            random.ints(0, collections.size())
                    .distinct()
                    .limit(3)
                    .mapToObj(collections::get)
                    .forEach(collection -> builder.addParts(
                            part(collection).addActions(add(RandomParts.counter(random), random.nextInt(1, 1000)))));
            Transaction transaction = builder.build();
            clients.start(() -> {
                while (!isFinal(run.recorder().ask(submit(transaction)))
                        && run.recorder().nowNanos() < endNanos) {
                    Crowd.sleepMillis(100);
                }
            });
        }
    }

    private long total(Hidden hidden) {
        return countedByKilledNodes.getOrDefault(hidden.counter(), 0L)
                + run.watch().statuses().stream()
                        .mapToLong(status -> status.getCountersOrDefault(hidden.counter(), 0))
                        .sum();
    }
}
