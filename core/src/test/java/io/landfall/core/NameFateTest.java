package io.landfall.core;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
/// What a ledger shard says of a name, also across a change of leader.

import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.group.Rows;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.Address;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Decline;
import io.landfall.core.model.Fate;
import io.landfall.core.model.Header;
import io.landfall.core.model.Losses;
import io.landfall.core.model.Origin;
import io.landfall.core.model.Outcome;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Stamp;
import io.landfall.core.model.Standing;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

class NameFateTest {
    private static final Bytes NAME = Bytes.of("booking");
    private static final int COLLECTION = 20;
    private static final Standing LANDED = new Standing.Committed(1);
    private static final Standing STALE = new Standing.Refused(Reason.STALE, Bytes.of("lane"));
    private static final Origin FIRST_CALL = new Origin(1, 0);

    private final Rig rig = new Rig(1, (host, saved) -> new LedgerReplica(host, saved, Coordinator::new));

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
            Fate fate = fateIn(ask(request));
            assertThat(fate.attempt()).isEqualTo(9);
            assertThat(fate.outcome()).extracting(Outcome::kind).isEqualTo(Outcome.Kind.COMMITTED);
            assertThat(fate.losses().listed()).extracting(Losses.Loss::attempt).containsExactly(1, 4);
        }
    }

    @Test
    void soDoesTheRefusalToAcknowledgeAnUnknownAttempt() {
        assertThat(((ToGateway.Declined) ask(new ToLedger.Acknowledge(id(1), ""))).fate())
                .isNull();
        finish(submit(2, FIRST_CALL), LANDED);

        ToGateway.Declined refusal = (ToGateway.Declined) ask(new ToLedger.Acknowledge(id(1), ""));

        assertThat(refusal.why()).isEqualTo(ToGateway.Declined.Why.UNKNOWN_ID);
        assertThat(refusal.fate()).isNotNull().extracting(Fate::attempt).isEqualTo(2);
    }

    @Test
    void aNameListsItsFirstAndLatestLossesAndCountsTheRest() {
        for (int attempt = 1; attempt <= 100; attempt++) {
            ask(new ToLedger.Lookup(id(attempt), true, 0));
        }
        rig.elect();

        Losses losses = fateIn(ask(lookup(50))).losses();
        assertThat(losses.listed())
                .hasSize(17)
                .first()
                .extracting(Losses.Loss::attempt)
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
        Outcome answered = ((ToGateway.Verdict) rig.answers.getLast()).outcome();
        rig.elect();
        rig.pass(3_000);
        finish(ticket, LANDED);

        assertThat(answered.stamp()).isEqualTo(new Stamp(Rig.WALL_MILLIS, 1));
        assertThat(((ToGateway.Verdict) ask(lookup(1))).outcome()).isEqualTo(answered);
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
            ToGateway.Verdict verdict = (ToGateway.Verdict) ask(request);
            assertThat(verdict.outcome().reason()).isEqualTo(Reason.DECLINED);
            assertThat(fateIn(verdict).decline()).extracting(Decline::note).isEqualTo("no credit");
        }
        assertThat(rig.sent).noneMatch(sent -> sent.message() instanceof ToCollection.Pend);
    }

    @Test
    void aDeclineWaitsForAnInheritedAttemptAndReportsThatItLanded() {
        Ticket ticket = submit(2, FIRST_CALL);
        rig.elect();
        rig.answers.clear();
        rig.receive(decline("no credit", new Origin(2, 0)));
        assertThat(rig.answers).isEmpty();
        finish(ticket, LANDED);

        assertThat(((ToGateway.Verdict) rig.answers.getLast()).outcome().kind()).isEqualTo(Outcome.Kind.COMMITTED);
        assertThat(fateIn(ask(lookup(1))).decline()).isNull();
    }

    @Test
    void aWaitingDeclineGoesBeforeTheRetryOfAnAttemptThatLost() {
        Ticket ticket = submit(1, FIRST_CALL);
        rig.receiveFrom(new Address(0, -1, 2), decline("no credit", new Origin(2, 0)));
        finish(ticket, STALE);

        assertThat(((ToGateway.Verdict) ask(submission(2, FIRST_CALL)))
                        .outcome()
                        .reason())
                .isEqualTo(Reason.DECLINED);
    }

    @Test
    void anotherFingerprintIsRefusedWhileTheNameIsOpenAndAfterItHasLostAndLeavesNothing() {
        Origin other = new Origin(2, 66);
        List<Message> requests =
                List.of(submission(3, other), decline("no", other), new ToLedger.Lookup(id(3), true, 0, other));
        Ticket ticket = submit(2, new Origin(1, 55));
        rig.elect();
        requests.forEach(this::assertOtherRequest);
        finish(ticket, STALE);
        rig.elect();
        requests.forEach(this::assertOtherRequest);

        finish(submit(3, new Origin(3, 55)), LANDED);
        assertThat(fateIn(ask(lookup(2))).attempt()).isEqualTo(3);
    }

    /// The figures in docs/ageing.md start from these.
    @Test
    void aCommitWithOnePartTakesFewBytes() {
        finish(submit(1, FIRST_CALL), LANDED);
        rig.pass(1_000);

        assertThat(rig.get(Rows.Table.KEYS, NAME.array())).hasSize(26);
    }

    @Test
    void aNewNameWithAControlCharacterIsRefusedAndLeavesNothing() {
        for (Bytes name : List.of(Bytes.of("a\u007f"), Bytes.of("\u0085a"))) {
            assertThat(requestsAbout(name))
                    .map(request -> ask(request) instanceof ToGateway.Declined declined ? declined.why() : null)
                    .containsOnly(ToGateway.Declined.Why.INVALID);
            rig.pass(1_000);
            assertThat(rig.get(Rows.Table.KEYS, name.array())).isNull();
        }
        assertThat(ask(new ToLedger.Lookup(new TransactionId(Bytes.of("\u00a0\u0105"), 1), true, 0)))
                .isInstanceOf(ToGateway.Verdict.class);
    }

    @Test
    void aStoredNameWithAControlCharacterStillGivesItsOutcome() {
        Bytes old = Bytes.of("a\u007f");
        finish(submit(1, FIRST_CALL), LANDED);
        rig.pass(1_000);
        rig.put(Rows.Table.KEYS, old.array(), requireNonNull(rig.get(Rows.Table.KEYS, NAME.array())));
        rig.reload();

        assertThat(requestsAbout(old))
                .map(request -> ((ToGateway.Verdict) ask(request)).outcome().kind())
                .containsOnly(Outcome.Kind.COMMITTED);
    }

    private static List<Message> requestsAbout(Bytes name) {
        TransactionId id = new TransactionId(name, 1);
        Header header = new Header(id, 7, 1, 10_000);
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

    private static ToLedger.DeclineName decline(String note, Origin origin) {
        return new ToLedger.DeclineName(NAME, new Decline(note, Reason.NONE, List.of()), 15_000, origin);
    }

    private static ToLedger.Submit submission(int attempt, Origin origin) {
        Header header = new Header(id(attempt), 7, 1, 10_000);
        return new ToLedger.Submit(header, List.of(COLLECTION), List.of(new byte[1]), 5_000, 15_000, origin);
    }

    private Ticket submit(int attempt, Origin origin) {
        rig.sent.clear();
        rig.receive(submission(attempt, origin));
        rig.pass(30);
        return ((ToCollection.Pend) rig.sent.getFirst().message()).ticket();
    }

    private void finish(Ticket ticket, Standing standing) {
        rig.receive(new ToLedger.Stands(ticket, COLLECTION, ToCollection.Pend.QUESTION, standing));
        rig.pass(20);
    }

    private Message ask(Message request) {
        rig.answers.clear();
        rig.receive(request);
        rig.answerPeeksAsStaged();
        rig.pass(30);
        return rig.answers.getLast();
    }

    private static Fate fateIn(Message answer) {
        return requireNonNull(
                answer instanceof ToGateway.Verdict verdict ? verdict.fate() : ((ToGateway.Declined) answer).fate());
    }
}
