package io.landfall.core.fuzz;

import java.util.Collections;
import java.util.List;
import java.util.Random;

/// A seed's only source of chance.
final class Dice {
    private final Random random;

    Dice(long seed) {
        // The first draws of neighbouring seeds would otherwise be alike.
        random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    @SafeVarargs
    final <T> T pick(T... choices) {
        return choices[below(choices.length)];
    }

    <T> T any(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    long below(long bound) {
        return random.nextLong(bound);
    }

    void shuffle(List<?> items) {
        Collections.shuffle(items, random);
    }
}
