package io.landfall.core;

import static io.landfall.core.Rivals.PATIENCE_MILLIS;
import static io.landfall.core.Rivals.addOne;
import static io.landfall.core.Rivals.check;
import static io.landfall.core.Rivals.put;
import static io.landfall.core.Rivals.update;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToCollection.TryTurn;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import org.junit.jupiter.api.Test;

/// Nobody holds one key for long while waiting for another, and the oldest transaction gets through.
class BoundedWaitsTest {
    private static final Bytes HOT = Bytes.of("hot");
    private static final Bytes COLD = Bytes.of("cold");
    private static final int USUAL_TURN_MILLIS = 5;
    private static final long STALE_REVISION = 77;

    private final Rivals rivals = new Rivals();
    private final Rig rig = rivals.rig;

    @Test
    void onlyAPartThatWaitsForAnOlderOneIsRefusedAndOnlyAfterItsPatience() {
        rivals.pend(2, put(HOT, 2));
        rivals.pendImpatient(3, put(HOT, 3));
        rivals.pendImpatient(1, put(HOT, 1));
        rig.pass(PATIENCE_MILLIS - 15);
        assertThat(rivals.partState(3)).isEqualTo(PartState.absent());

        rig.pass(20);
        assertThat(rivals.partState(3)).isEqualTo(new PartState.Refused(Reason.BUSY, HOT));
        rig.pass(10 * PATIENCE_MILLIS);
        rivals.step(Verb.COMMIT, 2);
        assertThat(rivals.partState(1)).isEqualTo(PartState.staged());
    }

    /// The older one may be waiting for a holder that waits for this part's transaction.
    @Test
    void aPartThatWaitsOnlyForTheClaimOfAnOlderOneIsRefusedToo() {
        rivals.pend(3, put(HOT, 3));
        rivals.pend(1, put(HOT, 1), put(COLD, 1));
        rivals.pendImpatient(2, put(COLD, 2));
        rig.pass(PATIENCE_MILLIS + 10);

        assertThat(rivals.partState(2)).isEqualTo(new PartState.Refused(Reason.BUSY, COLD));
    }

    @Test
    void aReaderThatIsFarBackInOneLineKeepsNobodyFromItsOtherKeys() {
        rivals.takeTurn(1, HOT);
        rivals.takeTurn(2, HOT);
        rivals.takeTurn(3, HOT, COLD);
        rivals.takeTurn(4, COLD);

        assertThat(rivals.reads()).hasSize(2);
    }

    @Test
    void aReaderThatIsNextKeepsYoungerOnesFromAllItsKeys() {
        rivals.takeTurn(1, HOT);
        rivals.takeTurn(2, HOT, COLD);
        rivals.takeTurn(3, COLD);

        assertThat(rivals.reads()).hasSize(1);
    }

    @Test
    void aWriterWaitsForOneReaderAndNotForTheWholeLine() {
        rivals.takeTurn(1, HOT);
        rivals.takeTurn(2, HOT);
        rivals.pend(9, addOne(HOT));
        rivals.pend(1, update(HOT, 0, 10));
        rivals.step(Verb.COMMIT, 1);
        assertThat(rivals.partState(9)).isEqualTo(PartState.staged());

        rivals.step(Verb.COMMIT, 9);
        assertThat(rivals.reads().getLast().value()).isEqualTo(new Value.Int(11));
    }

    @Test
    void aReaderThatTakesFarLongerThanUsualLosesItsKeyToAYoungerOne() {
        timeTurns();
        rivals.takeTurn(1, COLD);
        rivals.takeTurn(2, COLD);
        rig.pass(3 * USUAL_TURN_MILLIS);
        assertThat(rivals.reads()).hasSize(1);

        rig.pass(4 * USUAL_TURN_MILLIS);
        assertThat(rivals.reads()).hasSize(2);
    }

