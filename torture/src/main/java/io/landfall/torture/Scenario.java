package io.landfall.torture;

import io.landfall.checker.Conditions;
import java.util.Locale;
import java.util.random.RandomGenerator;
/// What is done to a local cluster.

public enum Scenario {
    /// Every kind of fault, two at a time.
    MIXED,
    /// Kills alone, which must make no partial at the default hold.
    CRASHES,
    COORDINATOR_CRASH,
    SUCCESSOR_DIES,
    COORDINATOR_PAUSED,
    DISGUISED_SUCCESSES;

    /// As the command line has it.
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    Conditions conditions() {
        return this == CRASHES ? Conditions.ONLY_CRASHES : Conditions.ANY_FAULTS;
    }

    /// 0 for the default.
    int ledgerShards() {
        return switch (this) {
            case COORDINATOR_CRASH, SUCCESSOR_DIES, COORDINATOR_PAUSED -> CoordinatorCrash.LEDGER_SHARDS;
            case MIXED, CRASHES, DISGUISED_SUCCESSES -> 0;
        };
    }

    void play(Run run, Nodes nodes) {
        switch (this) {
            case MIXED, CRASHES -> dealFaults(run, nodes);
            case COORDINATOR_CRASH -> new CoordinatorCrash(run, nodes, CoordinatorCrash.Variant.KILLED).play();
            case SUCCESSOR_DIES -> new CoordinatorCrash(run, nodes, CoordinatorCrash.Variant.SUCCESSOR_DIES).play();
            case COORDINATOR_PAUSED -> new CoordinatorCrash(run, nodes, CoordinatorCrash.Variant.PAUSED).play();
            case DISGUISED_SUCCESSES -> new DisguisedSuccesses(run, nodes).play();
        }
    }

    private void dealFaults(Run run, Nodes nodes) {
        RandomGenerator forProcesses = run.splitRandom();
        RandomGenerator forNetwork = run.splitRandom();
        var processes = new ProcessFaults(run, nodes, forProcesses);
        try (var _ = Traffic.start(run.plan().rate(), run.splitRandom(), new MixedClients(run));
                var nemeses = new Crowd()) {
            Crowd.sleepMillis(2000);
            nemeses.start(() -> Nemesis.deal(run, this == MIXED ? processes.all() : processes.crashes(), forProcesses));
            if (this == MIXED) {
                nemeses.start(() -> Nemesis.deal(run, new NetworkFaults(run, nodes, forNetwork).all(), forNetwork));
            }
        }
    }
}
