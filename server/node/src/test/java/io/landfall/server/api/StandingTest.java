package io.landfall.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.server.budget.ClientIds;
import io.landfall.server.budget.FairScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/// What strangers may take of a thread, by a clock that only their work and its rests move.
class StandingTest {
    private static final long HANDSHAKE_NANOS = 1_000_000;

    private long nowNanos;
    private long workedNanos;
    private final Queue<Runnable> turns = new ArrayDeque<>();
    private final FairScheduler known = new FairScheduler(() -> nowNanos, this::schedule);
    private final FairScheduler strangers = RestingTimer.scheduler(() -> nowNanos, this::schedule);

    @Test
    void strangersFromAnyNumberOfAddressesGetHalfOfTheThread() {
        for (int i = 0; i < 1_000; i++) {
            receive("10.0.0." + i % 200, i, this::shakeHands);
        }

        runTurns();

        assertThat(workedNanos).isEqualTo(1_000 * HANDSHAKE_NANOS);
        assertThat((double) workedNanos / nowNanos).isBetween(0.49, 0.51);
    }

    @Test
    void aProvenConnectionDoesNotWaitForStrangersAtItsAddress() {
        for (int i = 1; i < 100; i++) {
            receive("10.0.0.1", i, this::shakeHands);
        }
        int client = ClientIds.of("10.0.0.1", 0);
        Standing proven = new Standing(known, strangers, client);
        proven.prove();
        List<Long> servedAfter = new ArrayList<>();

        proven.inTurn(() -> servedAfter.add(workedNanos));

        assertThat(servedAfter).containsExactly(0L);
    }

    @Test
    void aNewcomerWaitsForOneCheckOfAForgerAtItsAddress() {
        Standing forger = new Standing(known, strangers, ClientIds.of("10.0.0.1", 1));
        for (int i = 0; i < 100; i++) {
            forger.queueCheck(this::shakeHands);
        }
        List<Long> servedAfter = new ArrayList<>();

        receive("10.0.0.1", 2, () -> servedAfter.add(workedNanos));
        runTurns();

        assertThat(servedAfter).containsExactly(HANDSHAKE_NANOS);
    }

    @Test
    void aConnectionIsNotReadWhileItsChecksWait() {
        Standing proxy = new Standing(known, strangers, ClientIds.of("10.0.0.1", 1));
        proxy.prove();
        for (int i = 0; i < 100; i++) {
            proxy.queueCheck(this::shakeHands);
        }
        List<Long> readAfter = new ArrayList<>();

        proxy.inTurn(() -> readAfter.add(workedNanos));
        runTurns();

        assertThat(readAfter).containsExactly(100 * HANDSHAKE_NANOS);
    }

    private void receive(String address, int connection, Runnable input) {
        int client = ClientIds.of(address, connection);
        new Standing(known, strangers, client).inTurn(input);
    }

    private void shakeHands() {
        nowNanos += HANDSHAKE_NANOS;
        workedNanos += HANDSHAKE_NANOS;
    }

    private void schedule(long delayNanos, Runnable task) {
        turns.add(() -> {
            nowNanos += delayNanos;
            task.run();
        });
    }

    private void runTurns() {
        while (!turns.isEmpty()) {
            turns.remove().run();
        }
    }
}
