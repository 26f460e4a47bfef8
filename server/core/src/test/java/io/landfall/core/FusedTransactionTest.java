package io.landfall.core;

import static io.landfall.core.message.BetweenShards.CutStep.PAUSE;
import static io.landfall.core.message.BetweenShards.CutStep.PREPARE;
import static io.landfall.core.message.BetweenShards.CutStep.PROBE;
import static io.landfall.core.message.BetweenShards.CutStep.RESUME;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.coordinator.Coordinator;
import io.landfall.core.ledger.LedgerReplica;
import io.landfall.core.message.BetweenShards.CutOrder;
import io.landfall.core.message.BetweenShards.CutReport;
import io.landfall.core.message.BetweenShards.CutStep;
import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Included;
import io.landfall.core.model.InternalKeys;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Retention;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionMetadata;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.runtime.Convoy;
import io.landfall.core.runtime.Joint;
import io.landfall.core.runtime.SizeLimits;
import io.landfall.core.wire.Bytes;
import io.landfall.core.wire.Encoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A shard's side of fusing. The test plays the convoy, and the driver of cuts.
class FusedTransactionTest implements Convoy {
    private static final int A = 20;
    private static final Part PLAIN = new Part(Part.UNCHECKED, List.of(Rivals.put(Bytes.of("key"), 1)));
    private static final TransactionMetadata LONG_TEXTS = new TransactionMetadata(
            Bytes.of("l".repeat(64)), Bytes.EMPTY, Bytes.of("r".repeat(1_024)), Bytes.of("a".repeat(256)), 1);

    private final Rig rig = new Rig(
            1,
            (context, saved) -> new LedgerReplica(context, saved, (host, ledger) -> new Coordinator(host, ledger, 2)));
    private final List<Played> joints = new ArrayList<>();

    private final class Played implements Joint {
        private final Owner owner;
        private boolean isListed;
        private boolean isLoading;
        private Runnable released = () -> {};

        Played(Owner owner) {
            this.owner = owner;
        }

        @Override
        public boolean isLoading() {
            return isLoading;
        }

        @Override
        public boolean list() {
            isListed = true;
            return true;
        }

        @Override
        public void release(Runnable done) {
            released = done;
        }

        Played pass() {
            owner.checked(true);
            return this;
        }

        void record(long revision) {
            assertThat(isListed).isTrue();
            rig.inShare(
                    () -> owner.record(List.of(new TransactionOutcome.Share(A, new PartState.Committed(revision)))));
        }

        void finishReleasing() {
            released.run();
            rig.pass(5);
        }
    }

    @Override
    public boolean takes(List<Integer> collections) {
        return true;
    }

    @Override
    public Joint check(int shard, TransactionHeader header, ToLedger.Submit submit, int client, Joint.Owner owner) {
        joints.add(new Played(owner));
        return joints.getLast();
    }

    @BeforeEach
    void join() {
        rig.join(this);
    }

    @Test
    void itIsAnsweredOnlyOnceItsShareHasCommittedAndAResendGetsTheSame() {
        Played joint = submit("booking").pass();
        rig.majority(false);
        joint.record(4);
        assertThat(outcomes()).isEmpty();

        rig.majority(true);
        rig.reload();
        submit("booking");
        assertThat(joints).hasSize(1);
        assertThat(outcomes()).hasSize(2).containsOnly(outcomes().getFirst());
        assertThat(outcomes().getFirst().kind()).isEqualTo(TransactionOutcome.Kind.COMMITTED);
        assertThat(rig.sent).isEmpty();
        assertThat(rig.chargedBytes).isZero();
    }

    @Test
    void nothingIsSaidOrBegunOfItsNameWhileItIsOpen() {
        Played joint = submit("booking").pass();
        send(new TransactionId(Bytes.of("booking"), 2), PLAIN);
        rig.receive(new ToLedger.Lookup(Trio.id("booking"), true, 0));
        assertThat(joints).hasSize(1);
        assertThat(rig.answers).isEmpty();

        joint.record(1);
        assertThat(outcomes())
                .extracting(TransactionOutcome::reason)
                .containsExactly(Reason.NONE, Reason.OTHER_ATTEMPT, Reason.NONE);
    }

    @Test
    void itsBlockIsToldAllThatItsShardWillWrite() {
        Bytes name = Bytes.of("booking");
        List<Integer> collections = IntStream.range(A, A + 64).boxed().toList();
        rig.majority(false);
        send(new TransactionId(name, 1), collections, new Part(3, PLAIN.touches()), TransactionMetadata.NONE);
        Bytes longKey = Bytes.of("k".repeat(1_024));
        Ticket ticket = ((ToCollection.Pend) rig.sent.getFirst().message()).ticket();
        rig.receiveTogether(collections.stream()
                .map(collection -> new ToLedger.PartReply(
                        ticket,
                        collection,
                        ToCollection.Pend.QUESTION,
                        new PartState.Refused(Reason.OUT_OF_BOUNDS, longKey)))
                .toArray(Message[]::new));
        rig.majority(true);
        send(new TransactionId(name, 2), List.of(A), PLAIN, LONG_TEXTS);
        Played joint = joints.getLast().pass();
        int told = joint.owner.recordBytes();
        rig.largestEntryBytes = 0;
        joint.record(1);

        assertThat(rig.largestEntryBytes).isBetween(64 << 10, told);
    }

