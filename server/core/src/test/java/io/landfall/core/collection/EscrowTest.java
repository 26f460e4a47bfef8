package io.landfall.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.model.Action.Add;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Value;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class EscrowTest {
    private static final int MOST_STAGED = 6;

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void anAddFitsExactlyWhenEveryOrderOfCommitsKeepsAllBounds() {
        for (int key = 0; key < 2_000; key++) {
            Escrow escrow = new Escrow();
            List<Add> staged = new ArrayList<>();
            long value = number();
            for (int step = 0; step < 100; step++) {
                Add add = new Add(number(), boundOr(Long.MIN_VALUE), boundOr(Long.MAX_VALUE));
                if (Escrow.obstacle(new Value.Int(value), add) == Reason.NONE) {
                    staged.add(add);
                    boolean safe = isSafe(value, staged);
                    assertThat(escrow.fits(new Value.Int(value), add))
                            .as("%d with %s", value, staged)
                            .isEqualTo(safe);
                    if (safe) {
                        escrow.reserve(add);
                    } else {
                        staged.removeLast();
                    }
                }
                if (staged.size() > random.nextInt(3 * MOST_STAGED) || staged.size() == MOST_STAGED) {
                    Add finished = staged.remove(random.nextInt(staged.size()));
                    escrow.release(finished);
                    value += random.nextBoolean() ? finished.delta() : 0;
                }
            }
        }
    }

    /// Any subset may commit, and any of its adds may be the last.
    private static boolean isSafe(long value, List<Add> adds) {
        for (int subset = 1; subset < 1 << adds.size(); subset++) {
            BigInteger sum = BigInteger.valueOf(value);
            long min = Long.MIN_VALUE;
            long max = Long.MAX_VALUE;
            for (int i = 0; i < adds.size(); i++) {
                if ((subset >> i & 1) == 1) {
                    sum = sum.add(BigInteger.valueOf(adds.get(i).delta()));
                    min = Math.max(min, adds.get(i).min());
                    max = Math.min(max, adds.get(i).max());
                }
            }
            if (sum.compareTo(BigInteger.valueOf(min)) < 0 || sum.compareTo(BigInteger.valueOf(max)) > 0) {
                return false;
            }
        }
        return true;
    }

    private long boundOr(long none) {
        return random.nextBoolean() ? number() : none;
    }

    /// Near zero, or near either end of the range.
    private long number() {
        return random.nextLong(-6, 7) + (random.nextInt(4) == 0 ? Long.MAX_VALUE : 0);
    }
}
