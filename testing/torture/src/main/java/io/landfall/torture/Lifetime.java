package io.landfall.torture;

import io.landfall.checker.Findings;
import io.landfall.local.ClusterException;
import io.landfall.local.LocalSettings;
import io.landfall.torture.TortureNemesis.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The life of a cluster of 5 to 30 nodes under load. Episodes are drawn from a shuffled deck for half of the plan's
/// length, then the remaining founders are replaced, and then episodes are drawn for the other half.
final class Lifetime {
    static final int MIN_NODES = 5;
    static final int MAX_NODES = 30;

    private static final String FOUNDERS_REPLACED = "remaining_founders_replaced";

    private final Run run;
    private final Nodes nodes;
    private final RandomGenerator random;
    private final Placement placement;
    private final RetiredMachines retired;
    private final MajorityLosses losses;
    private final TortureOperator operator;
    private final TortureOutages outages;
    private final Findings goesOn;
    private final List<Fault> undealt = new ArrayList<>();

    Lifetime(Run run, Nodes nodes) {
        this.run = run;
        this.nodes = nodes;
        random = run.splitRandom();
        placement = new Placement(run, nodes);
        retired = new RetiredMachines(run, nodes.cluster());
        losses = new MajorityLosses(run, placement);
        operator = new TortureOperator(run, nodes, placement, retired, random);
        outages = new TortureOutages(run, nodes, placement, operator, random);
        goesOn = run.promise("goes-on", "Every command finishes, and after each fault full strength returns.");
    }

    /// Small JVMs, so that thirty fit on one machine.
    static LocalSettings settings(TorturePlan plan, Scenario scenario) {
        RandomGenerator random = new SplittableRandom(~plan.seed());
        int drawn = random.nextInt(MIN_NODES, (random.nextBoolean() ? MAX_NODES / 2 : MAX_NODES) + 1);
        LocalSettings settings = LocalSettings.forTests(plan.founders() == 0 ? drawn : plan.founders())
                .withZones(random.nextBoolean() ? 3 : 0)
                .withLedgerShards(random.nextInt(2, 13))
                .withJvmOptions("-Xms96m", "-Xmn64m", "-Xmx384m", "-XX:-AlwaysPreTouch", "-XX:TieredStopAtLevel=1")
                .withJvmOptions("-XX:ActiveProcessorCount=2", "-XX:+UseSerialGC")
                .withNodeOptions("--loops", Integer.toString(random.nextInt(1, 5)));
        if (scenario == Scenario.DISASTERS) {
            // A group that moved onto emptied nodes would be lost for good when their old disks are given back.
            return settings.withNodeOptions("--tiny-log", "--replace-after", "0", "--ignore-load");
        }
        return (random.nextBoolean() ? settings.withNodeOptions("--tiny-log") : settings)
                .withNodeOptions("--replace-after", "20");
    }

    void playByTheManual(TortureTimer timer) {
        underLoad(clients -> {
            var badDisks = new BadDisks(run, nodes, placement, losses, clients, random);
            List<Fault> overlaps = List.of(
                    new Fault("bad_disks_while_groups_move", () -> operator.moveGroupsDuring(badDisks::spoilTwoAfter)),
                    new Fault("outage_while_groups_move", () -> operator.moveGroupsDuring(outages::strikeAfter)),
                    new Fault("bad_disks_at_a_birth", () -> createDuring(clients, badDisks::spoilTwoAfter)),
                    new Fault("outage_at_a_birth", () -> createDuring(clients, outages::strikeAfter)));
            timer.start(() -> Stream.concat(badDisks.spoiledIds().stream(), outages.namedIds().stream())
                    .collect(Collectors.toSet()));
            live(Stream.of(operator.all(), outages.all(), badDisks.all(), retired.all(random), overlaps)
                    .flatMap(List::stream)
                    .toList());
        });
    }

