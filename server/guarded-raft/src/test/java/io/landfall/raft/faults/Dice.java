package io.landfall.raft.faults;

import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/// All of a run's randomness, from one seed.
final class Dice {
    final Random random;

    private boolean calm;

    Dice(long seed) {
        // Random's first numbers are alike for neighbouring seeds, so the seed is mixed first.
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    /// Ends the faults: from now on nothing [strikes][#strikes].
    void calmDown() {
        calm = true;
    }

    boolean isCalm() {
        return calm;
    }

    boolean strikes(double probability) {
        return !calm && random.nextDouble() < probability;
    }

    boolean flip() {
        return random.nextBoolean();
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    <T> T pick(Collection<T> choices) {
        return List.copyOf(choices).get(below(choices.size()));
    }

    @SafeVarargs
    final <T> T oneOf(T... choices) {
        return choices[below(choices.length)];
    }
}