    @Test
    void thoseThatWaitedForItsNameAreNotDecidedWithinItsShare() {
        Played joint = submit("booking").pass();
        int waiters = 10_000;
        for (int attempt = 2; attempt < 2 + waiters; attempt++) {
            send(new TransactionId(Bytes.of("booking"), attempt), List.of(A), PLAIN, LONG_TEXTS);
        }
        joint.record(1);

        assertThat(outcomes()).hasSize(1 + waiters);
        assertThat(rig.largestEntryBytes).isLessThan(2 * SizeLimits.USUAL.fullBytes());
    }

    @Test
    void aHinderedOneTakesTwoRoundsOnceItsKeysAreFree() {
        Played joint = submit("booking");
        joint.owner.checked(false);
        rig.pass(5);
        assertThat(pends()).isZero();

        joint.finishReleasing();
        assertThat(pends()).isEqualTo(1);
        assertThat(joints).hasSize(1);
    }

    @Test
    void oneThatOnlyWaitsForBusyLoopsStaysFused() {
        Played joint = submit("booking");
        rig.pass(500);
        assertThat(joint.pass().isListed).isTrue();
    }

    @Test
    void oneThatWaitsLongForAStoreIsReleasedAndALateCheckChangesNothing() {
        Played joint = submit("booking");
        joint.isLoading = true;
        rig.pass(150);
        joint.pass().finishReleasing();

        assertThat(joint.isListed).isFalse();
        assertThat(pends()).isEqualTo(1);
    }

    @Test
    void aPartThatChecksTheWholeCollectionOrTouchesAnInternalKeyIsNotFused() {
        send(Trio.id("whole"), new Part(3, PLAIN.touches()));
        send(Trio.id("drop"), new Part(Part.UNCHECKED, List.of(Rivals.put(InternalKeys.DROPPED, 0))));

        assertThat(joints).isEmpty();
        assertThat(pends()).isEqualTo(2);
    }

    @Test
    void oneThatWasAdmittedBeforeAPauseIsListedOnlyAfterIt() {
        Played joint = submit("booking");
        order(PROBE, PREPARE, PAUSE);
        assertThat(joint.pass().isListed).isFalse();

        order(RESUME);
        assertThat(joint.isListed).isTrue();
        assertThat(lastReports())
                .singleElement()
                .extracting(CutReport::revisions)
                .isEqualTo(List.of(new Included(0, List.of())));
    }

    @Test
    void aCutHasExactlyThoseThatWereListedBeforeItsPause() {
        rig.age(new Retention(0, 0, 0, 60_000), Rig.WALL_MILLIS, 1);
        submit("recorded").pass().record(1);
        Played listed = submit("listed").pass();
        order(PROBE, PREPARE, PAUSE, RESUME);
        submit("later").pass().record(2);
        assertThat(lastReports()).isEmpty();

        listed.record(3);
        assertThat(lastReports())
                .containsExactly(new CutReport(
                        RESUME, 7, 1, 1, new Included(2, List.of(4L)), List.of(new Included(1, List.of(3L)))));
    }

    @Test
    void whenTheConvoyEndsAListedOneTakesTwoRoundsAndNoCutWaitsForIt() {
        Played listed = submit("listed").pass();
        order(PROBE, PREPARE, PAUSE, RESUME);
        rig.runner().convoyEnded();
        listed.finishReleasing();

        assertThat(lastReports()).hasSize(1);
        assertThat(pends()).isEqualTo(1);
    }

    private Played submit(String name) {
        send(Trio.id(name), PLAIN);
        return joints.getLast();
    }

    private void send(TransactionId id, Part part) {
        send(id, List.of(A), part, TransactionMetadata.NONE);
    }

    private void send(TransactionId id, List<Integer> collections, Part part, TransactionMetadata metadata) {
        Encoder body = new Encoder();
        part.write(body);
        rig.receive(new ToLedger.Submit(
                new TransactionHeader(id, 7, 1, 10_000),
                collections,
                Collections.nCopies(collections.size(), body.toArray()),
                5_000,
                15_000,
                CallOrigin.NONE,
                false,
                Bytes.EMPTY,
                metadata));
    }

    private void order(CutStep... steps) {
        for (CutStep step : steps) {
            rig.receive(new CutOrder(step, 7, 100, List.of(A), 0));
        }
    }

    private long pends() {
        return rig.sent.stream()
                .filter(sent -> sent.message() instanceof ToCollection.Pend)
                .count();
    }

    private List<TransactionOutcome> outcomes() {
        return rig.answers.stream()
                .filter(ToGateway.OutcomeReply.class::isInstance)
                .map(answer -> ((ToGateway.OutcomeReply) answer).outcome())
                .toList();
    }

    private List<CutReport> lastReports() {
        return rig.answers.stream()
                .filter(answer -> answer instanceof CutReport report && report.step() == RESUME)
                .map(CutReport.class::cast)
                .toList();
    }
}
