package io.landfall.system;

import static org.assertj.core.api.Assertions.fail;

import io.landfall.local.Poll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/// Waits for what must happen. The limit only ends a test that would hang: it is no promise of speed.
final class Await {
    static final Duration LIMIT = Duration.ofSeconds(90);

    private Await() {}

    static void until(String what, BooleanSupplier condition) {
        until(what, LIMIT, condition);
    }

    static void until(String what, Duration limit, BooleanSupplier condition) {
        if (!Poll.until(limit, condition)) {
            fail("Waited %d s in vain until %s", limit.toSeconds(), what);
        }
    }

    static <T> T present(String what, Supplier<Optional<T>> source) {
        List<T> found = new ArrayList<>();
        until(what, () -> source.get().map(found::add).isPresent());
        return found.getFirst();
    }

    /// Asserts that something stays true for a while.
    static void during(String what, Duration time, BooleanSupplier condition) {
        if (Poll.until(time, () -> !condition.getAsBoolean())) {
            fail("It should have stayed true that %s", what);
        }
    }
}