    @Test
    void aRetryKeepsItsKeyForAsLongAsItsTransactionHasLived() {
        timeTurns();
        rig.receiveNow(rivals.turnOf(1, (rig.wallMillis() - 100) * 1_000, false, COLD));
        rivals.takeTurn(2, COLD);
        rig.pass(95);
        assertThat(rivals.reads()).hasSize(1);

        rig.pass(20);
        assertThat(rivals.reads()).hasSize(2);
    }

    @Test
    void aReaderWoundsAYoungerWriterOnlyOnceItsFunctionHasRunTwiceInVain() {
        var wound = new Rig.Sent(1, new ToLedger.Wound(Rivals.ticket(9)));
        runTwiceInVain(300);
        rivals.pend(9, addOne(HOT), addOne(COLD));
        rivals.takeTurn(2, HOT);
        rig.pass(100);
        assertThat(rig.sent).doesNotContain(wound);

        rivals.takeTurn(1, COLD);
        rig.pass(100);
        assertThat(rig.sent).contains(wound);
    }

    @Test
    void aNameThatOnlyReadsEarnsNoLongTurn() {
        for (int read = 0; read < 5; read++) {
            rivals.takeTurn(1, COLD);
            rig.pass(1_000);
        }
        assertThatItsNextTurnIsShort();
    }

    @Test
    void aLongTurnThatRunsOutUnusedIsNotGivenAgain() {
        runTwiceInVain(1_000);
        rivals.takeTurn(1, COLD);
        rivals.pend(8, addOne(COLD));
        rig.pass(1_500);
        assertThat(rivals.partState(8)).isEqualTo(PartState.absent());
        rig.pass(1_000);
        rivals.step(Verb.COMMIT, 8);

        assertThatItsNextTurnIsShort();
    }

    @Test
    void aLongTurnThatIsReleasedIsNotGivenAgain() {
        runTwiceInVain(1_000);
        rivals.takeTurn(1, COLD);
        rivals.releaseTurn(1);

        assertThatItsNextTurnIsShort();
    }

    @Test
    void theTimeForWhichANamePolledAKeyIsNotTakenForARun() {
        for (int read = 0; read < 5; read++) {
            rivals.takeTurn(1, COLD);
            rig.pass(1_000);
        }
        rivals.takeTurn(1, COLD);
        rivals.pendAttempt(1, 2, update(COLD, STALE_REVISION, 1));

        assertThatItsNextTurnIsShort();
    }

    @Test
    void aRunThatReadsAnotherKeyAfterItsTurnRanOutIsTimedFromItsFirstRead() {
        rivals.takeTurn(1, COLD);
        rig.pass(1_000);
        rivals.takeTurn(1, HOT);
        rivals.pendAttempt(1, 2, update(COLD, STALE_REVISION, 1));

        rivals.takeTurn(1, COLD);
        rivals.pend(9, addOne(COLD));
        rig.pass(1_500);
        assertThat(rivals.partState(9)).isEqualTo(PartState.absent());
    }

