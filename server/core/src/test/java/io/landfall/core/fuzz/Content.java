package io.landfall.core.fuzz;

import io.landfall.core.model.Action;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;

/// Draws names, keys and actions, with a taste for the edges.
final class Content {
    private final Scene scene;
    private final Dice dice;
    private final Mix.Work work;
    private long unique;
    private int names;

    Content(Scene scene) {
        this.scene = scene;
        dice = scene.dice;
        work = scene.mix.work();
    }

    /// Under a retention most are UUIDs of version 7, and some of those are about to expire.
    Bytes freshName() {
        if (!scene.mix.limits().retention() || !dice.chance(0.8)) {
            return Bytes.of("n" + names++);
        }
        long millis = scene.wallMillis() - (dice.chance(0.2) ? dice.below(4000) : 0);
        return Bytes.of(
                "%08x-%04x-7%03x-8000-%012x".formatted(millis >> 16, millis & 0xffff, dice.below(4096), names++));
    }

    long freshFingerprint() {
        return ++unique;
    }

    Bytes sharedKey() {
        return Bytes.of("k" + dice.below(scene.mix.shape().keys()));
    }

    Action action() {
        if (dice.chance(work.adds())) {
            long one = dice.chance(0.4) ? Long.MIN_VALUE : dice.chance(work.extremes()) ? number() : -dice.below(7);
            long other = dice.chance(0.5) ? Long.MAX_VALUE : dice.chance(work.extremes()) ? number() : dice.below(7);
            return new Action.Add(number(), Math.min(one, other), Math.max(one, other));
        }
        return new Action.Put(value());
    }

    private Value value() {
        if (dice.chance(0.15)) {
            return Value.absent();
        }
        if (scene.mix.limits().hugeValues() && dice.chance(0.3)) {
            return text(dice.pick(200_000, 340_000));
        }
        if (dice.chance(work.longValues())) {
            // Near the lengths at which a value is stored or cached in another way.
            return text(dice.pick(45, 60, 490 + dice.below(30), 700, 1500, 5000));
        }
        return new Value.Int(work.adds() > 0 ? number() : 1000 + unique++);
    }

    private Value text(int length) {
        return new Value.Text(Bytes.of(unique++ + ".".repeat(length)));
    }

    private long number() {
        if (!dice.chance(work.extremes())) {
            return dice.below(9) - 4L;
        }
        long most = Long.MAX_VALUE;
        long least = Long.MIN_VALUE;
        return dice.pick(most, least, most - 2, least + 2, most / 2, least / 2, 0L);
    }
}
