package io.landfall.torture;

import com.google.protobuf.util.Durations;
import io.grpc.StatusRuntimeException;
import io.landfall.api.Retention;
import io.landfall.checker.Findings;
import io.landfall.client.Landfall;
import io.landfall.client.LandfallException;
import io.landfall.client.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/// Steps the wall clocks of two applications and of two nodes, and at last those of all nodes, under the usual load.
/// The applications contend for one key. Their calls go to a collection of their own, outside the history.
final class ClockSteps {
    private static final Duration DAYS = Duration.ofDays(3);
    private static final Duration RETENTION = Duration.ofHours(1);
    /// Nodes compare their clocks every second, and a client asks for the time every two.
    private static final Duration TIME_TO_NOTICE = Duration.ofSeconds(3);

    private static final int LEAST_COMMITS = 50;
    /// Wide enough for a busy machine to hold one of them up. A wrong clock that is believed gives about a thousand.
    private static final int MOST_TIMES_THE_OTHER = 100;

    private final Run run;
    private final Nodes nodes;
    private final WallClocks clocks;
    private final RandomGenerator random;
    private final String collection;
    private final Findings nobodyStarves;
    private final Findings nothingExpires;

    ClockSteps(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        clocks = new WallClocks(nodes.cluster().dir());
        random = run.splitRandom();
        collection = run.name() + "-clocks";
        nobodyStarves =
                run.promise("nobody-starves", "Rivals share a hot key, whatever their clocks and two nodes' say.");
        nothingExpires = run.promise("nothing-expires", "No step of the clocks expires a fresh name.");
    }

    void play() {
        try (Landfall landfall = Landfall.connect(nodes.cluster().addresses())
                        .withDeadline(run.plan().patience());
                var _ = Traffic.start(run.plan().rate(), run.splitRandom(), new MixedClients(run))) {
            landfall.createCollection(collection);
            // A retention that has been lengthened leaves its horizon standing still, with time to catch up on.
            retain(0, Duration.ofSeconds(1));
            retain(0, RETENTION);
            try (var first = rival("first");
                    var second = rival("second")) {
                long endNanos = run.recorder().nowNanos() + run.plan().length().toNanos();
                do {
                    stepSome(landfall, first, second);
                } while (run.recorder().nowNanos() < endNanos && run.report().passed());
            }
            stepAll(landfall);
        }
    }

    private RivalProcess rival(String name) {
        return new RivalProcess(
                collection + "-" + name, nodes.cluster().addresses(), collection, clocks.environmentOf(name));
    }

    private void stepSome(Landfall landfall, RivalProcess first, RivalProcess second) {
        List<Integer> order = nodes.shuffled(random);
        List<Integer> wrong = order.subList(0, 2);
        String name = commitFreshName(landfall);

        step(wrong, DAYS);
        Crowd.sleep(TIME_TO_NOTICE);
        retain(wrong.getFirst(), RETENTION);
        // The wrong ones are now needed for every majority.
        nodes.kill(order.subList(2, 3));
        expectShares(first, DAYS.negated(), second, Duration.ZERO);

        step(wrong, DAYS.negated());
        nodes.restart();
        expectShares(first, DAYS, second, DAYS.negated());

        step(wrong, Duration.ZERO);
        expectKept(landfall, name);
    }

    /// Rivals are dated by most of the nodes, so only the retention promises anything here.
    private void stepAll(Landfall landfall) {
        String name = commitFreshName(landfall);
        step(nodes.all(), Duration.ofDays(365));
        Crowd.sleep(TIME_TO_NOTICE);
        step(nodes.all(), Duration.ZERO);
        expectKept(landfall, name);
        expectKept(landfall, commitFreshName(landfall));
    }

    private void step(List<Integer> some, Duration ahead) {
        run.note("set the clocks of " + some + " off by " + ahead.toDays() + " days");
        run.count("clock_steps", some.size());
        some.forEach(node -> clocks.set(WallClocks.node(node), ahead));
    }

    private void expectShares(RivalProcess first, Duration firstAhead, RivalProcess second, Duration secondAhead) {
        run.note("set the applications' clocks off by " + firstAhead.toDays() + " and " + secondAhead.toDays()
                + " days");
        clocks.set("first", firstAhead);
        clocks.set("second", secondAhead);
        Crowd.sleep(TIME_TO_NOTICE);
        long firstBefore = first.commits();
        long secondBefore = second.commits();
        boolean bothCommit = run.await(
                () -> Math.min(first.commits() - firstBefore, second.commits() - secondBefore) >= LEAST_COMMITS);
        long ofFirst = first.commits() - firstBefore;
        long ofSecond = second.commits() - secondBefore;
        run.note("they committed " + ofFirst + " and " + ofSecond);
        nobodyStarves.require(
                bothCommit && Math.max(ofFirst, ofSecond) <= MOST_TIMES_THE_OTHER * Math.min(ofFirst, ofSecond),
                "one application committed %d while the other committed %d",
                ofFirst,
                ofSecond);
        nobodyStarves.require(
                !bothCommit || Math.abs(first.secondsAhead() - firstAhead.toSeconds()) < RETENTION.toSeconds(),
                "the application's clock was not stepped, so this shows nothing");
    }

    private void retain(int via, Duration time) {
        var retention = Retention.newBuilder()
                .setOutcomes(Durations.fromSeconds(time.toSeconds()))
                .build();
        boolean isSet = run.await(() -> {
            try {
                var _ = nodes.cluster().admin(via).setRetention(retention);
                return true;
            } catch (StatusRuntimeException _) {
                return false;
            }
        });
        nothingExpires.require(isSet, "node %d would not set the retention", via);
    }

    private String commitFreshName(Landfall landfall) {
        String name = new UUID(System.currentTimeMillis() << 16 | 0x7000, Long.MIN_VALUE | random.nextInt(1 << 30))
                .toString();
        try {
            var _ = landfall.transact(name, tx -> tx.put(collection, name, 1));
        } catch (LandfallException e) {
            nothingExpires.require(false, "the fresh name %s was refused: %s", name, e);
        }
        return name;
    }

    private void expectKept(Landfall landfall, String name) {
        try {
            var fate = landfall.fate(name);
            nothingExpires.require(
                    fate.flatMap(known -> known.outcome()).orElse(null) instanceof Outcome.Committed,
                    "%s is not committed: %s",
                    name,
                    fate);
        } catch (LandfallException e) {
            nothingExpires.require(false, "%s is no longer known: %s", name, e);
        }
    }
}
