package io.landfall.core;

import static io.landfall.core.model.ProvisionalRevisions.isProvisional;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A transaction's number is also its age. Transaction 1 has committed 10 to the key before each test.
class TentativeReadsTest {
    private static final int HOLD_MILLIS = 1_000;
    private static final Bytes KEY = Bytes.of("lane");
    private static final Bytes OTHER = Bytes.of("other");
    private static final PartState STALE = new PartState.Refused(Reason.STALE, KEY);

    private final Rig rig = new Rig(20, CollectionReplica::new);

    @BeforeEach
    void commitTen() {
        pend(1, put(Part.UNCHECKED, 10));
        step(Verb.COMMIT, 1);
        rig.answers.clear();
    }

    @Test
    void aCommittedValueIsReadWithoutAMajorityAndKeepsItsRevision() {
        rig.majority(false);
        rig.receive(new ToCollection.Read(List.of(KEY), true));
        takeTurn(2);

        KeyState ten = new KeyState(1, Bytes.of("t1"), new Value.Int(10));
        assertThat(reads()).containsExactly(ten, ten);
    }

    @Test
    void otherReadsNeverSeeAStagedOrAnUncommittedWrite() {
        pend(2, put(1, 9));
        rig.receive(new ToCollection.Read(List.of(KEY), true));
        rig.receive(new ToCollection.Read(List.of(KEY)));
        rig.receive(new ToCollection.TakeTurn(new ToCollection.Read(List.of(KEY)), Bytes.of("t3"), 3, false));
        rig.majority(false);
        step(Verb.COMMIT, 2);
        rig.receive(new ToCollection.Read(List.of(KEY), true));

        assertThat(reads()).map(KeyState::revision).containsExactly(1L, 1L);
    }

    /// An absent key has no revision that could be provisional.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeleteIsNotShownBeforeItHasCommitted(boolean takesATurn) {
        pend(2, new Part.Touch(KEY, 1, new Action.Put(Value.absent())));
        rig.majority(false);
        step(Verb.COMMIT, 2);
        rig.receive(takesATurn ? turnOf(3) : new ToCollection.Read(List.of(KEY), true));

