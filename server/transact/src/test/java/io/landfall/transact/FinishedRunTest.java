package io.landfall.transact;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Finish;
import io.landfall.api.Outcome;
import io.landfall.api.Reason;
import io.landfall.api.Run;
import io.landfall.api.Transaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/// What the table of retry cases cannot say. Each client's tests run that table against this package.
class FinishedRunTest implements Cluster, Clocks {
    private final List<Call> steps = new ArrayList<>();
    private Outcome.Kind kind = Outcome.Kind.LOST;
    private long nowMicros = 1_000_000;
    private long revision;

    @Test
    void everyCopyOfAFinishSubmitsUnderItsOwnNumberAndNoOther() {
        Finish.Builder first = finish("b");
        ByteString state = answerTo(first).getAgain().getState();
        answerTo(first);
        answerTo(withState(first, state));
        answerTo(first);
        assertThat(steps).map(step -> step.getSubmit().getId()).containsExactly("b", "b", "b~2", "b");
    }

    @Test
    void aCallKeepsTheAgeThatItsFirstNodeGaveIt() {
        Finish.Builder first = finish("b");
        first.getRunBuilder().setElapsedMicros(300);
        ByteString state = answerTo(first).getAgain().getState();
        nowMicros += 5_000_000;
        answerTo(withState(first, state));
        assertThat(steps).map(step -> step.getSubmit().getSinceMicros()).containsExactly(999_700L, 999_700L);
    }

    @Test
    void aStateThatIsDamagedOrOfAnotherNameIsRefusedBeforeAnyStep() {
        ByteString state = answerTo(finish("b")).getAgain().getState();
        steps.clear();
        assertRefused(withState(finish("other"), state), "not one that a node gave");
        for (int at = 0; at < state.size(); at++) {
            byte[] flipped = state.toByteArray();
            flipped[at] ^= 1;
            assertRefused(withState(finish("b"), ByteString.copyFrom(flipped)), "not one that a node gave");
            assertRefused(withState(finish("b"), state.substring(at).concat(state)), "not one that a node gave");
        }
        assertThat(steps).isEmpty();
    }

    @Test
    void aForgedStateIsRefusedOrLeadsOnlyToAnAttemptOfItsName() {
        Random random = new Random(1);
        int taken = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] fields = new byte[random.nextInt(1, 14)];
            random.nextBytes(fields);
            fields[0] = (byte) (random.nextInt(1, 8) << 3);
            CRC32C sum = new CRC32C();
            sum.update('b');
            sum.update(fields);
            var signed = ByteBuffer.allocate(fields.length + 4).put(fields).putInt((int) sum.getValue());
            try {
                assertThat(answerTo(withState(finish("b"), ByteString.copyFrom(signed.array())))
                                .getAgain()
                                .getPauseMicros())
                        .isBetween(0, 1_024_000);
                taken++;
            } catch (BadRun _) {
                // That is as good.
            }
        }
        assertThat(taken).isPositive();
        assertThat(steps).allSatisfy(step -> {
            assertThat(step.getSubmit().getId()).matches("b(~[1-9][0-9]*)?");
            assertThat(step.getSubmit().getSinceMicros()).isPositive();
        });
    }

    @Test
    void aCallerChoosesNeitherTheIdNorTheAttempt() {
        assertRefused(finish("b~2"), "numbers its attempts");
        assertRefused(finish(""), "must not be empty");
        assertRefused(finish("b").setCallId(0), "give a call_id");
        assertRefused(finish("b").setTransaction(Transaction.newBuilder().setId("c")), "leave them out");
    }

    @Test
    void aRepairThatSkippedItsFirstStepSubmitsNothingYet() {
        kind = Outcome.Kind.KIND_UNSPECIFIED;
        assertThat(answerTo(finish("b~repair")).hasAgain()).isTrue();
        assertThat(steps).map(step -> step.getLookup().getId()).containsExactly("b~repair", "b");
    }

    @Test
    void aSlowCheckOfReadsIsJoinedByTheNextRunAndALostOneIsNot() {
        Finish.Builder gaveUp = finish("a\u007fb").setEnding(Finish.Ending.GAVE_UP);
        gaveUp.addReadsBuilder()
                .setCollection("c")
                .addChecksBuilder()
                .setKey("k")
                .setRevision(1);
        gaveUp.addReadsBuilder()
                .setCollection("d")
                .addChecksBuilder()
                .setKey("k")
                .setRevision(2);
        for (Outcome.Kind each : List.of(Outcome.Kind.PENDING, Outcome.Kind.LOST, Outcome.Kind.LOST)) {
            kind = each;
            gaveUp = withState(gaveUp, answerTo(gaveUp).getAgain().getState());
        }
        List<String> ids = steps.stream().map(step -> step.getSubmit().getId()).toList();
        assertThat(ids).hasSize(3).allMatch(id -> id.matches("a_b/check-[0-9a-f]{16}"));
        assertThat(ids.get(1)).isEqualTo(ids.get(0)).isNotEqualTo(ids.get(2));
    }

    @Test
    void eachCopyOfAGiveUpConfirmsItsReadsAndSparesAFinalLoss() {
        Finish.Builder gaveUp = finish("b").setEnding(Finish.Ending.GAVE_UP);
        gaveUp.addReadsBuilder().setCollection("c").addChecksBuilder().setKey("k");
        revision = 5;
        assertThat(answerTo(gaveUp).hasAgain()).isTrue();
        assertThat(answerTo(gaveUp).hasAgain()).isTrue();
        assertThat(steps).noneMatch(Call::hasDecline);

        revision = 0;
        answerTo(gaveUp);
        assertThat(steps.getLast().getDecline().getUnlessFinal()).isTrue();
    }

    private void assertRefused(Finish.Builder finish, String why) {
        assertThatThrownBy(() -> answerTo(finish)).isInstanceOf(BadRun.class).hasMessageContaining(why);
    }

    private static Finish.Builder finish(String name) {
        return Finish.newBuilder().setRun(Run.newBuilder().setName(name)).setCallId(7);
    }

    private static Finish.Builder withState(Finish.Builder finish, ByteString state) {
        return finish.clone().setRun(finish.getRun().toBuilder().setState(state));
    }

    private Answer answerTo(Finish.Builder finish) {
        List<Answer> answers = new ArrayList<>();
        new FinishedRun(finish.build(), this, this, 0, 1_000, answers::add).start(false);
        assertThat(answers).hasSize(1);
        return answers.getFirst();
    }

    @Override
    public void call(Call call, Consumer<Answer> answered) {
        steps.add(call);
        Answer.Builder answer = Answer.newBuilder();
        if (call.hasRead()) {
            answer.getReadBuilder().addEntriesBuilder().setRevision(revision);
        } else if (kind == Outcome.Kind.KIND_UNSPECIFIED) {
            answer.setFailure(Steps.failure(Status.Code.NOT_FOUND, "unknown"));
        } else {
            answer.getOutcomeBuilder().setOutcome(kind).setReason(Reason.STALE).setRetryable(true);
        }
        answered.accept(answer.build());
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public long nowMicros() {
        return nowMicros;
    }
}
