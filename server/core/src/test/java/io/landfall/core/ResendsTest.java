package io.landfall.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.collection.CollectionReplica;
import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Action;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.Value;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A hundred transactions are open between one coordinator and one collection.
class ResendsTest {
    private static final int COLLECTION = 20;
    private static final int OPEN = 100;

    @Test
    void aCollectionThatWorksThroughAQueueIsAskedOnlyAFewQuestionsAgain() {
        Rig rig = coordinator();
        for (int i = 0; i < OPEN; i++) {
            staged(rig, i);
            rig.pass(20);
        }

        assertThat(count(rig, ToCollection.Pend.class)).isLessThan(OPEN / 4);
    }

    @Test
    void questionsThatALaterOneHasOvertakenAreAllAskedAgainAfterTheUsualWait() {
        Rig rig = coordinator();
        staged(rig, OPEN - 1);
        rig.pass(600);

        assertThat(count(rig, ToCollection.Pend.class)).isEqualTo(OPEN - 1);
    }

    @Test
    void everyQuestionIsAskedAgainWithinItsTimeoutThoughNoneIsAnswered() {
        Rig rig = coordinator();
        rig.pass(3_100);

        assertThat(rig.sent.stream()
                        .filter(sent -> sent.message() instanceof ToCollection.Pend)
                        .map(sent -> ((ToCollection.Pend) sent.message()).ticket())
                        .distinct())
                .hasSize(OPEN);
    }

    /// A fault that ends just within the hold leaves half a second for the COMMIT to arrive.
    @Test
    void everyCommitIsRepeatedInEachHalfSecondThoughNoneIsAnswered() {
        Rig rig = coordinator();
        IntStream.range(0, OPEN).forEach(i -> staged(rig, i));

        assertEachIsRepeatedThroughoutTheHold(rig, ToCollection.Step.Verb.COMMIT);
    }

    @Test
    void soIsEveryQuestionOfASuccessorAfterAQuarterOfTheHold() {
        Rig rig = coordinator();
        rig.elect();
        rig.pass(2_500);

        assertEachIsRepeatedThroughoutTheHold(rig, ToCollection.Step.Verb.INQUIRE);
    }

    private static void assertEachIsRepeatedThroughoutTheHold(Rig rig, ToCollection.Step.Verb verb) {
        for (int millis = 0; millis < 10_000; millis += 600) {
            rig.sent.clear();
            rig.pass(600);
            assertThat(rig.sent.stream()
                            .map(Rig.Sent::message)
                            .filter(message -> message instanceof ToCollection.Step step && step.verb() == verb)
                            .map(message -> ((ToCollection.Step) message).ticket())
                            .distinct())
                    .as("after %d ms", millis)
                    .hasSize(OPEN);
        }
    }

    @Test
    void onlyAFewPartsReportThemselvesUntilOneProvesToBeAnOrphan() {
        Rig rig = collection();
        rig.pass(1_300);
        assertThat(count(rig, ToLedger.Overdue.class)).isBetween(1L, 4L);

        var report = (ToLedger.Overdue) rig.sent.getLast().message();
        rig.receive(new ToCollection.Step(ToCollection.Step.Verb.DISCARD, report.ticket(), 0));
        rig.pass(200);
        assertThat(count(rig, ToLedger.Overdue.class)).isEqualTo(OPEN);
    }

    @Test
    void everyPartReportsItselfInTheEndThoughNoReportIsAnswered() {
        Rig rig = collection();
        rig.pass(4_200);

        assertThat(rig.sent.stream()
                        .filter(sent -> sent.message() instanceof ToLedger.Overdue)
                        .map(sent -> ((ToLedger.Overdue) sent.message()).ticket())
                        .distinct())
                .hasSize(OPEN);
    }

    private static Rig coordinator() {
        Rig rig = new Rig(1, (context, saved) -> new LedgerReplica(context, saved, Coordinator::new));
        for (int i = 0; i < OPEN; i++) {
            rig.receiveNow(new ToLedger.Submit(header(i), List.of(COLLECTION), List.of(body(i)), 5_000, 15_000));
            rig.pass(1);
        }
        rig.pass(20);
        assertThat(count(rig, ToCollection.Pend.class)).isEqualTo(OPEN);
        rig.sent.clear();
        return rig;
    }

    private static Rig collection() {
        Rig rig = new Rig(COLLECTION, CollectionReplica::new);
        for (int i = 0; i < OPEN; i++) {
            rig.receiveNow(new ToCollection.Pend(ticket(i), header(i), body(i), 5_000, 5_000, 0));
        }
        return rig;
    }

    private static void staged(Rig rig, int number) {
        rig.receiveNow(
                new ToLedger.PartReply(ticket(number), COLLECTION, ToCollection.Pend.QUESTION, PartState.staged()));
    }

    private static long count(Rig rig, Class<?> kind) {
        return rig.sent.stream().filter(sent -> kind.isInstance(sent.message())).count();
    }

    private static Ticket ticket(int number) {
        return new Ticket(1, 1, number);
    }

    private static TransactionHeader header(int number) {
        return new TransactionHeader(new TransactionId(Bytes.of("t" + number), 1), 7, 1, 10_000);
    }

    private static byte[] body(int number) {
        Encoder body = new Encoder();
        var put = new Part.Touch(Bytes.of("k" + number), Part.UNCHECKED, new Action.Put(new Value.Int(1)));
        new Part(Part.UNCHECKED, List.of(put)).write(body);
        return body.toArray();
    }
}