        assertThat(reads()).isEmpty();
        rig.majority(true);
        assertThat(reads()).containsExactly(KeyState.ABSENT);
    }

    @Test
    void theNextInLineStartsFromTheStagedValueAndIsStagedOnceThatCommits() {
        pend(2, put(1, 9));
        KeyState seen = takeTurn(3);
        pend(3, put(seen.revision(), 8));

        assertThat(seen.value()).isEqualTo(new Value.Int(9));
        assertThat(seen.transaction()).isEqualTo(Bytes.of("t2"));
        assertThat(partState(3)).isEqualTo(PartState.absent());
        step(Verb.COMMIT, 2);
        assertThat(partState(3)).isEqualTo(PartState.staged());
    }

    @Test
    void oneMoreReaderStartsFromAPartThatStillWaitsAndAllLandInOrder() {
        pend(2, put(1, 9));
        pend(3, put(takeTurn(3).revision(), 8));
        KeyState seen = takeTurn(4);
        pend(4, put(seen.revision(), 7));
        rig.receive(turnOf(5));

        assertThat(seen.value()).isEqualTo(new Value.Int(8));
        assertThat(reads())
                .as("the line is fed no further while its head is stuck")
                .hasSize(2);
        step(Verb.COMMIT, 2);
        assertThat(partState(4)).isEqualTo(PartState.absent());
        assertThat(reads().getLast().value()).isEqualTo(new Value.Int(7));
        step(Verb.COMMIT, 3);
        assertThat(partState(4)).isEqualTo(PartState.staged());
    }

    @Test
    void aCancelledWriteTakesAllWhoFollowedItWithIt() {
        pend(2, put(1, 9));
        pend(3, put(takeTurn(3).revision(), 8));
        pend(4, put(takeTurn(4).revision(), 7));
        step(Verb.CANCEL, 2);

        assertThat(List.of(partState(3), partState(4))).containsOnly(STALE);
    }

    @Test
    void aPartThatReliedOnACancelledWriteIsStale() {
        pend(2, put(1, 9));
        pend(3, put(takeTurn(3).revision(), 8));
        step(Verb.CANCEL, 2);

        assertThat(partState(3)).isEqualTo(STALE);
    }

    @Test
    void aPartThatRevokesTheWriteThatItReliedOnIsStale() {
        pend(2, put(1, 9));
        pend(3, put(takeTurn(3).revision(), 8));
        rig.pass(2 * HOLD_MILLIS);

        assertThat(partState(3)).isEqualTo(STALE);
    }

    @Test
    void aProvisionalRevisionIsStaleOnceTheKeyIsWrittenAgain() {
        pend(2, put(1, 9));
        long seen = takeTurn(4).revision();
        step(Verb.COMMIT, 2);
        pend(3, put(Part.UNCHECKED, 50));
        step(Verb.COMMIT, 3);
        pend(4, put(seen, 8));

        assertThat(partState(4)).isEqualTo(STALE);
    }

    @Test
    void aWriteThatWasLostWithItsLeaderIsNotMistakenForTheOneThatTookItsRevision() {
        rig.majority(false);
        pend(2, put(1, 9));
        step(Verb.COMMIT, 2);
        KeyState lost = takeTurn(5);
        rig.elect();
        pend(3, put(1, 50));
        long sameCount = takeTurn(4).revision();
        step(Verb.COMMIT, 3);
        rig.receive(new ToCollection.EndTurn(new ToCollection.Read(List.of(KEY)), Bytes.of("t4")));
        pend(5, put(lost.revision(), 8));

        assertThat(lost.value()).isEqualTo(new Value.Int(9));
        assertThat(isProvisional(sameCount)).isTrue();
        assertThat(partState(5)).isEqualTo(STALE);
    }

    @Test
    void aStagedPartStillLandsUnderALeaderThatDoesNotKnowItsProvisionalRevision() {
        pend(2, put(1, 9));
        pend(3, put(takeTurn(3).revision(), 8));
        step(Verb.COMMIT, 2);
        rig.reload();
        rig.pass(3 * HOLD_MILLIS);
        pend(4, put(Part.UNCHECKED, 50));
        step(Verb.CANCEL, 4);
        step(Verb.COMMIT, 3);

        assertThat(partState(3)).isEqualTo(new PartState.Committed(3));
    }

    /// An application redoes a part that was only overtaken, and never one whose check has failed.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOvertakenPartIsStaleIfAKeyThatItReadProvisionallyHasBeenWritten(boolean underALaterLeader) {
        stageOnAProvisionalReadAndLetItsHoldRunOut();
        pend(4, put(Part.UNCHECKED, 50));
        step(Verb.COMMIT, 4);
        if (underALaterLeader) {
            rig.reload();
        }
        step(Verb.COMMIT, 3);

        assertThat(((PartState.Dropped) partState(3)).reason()).isEqualTo(Reason.STALE);
    }

    /// A successor cancels it while an earlier coordinator's COMMIT may land another part, and so make it a partial's.
    @Test
    void soIsOneThatIsCancelled() {
        stageOnAProvisionalReadAndLetItsHoldRunOut();
        pend(4, put(Part.UNCHECKED, 50));
        step(Verb.COMMIT, 4);
        step(Verb.CANCEL, 3);

        assertThat(((PartState.Dropped) partState(3)).reason()).isEqualTo(Reason.STALE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itIsOnlyOvertakenIfItsRivalOnlyCheckedThatKey(boolean underALaterLeader) {
        stageOnAProvisionalReadAndLetItsHoldRunOut();
        pend(4, new Part.Touch(KEY, 2, Action.none()));
        step(Verb.COMMIT, 4);
        rig.receive(new ToCollection.Landing(new Ticket(1, 1, 4), false));
        if (underALaterLeader) {
            rig.reload();
        }
        step(Verb.COMMIT, 3);

        assertThat(((PartState.Dropped) partState(3)).reason()).isEqualTo(Reason.OVERTAKEN);
    }

    private void stageOnAProvisionalReadAndLetItsHoldRunOut() {
        pend(2, put(1, 9));
        pend(3, new Part.Touch(KEY, takeTurn(3).revision(), new Action.Add(-2, Long.MIN_VALUE, Long.MAX_VALUE)));
        step(Verb.COMMIT, 2);
        rig.pass(3 * HOLD_MILLIS);
    }

    /// A retry that gives no age is dated anew by its read, and gets its old age back from the ledger.
    @Test
    void aPartDoesNotWaitForAWriteThatItsOwnClaimKeepsWaiting() {
        pend(3, put(1, 9));
        pend(4, put(takeTurn(4).revision(), 8));
        long waiting = takeTurn(5).revision();
        pend(2, put(waiting, 7));
        step(Verb.COMMIT, 3);

        assertThat(partState(2)).isEqualTo(STALE);
        assertThat(partState(4)).isEqualTo(PartState.staged());
    }

    @Test
    void aStuckWritersValueIsShownToOneReaderOnly() {
        pend(2, put(1, 9));
        takeTurn(3);
        rig.receive(turnOf(4));
        rig.pass(1_000);

        assertThat(reads()).hasSize(1);
    }

    @Test
    void anAddIsNotRefusedWhileItsPartReliesOnAStagedWrite() {
        pend(2, put(1, 9));
        long seen = takeTurn(3).revision();
        pend(3, takeOneOfNothing(), new Part.Touch(KEY, seen, Action.none()));

        assertThat(partState(3)).isEqualTo(PartState.absent());
        step(Verb.CANCEL, 2);
        assertThat(partState(3)).isEqualTo(STALE);
    }

    @Test
    void aFailedCheckIsReportedBeforeAFailedAdd() {
        pend(2, takeOneOfNothing(), new Part.Touch(KEY, 7, Action.none()));
        pend(3, takeOneOfNothing(), new Part.Touch(KEY, 1, Action.none()));

        assertThat(partState(2)).isEqualTo(STALE);
        assertThat(partState(3)).isEqualTo(new PartState.Refused(Reason.OUT_OF_BOUNDS, OTHER));
    }

    /// The staged rival may have landed in another collection, where the transaction has read its write.
    @Test
    void anAddIsNotRefusedWhileAKeyThatItsPartChecksIsAboutToChange() {
        pend(2, put(1, 9));
        pend(3, takeOneOfNothing(), new Part.Touch(KEY, 1, Action.none()));

        assertThat(partState(3)).isEqualTo(PartState.absent());
        step(Verb.COMMIT, 2);
        assertThat(partState(3)).isEqualTo(STALE);
    }

    @Test
    void theChecksOfAPartAreDoubtfulWhileARevokedWriterOfTheirKeyMayStillLand() {
        pend(2, put(1, 9));
        rig.pass(60_000);
        pend(3, new Part.Touch(KEY, 1, Action.none()));
        pend(4, takeOneOfNothing(), new Part.Touch(KEY, 1, Action.none()));
        assertThat(List.of(3, 4)).allMatch(this::isDoubtful);

        step(Verb.COMMIT, 3);
        pend(6, new Part.Touch(KEY, 1, Action.none()));
        assertThat(isDoubtful(6)).as("while the writer is only contested").isTrue();
        rig.receive(new ToCollection.Landing(new Ticket(1, 1, 3), false));
        pend(5, new Part.Touch(KEY, 1, Action.none()));
        assertThat(partState(5)).isEqualTo(PartState.staged());
        assertThat(isDoubtful(5)).as("once the writer is overtaken").isFalse();
    }

    @Test
    void aFailedAddIsDoubtfulWhileACreditIsStaged() {
        pend(2, takeOneOfNothing());
        pend(3, new Part.Touch(OTHER, Part.UNCHECKED, new Action.Add(10, 0, Long.MAX_VALUE)));
        pend(4, takeOneOfNothing());
        assertThat(List.of(isDoubtful(2), isDoubtful(4))).containsExactly(false, true);
    }

    /// Or an add that can never fit would be tried again for as long as others write its key.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedAddIsNotDoubtfulBesideAWriterThatMakesTooLittleRoom(boolean overwrites) {
        Action ten = overwrites ? new Action.Put(new Value.Int(10)) : new Action.Add(10, 0, Long.MAX_VALUE);
        pend(2, new Part.Touch(OTHER, Part.UNCHECKED, ten));
        pend(3, new Part.Touch(OTHER, Part.UNCHECKED, new Action.Add(-10, 0, Long.MAX_VALUE)));
        pend(4, new Part.Touch(OTHER, Part.UNCHECKED, new Action.Add(-11, 0, Long.MAX_VALUE)));
        assertThat(List.of(partState(3), partState(4)))
                .containsOnly(new PartState.Refused(Reason.OUT_OF_BOUNDS, OTHER));
        assertThat(List.of(isDoubtful(3), isDoubtful(4))).containsExactly(true, false);
    }

    private boolean isDoubtful(int number) {
        return rig.answers.stream()
                .anyMatch(answer -> answer instanceof ToLedger.PartReply partReply
                        && partReply.ticket().sequence() == number
                        && partReply.doubtful());
    }

    private static Part.Touch takeOneOfNothing() {
        return new Part.Touch(OTHER, Part.UNCHECKED, new Action.Add(-1, 0, Long.MAX_VALUE));
    }

    private static Part.Touch put(long revision, long value) {
        return new Part.Touch(KEY, revision, new Action.Put(new Value.Int(value)));
    }

    private static ToCollection.TakeTurn turnOf(int number) {
        return new ToCollection.TakeTurn(
                new ToCollection.Read(List.of(KEY), true), Bytes.of("t" + number), number, false);
    }

    private KeyState takeTurn(int number) {
        int before = reads().size();
        rig.receive(turnOf(number));
        return reads().get(before);
    }

    private List<KeyState> reads() {
        return rig.answers.stream()
                .filter(ToGateway.KeyStates.class::isInstance)
                .map(answer -> ((ToGateway.KeyStates) answer).states().getFirst())
                .toList();
    }

    private void pend(int number, Part.Touch... touches) {
        Encoder body = new Encoder();
        new Part(Part.UNCHECKED, List.of(touches)).write(body);
        TransactionHeader header =
                new TransactionHeader(new TransactionId(Bytes.of("t" + number), 1), 7, number, HOLD_MILLIS);
        rig.receive(new ToCollection.Pend(new Ticket(1, 1, number), header, body.toArray(), 5_000));
    }

    private void step(Verb verb, int number) {
        rig.receive(new ToCollection.Step(verb, new Ticket(1, 1, number), 2));
    }

    /// As last answered.
    private PartState partState(int number) {
        PartState last = PartState.absent();
        for (Message answer : rig.answers) {
            if (answer instanceof ToLedger.PartReply partReply
                    && partReply.ticket().sequence() == number) {
                last = partReply.partState();
            }
        }
        return last;
    }
}
