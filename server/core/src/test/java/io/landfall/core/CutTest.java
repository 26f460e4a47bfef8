package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static io.landfall.core.Rivals.ticket;
import static io.landfall.core.message.BetweenShards.CutStep.PAUSE;
import static io.landfall.core.message.BetweenShards.CutStep.PREPARE;
import static io.landfall.core.message.BetweenShards.CutStep.PROBE;
import static io.landfall.core.message.BetweenShards.CutStep.RESUME;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.BetweenShards;
import io.landfall.core.message.BetweenShards.CutOrder;
import io.landfall.core.message.BetweenShards.CutRefused;
import io.landfall.core.message.BetweenShards.CutReport;
import io.landfall.core.message.BetweenShards.CutStep;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Included;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Retention;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.junit.jupiter.api.Test;

/// The rules of a cut, one by one. The test plays the other shards, and the collections.
class CutTest {
    private static final int A = 20;
    private static final long ATTEMPT = 7;

    private final Rig rig = new Rig(
            1,
            (context, saved) -> new LedgerReplica(context, saved, (host, ledger) -> new Coordinator(host, ledger, 2)));

    @Test
    void aPausedShardNeitherCommitsNorAnswersAnAtomicTransaction() {
        Ticket ticket = submit("booking", TransactionHeader.ATOMIC);
        order(PROBE, PREPARE, PAUSE);
        answer(ticket, PartState.staged());
        assertThat(commits()).isEmpty();
        assertThat(rig.answers).noneMatch(ToGateway.OutcomeReply.class::isInstance);

        order(RESUME);
        assertThat(commits()).containsExactly(ticket);
        assertThat(rig.answers).anyMatch(ToGateway.OutcomeReply.class::isInstance);
        assertThat(reports(RESUME).getLast().revisions()).containsExactly(new Included(0, List.of()));
    }

    @Test
    void itReportsExactlyWhatWasDecidedBeforeThePause() {
        rig.age(new Retention(0, 0, 0, 60_000), Rig.WALL_MILLIS, 1);
        answer(stage("finished"), new PartState.Committed(1));
        Ticket slow = stage("slow");
        order(PROBE, PREPARE, PAUSE, RESUME);
        answer(stage("later"), new PartState.Committed(2));
        order(RESUME);
        assertThat(reports(RESUME)).isEmpty();
        assertThat(rig.answers).contains(new BetweenShards.CutDelayed(ATTEMPT, 1, A));

        answer(slow, new PartState.Committed(3));
        assertThat(reports(RESUME))
                .containsExactly(new CutReport(
                        RESUME, ATTEMPT, 1, 1, new Included(2, List.of(4L)), List.of(new Included(1, List.of(3L)))));
    }

    @Test
    void aLeaderThatMayBeDeposedGivesNoLastReport() {
        rig.majority(false);
        order(PROBE, PREPARE, PAUSE, RESUME);
        assertThat(reports(PAUSE)).hasSize(1);
        assertThat(reports(RESUME)).isEmpty();
    }

    @Test
    void aShardThatHearsNoMoreGoesOnAndRefusesALateResume() {
        order(PROBE, PREPARE, PAUSE);
        Ticket ticket = stage("booking");
        rig.pass(1_000);
        assertThat(commits()).contains(ticket);

        answer(ticket, new PartState.Committed(1));
        rig.answers.clear();
        order(RESUME);
        assertThat(rig.answers).containsExactly(new CutRefused(ATTEMPT));
    }

    @Test
    void aSuccessorWaitsForTheTicketsThatItsPredecessorCouldStillCommit() {
        Ticket ticket = submit("booking", 10_000);
        rig.elect();
        order(PROBE);
        assertThat(reports(PROBE)).isEmpty();

        answer(ticket, new PartState.Committed(1));
        assertThat(reports(PROBE)).hasSize(1);
    }

    @Test
    void aLastIsTakenBackBeforeThePauseAndSentAgainAfterIt() {
        Ticket ticket = submit("booking", 10_000);
        rig.receive(new ToLedger.Blocked(ticket, A, 5));
        order(PROBE, PREPARE);
        rig.receive(new ToLedger.Blocked(ticket, A, 5));
        assertThat(reports(PREPARE)).isEmpty();

        rig.receive(new ToLedger.Blocked(ticket, A, 6));
        assertThat(reports(PREPARE)).hasSize(1);
        assertThat(sent(ToCollection.Last.class))
                .containsExactly(new ToCollection.Last(ticket, 5, false), new ToCollection.Last(ticket, 5, true));

        order(PAUSE, RESUME);
        assertThat(sent(ToCollection.Last.class)).endsWith(new ToCollection.Last(ticket, 6, false));
    }

