package io.landfall.transact;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SideBySideTest implements Cluster {
    private final List<CompletableFuture<Void>> begun = new ArrayList<>();
    private long keptBytes;
    private long roomBytes = Long.MAX_VALUE;
    private boolean isAwaited = true;

    @Test
    void onlyAFewStepsAreOpenAndTheyAreChargedForUntilTheLastHasEnded() {
        var all = start(5, 2);
        assertThat(begun).hasSize(2);
        for (int i = 0; i < 5; i++) {
            assertThat(all).isNotDone();
            assertThat(keptBytes).isGreaterThan(2 * 100_000);
            begun.get(i).complete(null);
            assertThat(begun).hasSize(Math.min(5, i + 3));
        }
        assertThat(all).isCompleted();
        assertThat(keptBytes).isZero();
    }

    @Test
    void noStepBeginsWithoutRoom() {
        roomBytes = 100_000;
        assertThat(start(5, 2).exceptionNow()).isInstanceOf(SideBySide.NoRoom.class);
        assertThat(begun).isEmpty();
    }

    @Test
    void noStepBeginsOnceTheClientHasGone() {
        var all = start(100, 2);
        isAwaited = false;
        List.copyOf(begun).forEach(step -> step.complete(null));
        assertThat(begun).hasSize(2);
        assertThat(all).isCompletedExceptionally();
    }

    @Test
    void aFailureEndsItOnceTheOpenStepsHaveEnded() {
        var all = start(100, 2);
        begun.get(0).completeExceptionally(new IllegalStateException());
        assertThat(all).isNotDone();
        begun.get(1).complete(null);
        assertThat(begun).hasSize(2);
        assertThat(all.exceptionNow()).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void stepsThatEndAtOnceNeedNoStack() {
        AtomicInteger taken = new AtomicInteger();
        var all = SideBySide.forEach(
                this,
                Collections.nCopies(200_000, 1),
                4,
                0,
                n -> CompletableFuture.completedFuture(taken.addAndGet(n)));
        assertThat(all).isCompleted();
        assertThat(taken).hasValue(200_000);
    }

    private CompletableFuture<Void> start(int steps, int mostAtOnce) {
        return SideBySide.forEach(this, Collections.nCopies(steps, ""), mostAtOnce, 100_000, _ -> {
            begun.add(new CompletableFuture<>());
            return begun.getLast();
        });
    }

    @Override
    public void call(Call call, Consumer<Answer> answered) {
        throw new AssertionError(call);
    }

    @Override
    public boolean tryToKeep(long bytes) {
        boolean fits = keptBytes + bytes <= roomBytes;
        keptBytes += fits ? bytes : 0;
        return fits;
    }

    @Override
    public boolean isAwaited() {
        return isAwaited;
    }
}
