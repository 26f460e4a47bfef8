package io.landfall.torture;

import io.landfall.checker.Conditions;
import io.landfall.local.LocalCluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// What is done to a local cluster.
public enum Scenario {
    /// Every kind of fault, two at a time.
    MIXED,
    /// One at a time, since a cut needs every shard, with snapshots, the cluster's stream and a backup, which is then
    /// restored.
    BACKUPS,
    /// The same, beside keys that expire and the other loads that judge themselves.
    SIDE_LOADS,
    /// The leader of a running convoy is struck again and again, beside all that [#BACKUPS] reads and restores.
    CONVOYS,
    /// Kills alone, which must make no partial at the default hold.
    CRASHES,
    /// Spoiled files, together with the network's faults.
    DAMAGED_DISKS,
    /// Nodes that die for good, together with the network's faults.
    REPLACEMENTS,
    /// Nodes join, are drained and die unreported, together with the network's faults.
    RESIZING,
    /// Nodes that answer and make no progress: mute ones, and ones whose log or store hangs.
    SICK_NODES,
    /// An operator runs 5 to 30 nodes by the manual, through every promised fault, until no founder is left.
    LIFETIME,
    /// Faults beyond the promised ones on 5 to 30 nodes, where the only right answers are the truth or a refusal.
    DISASTERS,
    /// A client uses every route at and past every limit.
    HOSTILE_CLIENTS,
    /// The wall clocks of nodes and of applications are stepped. It needs a C compiler.
    WRONG_CLOCKS,
    COORDINATOR_CRASH,
    SUCCESSOR_DIES,
    COORDINATOR_PAUSED,
    /// Thousands of atomic commits cannot reach their collections for longer than any default hold.
    ATOMIC_OUTAGE,
    DISGUISED_SUCCESSES;

    /// As the command line has it.
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Conditions conditions() {
        return this == CRASHES ? Conditions.ONLY_CRASHES : Conditions.ANY_FAULTS.withRetention(this == LIFETIME);
    }

    boolean lastsALifetime() {
        return this == LIFETIME || this == DISASTERS;
    }

    /// 0 for the default.
    int ledgerShards() {
        return switch (this) {
            case COORDINATOR_CRASH, SUCCESSOR_DIES, COORDINATOR_PAUSED, ATOMIC_OUTAGE -> CoordinatorCrash.LEDGER_SHARDS;
            default -> 0;
        };
    }

    String[] nodeOptions() {
        return switch (this) {
            case RESIZING -> new String[] {"--replace-after", "5"};
            // So busy a coordinator is soon shunned on a slow machine, and hands its work over before the kill.
            case COORDINATOR_CRASH, SUCCESSOR_DIES -> new String[] {"--steady-leaders"};
            default -> new String[0];
        };
    }

    /// Before any node starts.
    void prepare(LocalCluster cluster) throws IOException {
        if (this == WRONG_CLOCKS) {
            var clocks = new WallClocks(cluster.dir());
            clocks.compile();
            cluster.launchWithEnvironment(node -> clocks.environmentOf(WallClocks.node(node)));
        }
    }

    void play(Run run, Nodes nodes, TortureTimer timer, BothWays ways) {
        Function<RandomGenerator, List<TortureNemesis.Fault>> processes = random -> {
            var faults = new ProcessFaults(run, nodes, random);
            timer.start(faults::badDisks);
            return faults.all();
        };
        Function<RandomGenerator, List<TortureNemesis.Fault>> network =
                random -> new NetworkFaults(run, nodes, random).all();
        switch (this) {
            case MIXED -> deal(run, processes, network);
            case BACKUPS -> {
                try (var _ = new Backups(run, nodes)) {
                    deal(
                            run,
                            random -> Stream.concat(processes.apply(random).stream(), network.apply(random).stream())
                                    .toList());
                }
            }
            case CONVOYS -> {
                try (var _ = new Backups(run, nodes)) {
                    ConvoyFaults faults = new ConvoyFaults(run, nodes, ways, run.splitRandom());
                    faults.awaitFusing();
                    deal(run, _ -> faults.all());
                }
            }
            case SIDE_LOADS -> {
                SideLoads loads = new SideLoads(run);
                try (var _ = loads.start()) {
                    MIXED.play(run, nodes, timer, ways);
                }
                nodes.heal();
                loads.judge();
            }
            case CRASHES -> deal(run, random -> new ProcessFaults(run, nodes, random).crashes());
            case DAMAGED_DISKS -> deal(run, random -> new DiskDamage(run, nodes, random).all(), network);
            case REPLACEMENTS -> deal(run, random -> new Replacements(run, nodes, random).all(), network);
            case RESIZING -> deal(run, random -> new Resizings(run, nodes, random).all(), network);
            case SICK_NODES -> new SickNodes(run, nodes).play();
            case LIFETIME -> new Lifetime(run, nodes).playByTheManual(timer);
            case DISASTERS -> new Lifetime(run, nodes).playDisasters(timer);
            case HOSTILE_CLIENTS -> new HostileClients(run, nodes).play();
            case WRONG_CLOCKS -> new ClockSteps(run, nodes).play();
            case COORDINATOR_CRASH -> new CoordinatorCrash(run, nodes, CoordinatorCrash.Variant.KILLED).play();
            case SUCCESSOR_DIES -> new CoordinatorCrash(run, nodes, CoordinatorCrash.Variant.SUCCESSOR_DIES).play();
            case COORDINATOR_PAUSED -> new CoordinatorCrash(run, nodes, CoordinatorCrash.Variant.PAUSED).play();
            case ATOMIC_OUTAGE -> new AtomicOutage(run, nodes).play();
            case DISGUISED_SUCCESSES -> new DisguisedSuccesses(run, nodes).play();
        }
    }

    /// Does the harm from which a cluster need not recover, once the history holds its whole final state.
    void playAfterCensus(Run run, Nodes nodes) throws IOException {
        if (this == BACKUPS || this == CONVOYS) {
            Backups.restoreACut(run, nodes);
        }
        if (this == DISASTERS
                && run.plan().includes(StoreRot.EVERYWHERE)
                && run.report().passed()) {
            new StoreRot(run, nodes, run.splitRandom()).rotOneGroupEverywhere();
        }
    }

    /// Each deck is dealt on its own, so that its faults overlap with those of the others.
    @SafeVarargs
    private static void deal(Run run, Function<RandomGenerator, List<TortureNemesis.Fault>>... decks) {
        var nemeses = new ArrayList<Runnable>();
        for (var deck : decks) {
            RandomGenerator random = run.splitRandom();
            nemeses.add(() -> TortureNemesis.deal(run, deck.apply(random), random));
        }
        try (var _ = Traffic.start(run.plan().rate(), run.splitRandom(), new MixedClients(run))) {
            Crowd.sleepMillis(2000);
            Crowd.forEach(nemeses, Runnable::run);
        }
    }
}
