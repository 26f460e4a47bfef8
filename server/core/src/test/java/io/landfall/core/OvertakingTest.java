package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/// What becomes of a part after its hold, when its own checks would still pass. Holds are zero unless a test says so.
class OvertakingTest {
    private static final Bytes KEY = Bytes.of("lane");
    private static final Part PUT = part(KEY, Part.UNCHECKED, new Action.Put(new Value.Int(5)));
    private static final Part PUT_ANOTHER = part(Bytes.of("other"), Part.UNCHECKED, new Action.Put(new Value.Int(5)));
    private static final Part DELETE = part(KEY, Part.UNCHECKED, new Action.Put(Value.absent()));
    private static final Part CHECK = part(KEY, 0, Action.none());
    private static final Part CHECK_ALL = new Part(0, List.of());
    private static final int DEFAULT_HOLD_MILLIS = 10_000;
    private static final int VICTIM = 1;

    private final Rig rig = new Rig(20, CollectionReplica::new);
    private long question = ToCollection.Pend.QUESTION;

    static Stream<Arguments> conflicts() {
        return Stream.of(
                Arguments.of(PUT, PUT, KEY),
                Arguments.of(PUT, CHECK, KEY),
                Arguments.of(PUT, add(1), KEY),
                Arguments.of(add(1), PUT, KEY),
                Arguments.of(add(1), CHECK, KEY),
                Arguments.of(CHECK, DELETE, KEY),
                Arguments.of(PUT, CHECK_ALL, Bytes.EMPTY),
                Arguments.of(PUT, new Part(0, PUT_ANOTHER.touches()), Bytes.EMPTY));
    }

    @ParameterizedTest
    @MethodSource("conflicts")
    void aPartDoesNotLandOnceAConflictingRivalHasCommitted(Part victim, Part rival, Bytes key) {
        pend(VICTIM, victim);
        land(2, rival);
        step(Verb.COMMIT, VICTIM);
        assertOvertaken(VICTIM, key);
    }

    @Test
    void theFirstCheckOfTheWholeCollectionOvertakesAWriterThatWasRevokedBeforeIt() {
        pend(VICTIM, PUT);
        pend(2, PUT);
        step(Verb.CANCEL, 2);
        land(3, new Part(0, PUT_ANOTHER.touches()));
        step(Verb.COMMIT, VICTIM);
        assertOvertaken(VICTIM, Bytes.EMPTY);
    }

    @Test
    void anOvertakenPartIsNotStagedAgain() {
        pend(VICTIM, PUT);
        land(2, CHECK);
        step(Verb.RESTAGE, VICTIM);
        assertOvertaken(VICTIM, KEY);
    }

    @Test
    void aCommitThatWaitsForAStagedRivalIsOvertakenByIt() {
        pend(VICTIM, PUT);
        pend(2, CHECK, DEFAULT_HOLD_MILLIS);
        step(Verb.COMMIT, VICTIM);
        step(Verb.COMMIT, 2);
        hasLanded(2);
        step(Verb.FINISH, VICTIM);
        assertOvertaken(VICTIM, KEY);
    }

    @Test
    void ofTwoRevokedPartsTheFirstToCommitOvertakesTheOther() {
        pend(VICTIM, PUT);
        pend(2, PUT);
        step(Verb.COMMIT, VICTIM);
        step(Verb.COMMIT, 2);
        assertThat(partState(VICTIM)).isEqualTo(new PartState.Committed(1));
        assertOvertaken(2, KEY);
    }

    @Test
    void commitsThatDoNotConflictOvertakeNothing() {
        pend(VICTIM, CHECK);
        revokeWith(2, PUT);
        land(3, CHECK);
        land(4, CHECK_ALL);
        land(5, PUT_ANOTHER);
        step(Verb.COMMIT, VICTIM);
        assertThat(partState(VICTIM)).isEqualTo(new PartState.Committed(0));
    }

    @Test
    void aRevokedAddStillLandsAfterAddsThatLeftItRoom() {
        land(9, PUT);
        pend(VICTIM, add(-3));
        revokeWith(2, add(-5));
        land(3, add(-2));
        land(4, add(1));
        step(Verb.COMMIT, VICTIM);
        assertThat(partState(VICTIM)).isEqualTo(new PartState.Committed(4));
    }

    @Test
    void aLaterCreditDoesNotGiveBackTheRoomThatARivalTook() {
        land(9, PUT);
        pend(VICTIM, add(-3));
        land(2, add(-3));
        land(3, add(10));
        step(Verb.COMMIT, VICTIM);
        assertOvertaken(VICTIM, KEY);
    }

    @Test
    void onlyAsManyRevokedAddsAreSparedAsFitTogether() {
        land(9, PUT);
        pend(1, add(-2));
        pend(2, add(-2));
        land(3, add(-2));
        land(4, add(10));
        step(Verb.COMMIT, 1);
        step(Verb.COMMIT, 2);
        assertThat(Stream.of(partState(1), partState(2)))
                .hasAtLeastOneElementOfType(PartState.Committed.class)
                .hasAtLeastOneElementOfType(PartState.Dropped.class);
    }

    enum Handover {
        ELECTION,
        RELOAD;

