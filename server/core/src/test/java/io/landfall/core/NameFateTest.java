package io.landfall.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
/// What a ledger shard says of a name, also across a change of leader.

import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.Message;
import io.landfall.core.message.ReplyAddress;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.AttemptStamp;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Decline;
import io.landfall.core.model.LostAttempts;
import io.landfall.core.model.NameFate;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.GroupRows;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

class NameFateTest {
    private static final Bytes NAME = Bytes.of("booking");
    private static final int COLLECTION = 20;
    private static final PartState LANDED = new PartState.Committed(1);
    private static final PartState STALE = new PartState.Refused(Reason.STALE, Bytes.of("lane"));
    private static final CallOrigin FIRST_CALL = new CallOrigin(1, 0);

    private final Rig rig = new Rig(1, (context, saved) -> new LedgerReplica(context, saved, Coordinator::new));

    @Test
    void everyAnswerAboutALostAttemptCarriesTheOneThatLanded() {
        finish(submit(1, FIRST_CALL), STALE);
        finish(submit(4, FIRST_CALL), STALE);
        finish(submit(9, FIRST_CALL), LANDED);
        rig.pass(1_000);
        rig.slowLookUps(3);
        rig.elect();

        for (Message request : List.of(
                lookup(1),
                lookup(2),
                lookup(4),
                new ToLedger.Lookup(id(3), true, 0),
                submission(4, FIRST_CALL),
                submission(5, FIRST_CALL))) {
            NameFate fate = fateIn(ask(request));
            assertThat(fate.attempt()).isEqualTo(9);
            assertThat(fate.outcome())
                    .extracting(TransactionOutcome::kind)
                    .isEqualTo(TransactionOutcome.Kind.COMMITTED);
            assertThat(fate.losses().listed())
                    .extracting(LostAttempts.Loss::attempt)
                    .containsExactly(1, 4);
        }
    }

    @Test
    void soDoesTheRefusalToAcknowledgeAnUnknownAttempt() {
        assertThat(((ToGateway.Declined) ask(new ToLedger.Acknowledge(id(1), ""))).fate())
                .isNull();
        finish(submit(2, FIRST_CALL), LANDED);

        ToGateway.Declined refusal = (ToGateway.Declined) ask(new ToLedger.Acknowledge(id(1), ""));

        assertThat(refusal.why()).isEqualTo(ToGateway.Declined.Why.UNKNOWN_ID);
        assertThat(refusal.fate()).isNotNull().extracting(NameFate::attempt).isEqualTo(2);
    }

    @Test
    void aNameListsItsFirstAndLatestLossesAndCountsTheRest() {
        for (int attempt = 1; attempt <= 100; attempt++) {
            ask(new ToLedger.Lookup(id(attempt), true, 0));
        }
        rig.elect();

        LostAttempts losses = fateIn(ask(lookup(50))).losses();
        assertThat(losses.listed())
                .hasSize(17)
                .first()
                .extracting(LostAttempts.Loss::attempt)
                .isEqualTo(1);
        assertThat(losses.unlisted()).isEqualTo(83);
        assertThat(losses.next()).isEqualTo(101);
    }

    @Test
    void theNextAttemptIsOneThatAnIdCanCarryAndThatIsUnused() {
        int last = TransactionId.LAST_ATTEMPT;
        for (int attempt = last; attempt > last - 16; attempt--) {
            ask(new ToLedger.Lookup(id(attempt), true, 0));
            assertThat(fateIn(ask(lookup(attempt))).losses().next()).isEqualTo(attempt - 1);
        }
        ask(new ToLedger.Lookup(id(last - 16), true, 0));
        assertThat(fateIn(ask(lookup(last))).losses().next())
                .as("none is known to be unused")
                .isGreaterThan(last);
    }

    @Test
    void aCommitThatTheLedgerNeverRecordedKeepsItsTimeAndCallUnderTheSuccessor() {
        Ticket ticket = submit(1, FIRST_CALL);
        rig.pass(700);
        rig.majority(false);
        finish(ticket, LANDED);
        TransactionOutcome answered = ((ToGateway.OutcomeReply) rig.answers.getLast()).outcome();
        rig.elect();
        rig.pass(3_000);
        finish(ticket, LANDED);

        assertThat(answered.stamp()).isEqualTo(new AttemptStamp(Rig.WALL_MILLIS, 1));
        assertThat(((ToGateway.OutcomeReply) ask(lookup(1))).outcome()).isEqualTo(answered);
    }

    @Test
    void aDeclineIsReportedOnlyOnceDurableAndThenNoAttemptRunsUnderAnyLeader() {
        rig.majority(false);
        rig.receive(decline("no credit", FIRST_CALL));
        assertThat(rig.answers).isEmpty();
        rig.majority(true);
        rig.elect();

        rig.receive(new ToLedger.Overdue(
                new Ticket(1, 1, 0), COLLECTION, submission(1, FIRST_CALL).header()));
        for (Message request :
                List.of(submission(1, FIRST_CALL), submission(7, FIRST_CALL), decline("other", FIRST_CALL))) {
            ToGateway.OutcomeReply outcomeReply = (ToGateway.OutcomeReply) ask(request);
            assertThat(outcomeReply.outcome().reason()).isEqualTo(Reason.DECLINED);
            assertThat(fateIn(outcomeReply).decline()).extracting(Decline::note).isEqualTo("no credit");
        }
        assertThat(rig.sent).noneMatch(sent -> sent.message() instanceof ToCollection.Pend);
    }

