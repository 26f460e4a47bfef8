package io.landfall.core;

import static io.landfall.core.Rivals.put;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.CallOrigin;
import io.landfall.core.model.Decline;
import io.landfall.core.model.NameFate;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.model.TransactionHeader;
import io.landfall.core.model.TransactionId;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Once a caller has been told "committed", the ledger never says "pending". Each test starts with both COMMITs held
/// up.
class LookupAfterCommitTest {
    private static final Bytes KEY = Bytes.of("lane");

    private final Trio trio = new Trio();

    @BeforeEach
    void stage() {
        trio.origin = new CallOrigin(1, 5);
        trio.heldUp = (_, message) -> Trio.isStep(message, Verb.COMMIT);
        trio.submit("booking", put(KEY, 1), put(KEY, 1));
    }

    @Test
    void aSuccessorHearsFromThePartsBeforeItAnswers() {
        tellTheCallerAndLoseTheRecord();
        assertThat(kind(trio.lookUp("booking"))).isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }

    static List<Message> requestsThatAreToldTheFate() {
        CallOrigin other = new CallOrigin(2, 9);
        return List.of(
                submit(1, 7, CallOrigin.NONE),
                submit(1, 8, CallOrigin.NONE),
                submit(2, 7, CallOrigin.NONE),
                submit(1, 7, other),
                new ToLedger.Lookup(Trio.id("booking"), false, 0, other),
                new ToLedger.DeclineName(
                        Bytes.of("booking"), new Decline("", Reason.NONE, List.of()), 0, CallOrigin.NONE));
    }

    @ParameterizedTest
    @MethodSource("requestsThatAreToldTheFate")
    void noOtherRequestIsToldThatTheNameIsPending(Message request) {
        tellTheCallerAndLoseTheRecord();
        trio.shard.answers.clear();
        trio.shard.receiveNow(request);
        trio.pass(200);
        Message answer = trio.shard.answers.getLast();
        NameFate fate =
                answer instanceof ToGateway.Declined error ? error.fate() : ((ToGateway.OutcomeReply) answer).fate();
        assertThat(kind(requireNonNull(fate).outcome())).isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }

    @Test
    void itGivesNoAnswerWhileTheOnlyPartThatCouldBePendingIsSilent() {
        tellTheCallerAndLoseTheRecord();
        trio.heldUp = (to, _) -> to == Trio.B;
        assertThat(trio.lookUp("booking")).isNull();
        trio.pass(5_000);
        trio.heldUp = (_, _) -> false;
        trio.pass(100);
        assertThat(kind(trio.lastTold())).isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }

    /// The deposed coordinator's COMMITs land after the successor has heard "staged", and it tells its caller.
    @Test
    void whatAPartSaidBeforeTheLookupDoesNotCount() {
        trio.shard.elect();
        trio.pass(100);
        trio.loseAll();
        var commit = new ToCollection.Step(Verb.COMMIT, new Ticket(Trio.SHARD, 1, 0), 2);
        for (Rig collection : new Rig[] {trio.a, trio.b}) {
            collection.receive(commit);
            collection.answers.clear();
        }
        assertThat(kind(trio.lookUp("booking"))).isEqualTo(TransactionOutcome.Kind.COMMITTED);
    }

    @Test
    void onePartThatHasNotCommittedIsEnoughToSayPending() {
        trio.heldUp = (to, message) -> to == Trio.B || Trio.isStep(message, Verb.COMMIT);
        trio.shard.elect();
        assertThat(kind(trio.lookUp("booking"))).isEqualTo(TransactionOutcome.Kind.PENDING);
    }

    @Test
    void aLookupThatIsCancelledWhileItWaitsIsLetGo() {
        trio.heldUp = (_, _) -> true;
        trio.shard.elect();
        assertThat(trio.lookUp("booking")).isNull();
        trio.shard.cancel(Rig.CALLER, new ToLedger.Lookup(Trio.id("booking"), false, 0));
        assertThat(trio.shard.answers).singleElement().isInstanceOf(ToGateway.Declined.class);
    }

    private void tellTheCallerAndLoseTheRecord() {
        trio.shard.majority(false);
        trio.heldUp = (_, _) -> false;
        trio.pass(100);
        assertThat(kind(trio.lastTold())).isEqualTo(TransactionOutcome.Kind.COMMITTED);
        trio.shard.elect();
    }

    private static Message submit(int attempt, long fingerprint, CallOrigin origin) {
        TransactionHeader header =
                new TransactionHeader(new TransactionId(Bytes.of("booking"), attempt), fingerprint, 1, 10_000);
        return new ToLedger.Submit(header, List.of(Trio.A), List.of(new byte[0]), 5_000, 0, origin);
    }

    private static TransactionOutcome.Kind kind(@Nullable TransactionOutcome outcome) {
        return requireNonNull(outcome).kind();
    }
}