        void on(Rig rig) {
            if (this == ELECTION) {
                rig.elect();
            } else {
                rig.reload();
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLaterLeaderKnowsThatAPartWasOvertaken(Handover handover) {
        pend(VICTIM, PUT);
        land(2, CHECK);
        handover.on(rig);
        step(Verb.COMMIT, VICTIM);
        assertOvertaken(VICTIM, KEY);
    }

    @ParameterizedTest
    @EnumSource
    void aPartThatAnEarlierLeaderRevokedCanBeOvertaken(Handover handover) {
        pend(VICTIM, PUT);
        pend(2, CHECK);
        handover.on(rig);
        step(Verb.COMMIT, 2);
        hasLanded(2);
        step(Verb.COMMIT, VICTIM);
        assertOvertaken(VICTIM, KEY);
    }

    @Test
    void aRivalsCommitThatIsLostWithItsLeaderOvertakesNothing() {
        pend(VICTIM, PUT);
        pend(2, CHECK);
        rig.majority(false);
        step(Verb.COMMIT, 2);
        rig.elect();
        step(Verb.COMMIT, VICTIM);
        assertThat(partState(VICTIM)).isEqualTo(new PartState.Committed(1));
    }

    /// Its BEGIN may have been lost, and then nothing else would give its ID an outcome.
    @Test
    void anOvertakenPartStillAsksItsLedger() {
        pend(VICTIM, PUT);
        land(2, PUT);
        rig.pass(1_200);
        assertThat(rig.sent).extracting(Rig.Sent::message).hasAtLeastOneElementOfType(ToLedger.Overdue.class);
    }

    /// The coordinator's side of these two is in [CoordinatorTest]. A lost COMMIT is repeated after 500 ms.
    @Test
    void aCommitThatIsSentASecondAfterStagingHasTheWholeHoldToArrive() {
        pend(VICTIM, PUT, DEFAULT_HOLD_MILLIS);
        assertSafeFromRivalsFor(1_000 + DEFAULT_HOLD_MILLIS + 500);
    }

    @ParameterizedTest
    @EnumSource(names = {"INQUIRE", "RESTAGE"})
    void aCommitThatIsSentHalfAHoldAfterARenewalHasTheWholeHoldToArrive(Verb renewal) {
        pend(VICTIM, PUT, DEFAULT_HOLD_MILLIS);
        rig.pass(3_000);
        step(renewal, VICTIM);
        assertSafeFromRivalsFor(5_000 + DEFAULT_HOLD_MILLIS + 500);
    }

    @Test
    void aNewLeaderAllowsForARenewalThatItCannotKnowOf() {
        pend(VICTIM, PUT, DEFAULT_HOLD_MILLIS);
        step(Verb.RESTAGE, VICTIM);
        rig.elect();
        assertSafeFromRivalsFor(5_000 + DEFAULT_HOLD_MILLIS + 500);
    }

    @Test
    void aDeposedCoordinatorIsNotToldOfAHoldThatItDidNotRenew() {
        pend(VICTIM, PUT, DEFAULT_HOLD_MILLIS);
        rig.receive(new ToCollection.Step(Verb.INQUIRE, ticket(VICTIM), 1L << 32));
        rig.answers.clear();
        step(Verb.RESTAGE, VICTIM);
        assertThat(rig.answers).isEmpty();
    }

    private void assertSafeFromRivalsFor(int millis) {
        pend(2, PUT);
        rig.pass(millis - 20);
        assertThat(partState(2)).isEqualTo(PartState.absent());
        rig.pass(50);
        assertThat(partState(2)).isEqualTo(PartState.staged());
    }

    private void assertOvertaken(int number, Bytes key) {
        assertThat(partState(number)).isInstanceOfSatisfying(PartState.Dropped.class, dropped -> {
            assertThat(dropped.reason()).isEqualTo(Reason.OVERTAKEN);
            assertThat(dropped.key()).isEqualTo(key);
            assertThat(dropped.body()).isNotEmpty();
        });
    }

    private void land(int number, Part part) {
        pend(number, part);
        step(Verb.COMMIT, number);
        assertThat(partState(number)).isInstanceOf(PartState.Committed.class);
        hasLanded(number);
    }

    /// Its shard says so, which matters if its part here only checked.
    private void hasLanded(int number) {
        rig.receive(new ToCollection.Landing(ticket(number), false));
    }

    /// The rival is staged, and then cancelled.
    private void revokeWith(int number, Part rival) {
        pend(number, rival);
        assertThat(partState(number)).isEqualTo(PartState.staged());
        step(Verb.CANCEL, number);
    }

    private static Part add(long delta) {
        return part(KEY, Part.UNCHECKED, new Action.Add(delta, 0, Long.MAX_VALUE));
    }

    private static Part part(Bytes key, long revision, Action action) {
        return new Part(Part.UNCHECKED, List.of(new Part.Touch(key, revision, action)));
    }

    private static Ticket ticket(int number) {
        return new Ticket(1, 1, number);
    }

    private void pend(int number, Part part) {
        pend(number, part, 0);
    }

    private void pend(int number, Part part, int holdMillis) {
        Encoder body = new Encoder();
        part.write(body);
        TransactionHeader header =
                new TransactionHeader(new TransactionId(Bytes.of("t" + number), 1), 7, number, holdMillis);
        rig.receive(new ToCollection.Pend(ticket(number), header, body.toArray(), 60_000));
    }

    private void step(Verb verb, int number) {
        rig.receive(new ToCollection.Step(verb, ticket(number), ++question));
    }

    /// As last answered.
    private PartState partState(int number) {
        PartState last = PartState.absent();
        for (Message answer : rig.answers) {
            if (answer instanceof ToLedger.PartReply partReply
                    && partReply.ticket().equals(ticket(number))) {
                last = partReply.partState();
            }
        }
        return last;
    }
}
