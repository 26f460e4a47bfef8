package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.wire.Bytes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Each test begins with twenty readers, numbered 10 to 29, in line for a key whose turns have been taking 30 ms.
class SaturatedKeyTest {
    private static final Bytes HOT = Bytes.of("hot");
    private static final int PATIENT = 60_000;

    private final Rig rig = new Rig(20, CollectionReplica::new);

    @BeforeEach
    void formALine() {
        for (int reader = 0; reader < 30; reader++) {
            rig.receiveNow(turn(HOT, reader, PATIENT));
        }
        rig.pass(30);
        for (int reader = 0; reader < 9; reader++) {
            rig.receiveNow(new ToCollection.EndTurn(new ToCollection.Read(List.of()), name(reader)));
            rig.pass(30);
        }
    }

    @Test
    void aNewcomerIsRefusedAtOnceOnlyIfItWouldWaitLongerThanItAsked() {
        assertThat(refusalsOf(turn(HOT, 30, 500))).singleElement().satisfies(refusal -> {
            assertThat(refusal.key()).isEqualTo(HOT);
            assertThat(refusal.waitMillis()).isBetween(550L, 650L);
        });
        assertThat(refusalsOf(turn(HOT, 31, 700))).isEmpty();
        assertThat(refusalsOf(turn(Bytes.of("other"), 32, 0))).isEmpty();
    }

    @Test
    void aRetryWaitsOnlyForOlderTransactions() {
        assertThat(refusalsOf(turn(HOT, 0, 100))).isEmpty();
    }

    @Test
    void aReaderThatStandsInTheLineIsNotRefusedWhenItAsksAgain() {
        assertThat(refusalsOf(turn(HOT, 29, 100))).isEmpty();
    }

    @Test
    void aCancelledReadLeavesTheLineAtOnce() {
        for (int reader = 20; reader < 30; reader++) {
            rig.cancel(Rig.CALLER, turn(HOT, reader, PATIENT));
        }
        assertThat(refusalsOf(turn(HOT, 30, 400))).isEmpty();
    }

    @Test
    void aReaderThatHasAskedThroughAnotherGatewayKeepsItsPlace() {
        rig.receiveFrom(new ReplyAddress(1, -1, 1), turn(HOT, 29, PATIENT));
        rig.answers.clear();
        rig.cancel(Rig.CALLER, turn(HOT, 29, PATIENT));
        assertThat(rig.answers).isEmpty();
    }

    @Test
    void oneLongPauseDoesNotMakeTheKeyLookSlow() {
        rig.pass(160);
        rig.receive(new ToCollection.EndTurn(new ToCollection.Read(List.of()), name(9)));
        assertThat(refusalsOf(turn(HOT, 30, 800))).isEmpty();
    }

    @Test
    void aSlowSecondDoesNotMakeTheKeyLookSlow() {
        for (int reader = 9; reader < 15; reader++) {
            rig.pass(160);
            rig.receive(new ToCollection.EndTurn(new ToCollection.Read(List.of()), name(reader)));
        }
        assertThat(refusalsOf(turn(HOT, 30, 600))).isEmpty();
    }

    @Test
    void slowTurnsThatKeepComingBetweenFastOnesCountInFull() {
        for (int reader = 9; reader < 109; reader++) {
            rig.pass(reader % 2 == 0 ? 20 : 100);
            rig.receiveNow(new ToCollection.EndTurn(new ToCollection.Read(List.of()), name(reader)));
            rig.receiveNow(turn(HOT, reader + 21, PATIENT));
            for (int waiting = reader + 2; waiting < reader + 21; waiting++) {
                rig.receiveNow(turn(HOT, waiting, PATIENT));
            }
        }
        assertThat(refusalsOf(turn(HOT, 130, 1_000)))
                .singleElement()
                .satisfies(refusal -> assertThat(refusal.waitMillis()).isBetween(1_100L, 1_350L));
    }

    /// A reader may hold as many keys as its memory allows, and asking again must not stop the collection's thread.
    @Test
    void theWorkOfAskingAgainIsLinearInWhatTheReaderHasAskedFor() {
        rig.receiveNow(turn(Collections.nCopies(300_000, Bytes.of("other")), 30, PATIENT));
        rig.receiveNow(turn(HOT, 30, PATIENT));
        long patientNanos = processorNanosToAskAgain(PATIENT);
        assertThat(processorNanosToAskAgain(0)).isLessThan(4 * patientNanos + 200_000_000);
    }

    private long processorNanosToAskAgain(int patienceMillis) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long beforeNanos = threads.getCurrentThreadCpuTime();
        for (int i = 0; i < 4; i++) {
            assertThat(refusalsOf(turn(Collections.nCopies(10_000, HOT), 30, patienceMillis)))
                    .isEmpty();
        }
        return threads.getCurrentThreadCpuTime() - beforeNanos;
    }

    private List<ToGateway.Saturated> refusalsOf(Message request) {
        rig.answers.clear();
        rig.receiveNow(request);
        return rig.answers.stream()
                .filter(ToGateway.Saturated.class::isInstance)
                .map(ToGateway.Saturated.class::cast)
                .toList();
    }

    private static ToCollection.TakeTurn turn(Bytes key, int reader, int patienceMillis) {
        return turn(List.of(key), reader, patienceMillis);
    }

    private static ToCollection.TakeTurn turn(List<Bytes> keys, int reader, int patienceMillis) {
        return new ToCollection.TakeTurn(new ToCollection.Read(keys), name(reader), reader, false, patienceMillis);
    }

    private static Bytes name(int reader) {
        return Bytes.of("reader-" + reader);
    }
}
