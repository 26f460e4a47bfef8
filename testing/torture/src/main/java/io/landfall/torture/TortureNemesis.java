package io.landfall.torture;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
/// Deals faults one after another from a shuffled deck, so that even a short run meets many kinds.

final class TortureNemesis {
    /// Does harm, lets it last, and repairs it.
    record Fault(String name, Runnable episode) {}

    private TortureNemesis() {}

    static void deal(Run run, List<Fault> faults, RandomGenerator random) {
        long endNanos = run.recorder().nowNanos() + run.plan().length().toNanos();
        var deck = new ArrayList<Fault>();
        while (true) {
            Crowd.sleepMillis(random.nextInt(500, 4000));
            if (run.recorder().nowNanos() >= endNanos) {
                return;
            }
            if (deck.isEmpty()) {
                deck.addAll(faults);
                Collections.shuffle(deck, random);
            }
            Fault fault = deck.removeLast();
            run.count("fault_" + fault.name(), 1);
            fault.episode().run();
        }
    }

    /// Mostly about as long as an election, and now and then longer than a default hold.
    static void letItLast(RandomGenerator random) {
        Crowd.sleepMillis(random.nextInt(15) == 0 ? 12_000 : random.nextInt(200, 3500));
    }
}