    @Test
    void aLateCopyOfALastThatWasTakenBackStagesNobodyBehind() {
        Rivals rivals = new Rivals();
        Bytes key = Bytes.of("lane");
        rivals.pend(1, put(key, 1));
        rivals.pendLast(2, put(key, 2));
        rivals.rig.receive(new ToCollection.Last(ticket(2), Rig.FIRST_OFFER, true));
        assertThat(rivals.rig.answers).contains(new ToLedger.Blocked(ticket(2), 20, Rig.FIRST_OFFER + 1));

        rivals.last(2);
        rivals.step(Verb.COMMIT, 1);
        rivals.pendLast(3, put(key, 3));
        assertThat(List.of(2, 3)).map(rivals::partState).containsExactly(PartState.staged(), PartState.absent());
    }

    @Test
    void aRequestThatComesAfterThePauseWaitsForTheNextCut() {
        rig.receive(new ToLedger.TakeCut(List.of(), false, 10_000));
        reportAll(PROBE, PREPARE);
        rig.receive(new ToLedger.TakeCut(List.of(), false, 10_000));
        report(PAUSE, 1, 1);
        assertThat(sent(CutOrder.class)).noneMatch(order -> order.step() == RESUME);

        reportAll(PAUSE, RESUME);
        assertThat(rig.answers).singleElement().isInstanceOf(ToGateway.CutTaken.class);
    }

    @Test
    void anElectionEndsTheAttempt() {
        rig.receive(new ToLedger.TakeCut(List.of(), false, 10_000));
        reportAll(PROBE, PREPARE, PAUSE);
        report(RESUME, 1, 1);
        report(RESUME, 2, 2);
        assertThat(rig.answers).isEmpty();
    }

    @Test
    void aSilentShardIsNamedAndNobodyIsPausedForIt() {
        rig.receive(new ToLedger.TakeCut(List.of(), false, 1_000));
        report(PROBE, 1, 1);
        rig.pass(2_000);
        assertThat(rig.answers).containsExactly(new ToGateway.NoCut(2));
        assertThat(sent(CutOrder.class)).allMatch(order -> order.step() == PROBE);
    }

    @Test
    void aRestartedShardStillKnowsWhatItHasPrunedFromItsFeed() {
        Retention brief = new Retention(0, 0, 0, 1_000);
        rig.age(brief, Rig.WALL_MILLIS, 1);
        answer(stage("booking"), new PartState.Committed(1));
        for (int second = 1; second <= 5; second++) {
            rig.receive(new CutOrder(CutStep.PROBE, ATTEMPT + second, 0, List.of(), second));
            rig.age(brief, Rig.WALL_MILLIS + 1_000L * second, 1);
        }
        rig.reload();
        rig.receive(new ToGroup.CopyLog(1, 10));
        assertThat(rig.answers).endsWith(new ToGateway.Pruned(2));
    }

    private Ticket submit(String name, int holdMillis) {
        TransactionHeader header = new TransactionHeader(new TransactionId(Bytes.of(name), 1), 7, 1, holdMillis);
        rig.receive(new ToLedger.Submit(header, List.of(A), List.of(new byte[1]), 5_000, 15_000));
        return sent(ToCollection.Pend.class).getLast().ticket();
    }

    private Ticket stage(String name) {
        Ticket ticket = submit(name, 10_000);
        answer(ticket, PartState.staged());
        return ticket;
    }

    private void answer(Ticket ticket, PartState state) {
        rig.receive(new ToLedger.PartReply(ticket, A, ToCollection.Pend.QUESTION, state));
    }

    private void order(CutStep... steps) {
        for (CutStep step : steps) {
            rig.receive(new CutOrder(step, ATTEMPT, 100, List.of(A), 0));
        }
    }

    private void reportAll(CutStep... steps) {
        for (CutStep step : steps) {
            report(step, 1, 1);
            report(step, 2, 1);
        }
    }

    private void report(CutStep step, int shard, int term) {
        rig.receive(new CutReport(step, sent(CutOrder.class).getFirst().attempt(), shard, term, null, List.of()));
    }

    private List<CutReport> reports(CutStep step) {
        return rig.answers.stream()
                .filter(CutReport.class::isInstance)
                .map(CutReport.class::cast)
                .filter(report -> report.step() == step)
                .toList();
    }

    private List<Ticket> commits() {
        return sent(ToCollection.Step.class).stream()
                .filter(step -> step.verb() == Verb.COMMIT)
                .map(ToCollection.Step::ticket)
                .toList();
    }

    private <T extends Message> List<T> sent(Class<T> kind) {
        return rig.sent.stream()
                .map(Rig.Sent::message)
                .filter(kind::isInstance)
                .map(kind::cast)
                .toList();
    }
}