    void playDisasters(TortureTimer timer) {
        var rot = new StoreRot(run, nodes, random);
        var deck = new Disasters(run, nodes, placement, losses, random);
        List<Fault> disasters = deck.all();
        timer.start(deck::spoiledIds);
        underLoad(_ -> {
            rot.writeMarkers();
            live(Stream.of(disasters, disasters, operator.changesOfMembership(), retired.all(random))
                    .flatMap(List::stream)
                    .toList());
            // Rot can lie unnoticed, so it comes last, where no lost disk adds to it.
            placement.awaitSettled();
            play(new Fault(StoreRot.IN_DIFFERENT_GROUPS, rot::rotDifferentGroups));
        });
    }

    /// A cluster that gets stuck ends the episodes, but what its clients were told is still judged.
    private void underLoad(Consumer<LongLivedClients> episodes) {
        LocalSettings settings = nodes.cluster().settings();
        run.note("%d founders in %d zones, with %d ledger shards and %s"
                .formatted(settings.nodes(), settings.zones(), settings.ledgerShards(), settings.nodeOptions()));
        run.count("founders", settings.nodes());
        try (var clients = new LongLivedClients(run);
                var _ = Traffic.start(run.plan().rate(), run.splitRandom(), clients)) {
            try {
                episodes.accept(clients);
                nodes.heal();
                placement.awaitSettled();
            } catch (ClusterException e) {
                run.note("stuck: " + e.getMessage());
                goesOn.require(false, "%s", String.valueOf(e.getMessage()));
            }
        }
        retired.switchOff();
        losses.judge();
    }

    private void live(List<Fault> all) {
        Set<String> known =
                new TreeSet<>(List.of(FOUNDERS_REPLACED, StoreRot.IN_DIFFERENT_GROUPS, StoreRot.EVERYWHERE));
        all.forEach(fault -> known.add(fault.name()));
        if (!known.containsAll(run.plan().episodes())) {
            throw new IllegalArgumentException("this scenario's episodes are " + known);
        }
        List<Fault> deck =
                all.stream().filter(fault -> run.plan().includes(fault.name())).toList();
        dealForHalfTheLength(deck);
        play(new Fault(FOUNDERS_REPLACED, operator::replaceEveryFounder));
        dealForHalfTheLength(deck);
    }

    private void dealForHalfTheLength(List<Fault> deck) {
        long endNanos = run.recorder().nowNanos() + run.plan().length().toNanos() / 2;
        while (!deck.isEmpty() && run.recorder().nowNanos() < endNanos) {
            if (undealt.isEmpty()) {
                undealt.addAll(deck);
                Collections.shuffle(undealt, random);
            }
            play(undealt.removeLast());
        }
    }

    /// A third of the episodes meet the network's faults. The next one starts without waiting for a recovery, unless
    /// it needs one to stay within the manual's rules.
    private void play(Fault fault) {
        if (!run.plan().includes(fault.name())) {
            return;
        }
        Crowd.sleepMillis(random.nextInt(500, 3000));
        run.note("episode: " + fault.name());
        run.count("fault_" + fault.name(), 1);
        var over = new AtomicBoolean(random.nextInt(3) > 0);
        RandomGenerator networkRandom = run.splitRandom();
        try (var crowd = new Crowd()) {
            crowd.start(() -> disturbNetwork(over, networkRandom));
            try {
                fault.episode().run();
            } finally {
                over.set(true);
            }
        }
        goesOn.require(true, "");
        retired.judge();
    }

    /// It stops after a few faults, so that an episode which waits for the cluster to settle can end.
    private void disturbNetwork(AtomicBoolean over, RandomGenerator own) {
        List<Fault> faults = new NetworkFaults(run, nodes, own).all();
        for (int dealt = 0; dealt < 5 && !over.get(); dealt++) {
            Fault fault = faults.get(own.nextInt(faults.size()));
            run.count("fault_" + fault.name(), 1);
            fault.episode().run();
            Crowd.sleepMillis(own.nextInt(500, 3000));
        }
    }

    /// Gives the accident a way to begin creating collections, which returns while their groups are being born.
    private void createDuring(LongLivedClients clients, Consumer<Runnable> accident) {
        try (var crowd = new Crowd()) {
            accident.accept(() -> {
                crowd.start(() -> clients.createCollections(3));
                Crowd.sleepMillis(random.nextInt(60));
            });
        }
    }
}