    /// Expected to fail: see "Readers that queue at their keys" in the known issues. The reads of a
    /// function that gives up are checked by a transaction of another name.
    @Test
    void theReadsOfASlowFunctionThatGivesUpAreConfirmedInItsThirdRun() {
        for (int run = 1; run <= 3; run++) {
            rivals.takeTurn(1, HOT, COLD);
            long revision = rivals.reads().getLast().revision();
            rivals.pend(10 + run, addOne(HOT));
            rig.pass(500);
            if (rivals.partState(10 + run).equals(PartState.staged())) {
                rivals.step(Verb.COMMIT, 10 + run);
            }
            rivals.pend(1 + run, Rivals.check(HOT, revision), Rivals.check(COLD, 0));
        }
        assertThat(rivals.partState(3)).isEqualTo(new PartState.Refused(Reason.STALE, HOT));
        assertThatThrownBy(() -> assertThat(rivals.partState(4)).isEqualTo(PartState.staged()))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void aPassKeepsItsKeyForItsLeaseButNotSoonAfterItsClientHasWastedOne() {
        rig.receiveNow(new TryTurn(
                rivals.turnOf(1, rig.wallMillis() * 1_000, false, COLD), TryTurn.WAITS, 3_000, TryTurn.Line.NONE));
        rivals.pend(8, addOne(COLD));
        rig.pass(2_900);
        assertThat(rivals.partState(8)).isEqualTo(PartState.absent());
        rig.pass(200);
        rivals.step(Verb.COMMIT, 8);

        rig.receiveNow(new TryTurn(
                rivals.turnOf(2, rig.wallMillis() * 1_000, false, COLD), TryTurn.WAITS, 3_000, TryTurn.Line.NONE));
        rivals.pend(9, addOne(COLD));
        rig.pass(300);

        assertThat(rivals.partState(9)).isEqualTo(PartState.staged());
    }

    private void runTwiceInVain(int millis) {
        for (int attempt = 1; attempt <= 2; attempt++) {
            rivals.takeTurn(1, COLD);
            rig.pass(millis);
            rivals.pendAttempt(1, attempt, update(COLD, STALE_REVISION, 1));
        }
    }

    private void assertThatItsNextTurnIsShort() {
        rivals.takeTurn(1, COLD);
        rivals.pend(9, addOne(COLD));
        rig.pass(300);
        assertThat(rivals.partState(9)).isEqualTo(PartState.staged());
    }

    /// The write that it waits for may be waiting, elsewhere, for the transaction that it holds back.
    @Test
    void aReaderThatStillWaitsAfterHalfASecondHoldsNoWriterBack() {
        rivals.pend(2, addOne(HOT));
        rivals.takeTurn(1, HOT);
        rivals.pend(9, addOne(HOT));
        rig.pass(400);
        assertThat(rivals.partState(9)).isEqualTo(PartState.absent());

        rig.pass(200);
        assertThat(rivals.partState(9)).isEqualTo(PartState.staged());
    }

    @Test
    void anOlderReaderGoesNextButLetsAPromptOneFinish() {
        timeTurns();
        rivals.takeTurn(2, HOT);
        rivals.takeTurn(3, HOT);
        rivals.takeTurn(1, HOT);
        rig.pass(USUAL_TURN_MILLIS);
        rivals.pend(2, update(HOT, 0, 10));
        rivals.pend(1, update(HOT, rivals.reads().getLast().revision(), 11));
        rivals.step(Verb.COMMIT, 2);

        assertThat(rivals.partState(2)).isEqualTo(new PartState.Committed(1));
        assertThat(rivals.partState(1)).isEqualTo(PartState.staged());
    }

    @Test
    void readersThatOnlyCheckGoTogetherAndSeeOnlyWhatHasCommitted() {
        rivals.takeTurn(1, HOT);
        rig.answers.clear();
        rivals.takeSharedTurn(2, HOT);
        rivals.takeTurn(3, HOT);
        rivals.takeSharedTurn(4, HOT);
        rivals.pend(1, put(HOT, 10));
        rig.majority(false);
        rivals.step(Verb.COMMIT, 1);
        assertThat(rivals.reads()).isEmpty();

        rig.majority(true);
        assertThat(rivals.reads()).map(KeyState::revision).containsExactly(1L, 1L);
    }

    @Test
    void aSharedReadIsShownNoStagedWriteEvenBesideAnotherReadOfItsTransaction() {
        rivals.takeTurn(1, HOT);
        rig.answers.clear();
        rivals.takeSharedTurn(2, HOT);
        rivals.takeTurn(2, HOT);
        rivals.pend(1, put(HOT, 10));

        assertThat(rivals.reads()).map(KeyState::value).containsExactly(Value.absent(), new Value.Int(10));
    }

    /// Readers come and submit, each for a key of its own, until the collection knows how long that takes.
    private void timeTurns() {
        for (int number = 100; number < 140; number++) {
            Bytes key = Bytes.of("key-" + number);
            rivals.takeTurn(number, key);
            rig.pass(USUAL_TURN_MILLIS);
            rig.receiveNow(rivals.pendOf(number, PATIENCE_MILLIS, check(key, 0)));
        }
        rig.pass(1);
        rig.answers.clear();
    }
}