    @Test
    void aDeclineWaitsForAnInheritedAttemptAndReportsThatItLanded() {
        Ticket ticket = submit(2, FIRST_CALL);
        rig.elect();
        rig.answers.clear();
        rig.receive(decline("no credit", new CallOrigin(2, 0)));
        assertThat(rig.answers).isEmpty();
        finish(ticket, LANDED);

        assertThat(((ToGateway.OutcomeReply) rig.answers.getLast()).outcome().kind())
                .isEqualTo(TransactionOutcome.Kind.COMMITTED);
        assertThat(fateIn(ask(lookup(1))).decline()).isNull();
    }

    @Test
    void aWaitingDeclineGoesBeforeTheRetryOfAnAttemptThatLost() {
        Ticket ticket = submit(1, FIRST_CALL);
        rig.receiveFrom(new ReplyAddress(0, -1, 2), decline("no credit", new CallOrigin(2, 0)));
        finish(ticket, STALE);

        assertThat(((ToGateway.OutcomeReply) ask(submission(2, FIRST_CALL)))
                        .outcome()
                        .reason())
                .isEqualTo(Reason.DECLINED);
    }

    @Test
    void anotherFingerprintIsRefusedWhileTheNameIsOpenAndAfterItHasLostAndLeavesNothing() {
        CallOrigin other = new CallOrigin(2, 66);
        List<Message> requests =
                List.of(submission(3, other), decline("no", other), new ToLedger.Lookup(id(3), true, 0, other));
        Ticket ticket = submit(2, new CallOrigin(1, 55));
        rig.elect();
        requests.forEach(this::assertOtherRequest);
        finish(ticket, STALE);
        rig.elect();
        requests.forEach(this::assertOtherRequest);

        finish(submit(3, new CallOrigin(3, 55)), LANDED);
        assertThat(fateIn(ask(lookup(2))).attempt()).isEqualTo(3);
    }

    /// The figures in docs/ageing.md start from these.
    @Test
    void aCommitWithOnePartTakesFewBytes() {
        finish(submit(1, FIRST_CALL), LANDED);
        rig.pass(1_000);

        assertThat(rig.get(GroupRows.Table.KEYS, NAME.array())).hasSize(26);
    }

    @Test
    void aNewNameWithAControlCharacterIsRefusedAndLeavesNothing() {
        for (Bytes name : List.of(Bytes.of("a\u007f"), Bytes.of("\u0085a"))) {
            assertThat(requestsAbout(name))
                    .map(request -> ask(request) instanceof ToGateway.Declined declined ? declined.why() : null)
                    .containsOnly(ToGateway.Declined.Why.INVALID);
            rig.pass(1_000);
            assertThat(rig.get(GroupRows.Table.KEYS, name.array())).isNull();
        }
        assertThat(ask(new ToLedger.Lookup(new TransactionId(Bytes.of("\u00a0\u0105"), 1), true, 0)))
                .isInstanceOf(ToGateway.OutcomeReply.class);
    }

    @Test
    void aStoredNameWithAControlCharacterStillGivesItsOutcome() {
        Bytes old = Bytes.of("a\u007f");
        finish(submit(1, FIRST_CALL), LANDED);
        rig.pass(1_000);
        rig.put(GroupRows.Table.KEYS, old.array(), requireNonNull(rig.get(GroupRows.Table.KEYS, NAME.array())));
        rig.reload();

        assertThat(requestsAbout(old))
                .map(request ->
                        ((ToGateway.OutcomeReply) ask(request)).outcome().kind())
                .containsOnly(TransactionOutcome.Kind.COMMITTED);
    }

    private static List<Message> requestsAbout(Bytes name) {
        TransactionId id = new TransactionId(name, 1);
        TransactionHeader header = new TransactionHeader(id, 7, 1, 10_000);
        return List.of(
                new ToLedger.Lookup(id, true, 0),
                new ToLedger.Submit(header, List.of(COLLECTION), List.of(new byte[1]), 5_000, 15_000, FIRST_CALL),
                new ToLedger.DeclineName(name, new Decline("no", Reason.NONE, List.of()), 15_000, FIRST_CALL));
    }

    private void assertOtherRequest(Message request) {
        assertThat(((ToGateway.Declined) ask(request)).why()).isEqualTo(ToGateway.Declined.Why.OTHER_REQUEST);
    }

    private static TransactionId id(int attempt) {
        return new TransactionId(NAME, attempt);
    }

    private static ToLedger.Lookup lookup(int attempt) {
        return new ToLedger.Lookup(id(attempt), false, 0);
    }

    private static ToLedger.DeclineName decline(String note, CallOrigin origin) {
        return new ToLedger.DeclineName(NAME, new Decline(note, Reason.NONE, List.of()), 15_000, origin);
    }

    private static ToLedger.Submit submission(int attempt, CallOrigin origin) {
        TransactionHeader header = new TransactionHeader(id(attempt), 7, 1, 10_000);
        return new ToLedger.Submit(header, List.of(COLLECTION), List.of(new byte[1]), 5_000, 15_000, origin);
    }

    private Ticket submit(int attempt, CallOrigin origin) {
        rig.sent.clear();
        rig.receive(submission(attempt, origin));
        rig.pass(30);
        return ((ToCollection.Pend) rig.sent.getFirst().message()).ticket();
    }

    private void finish(Ticket ticket, PartState partState) {
        rig.receive(new ToLedger.PartReply(ticket, COLLECTION, ToCollection.Pend.QUESTION, partState));
        rig.pass(20);
    }

    private Message ask(Message request) {
        rig.answers.clear();
        rig.receive(request);
        rig.answerPeeksAsStaged();
        rig.pass(30);
        return rig.answers.getLast();
    }

    private static NameFate fateIn(Message answer) {
        return requireNonNull(
                answer instanceof ToGateway.OutcomeReply outcomeReply
                        ? outcomeReply.fate()
                        : ((ToGateway.Declined) answer).fate());
    }
}
