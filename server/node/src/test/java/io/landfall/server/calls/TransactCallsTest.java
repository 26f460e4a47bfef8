package io.landfall.server.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Finish;
import io.landfall.api.Outcome;
import io.landfall.api.Transaction;
import io.landfall.server.budget.MemoryBudget;
import io.landfall.server.budget.Requester;
import io.landfall.server.common.ApiException;
import io.landfall.transact.Clocks;
import io.landfall.transact.Room;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TransactCallsTest implements Clocks {
    private final List<List<Call>> batches = new ArrayList<>();
    private final List<Runnable> unanswered = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();
    private final MemoryBudget budget = MemoryBudget.forHeap(256 << 20);

    @Test
    void theUsualFinishesOfOneMessageAreSubmittedTogetherAndOnlyTheFirstRunsAreNewWork() {
        List<Boolean> isNewWork = new ArrayList<>();
        new TransactCalls(
                        (steps, _) -> isNewWork.addAll(
                                steps.stream().map(ClientCall::isNewWork).toList()),
                        budget,
                        Requester.NODE,
                        Room.NONE,
                        this)
                .run(decoded(finish(1, "a"), finish(2, "b").setBegun(true)), _ -> {});
        run(finish(1, "a"), finish(2, "b"));

        assertThat(isNewWork).containsExactly(true, false);
        assertThat(batches).hasSize(1);
        assertThat(batches.getFirst()).map(call -> call.getSubmit().getId()).containsExactly("a", "b");
    }

    @Test
    void finishesWithOneTagAreEachAnsweredForTheirOwnName() {
        run(finish(7, "a"), finish(7, "b"), finish(7, "c"));
        unanswered.reversed().forEach(Runnable::run);

        assertThat(answers).allMatch(answer -> answer.getTag() == 7);
        assertThat(answers).map(answer -> answer.getOutcome().getId()).containsExactlyInAnyOrder("a", "b", "c");
    }

    @Test
    void aTransactionCannotBringItsOwnIdOrAnUnknownField() {
        Call.Builder named = finish(1, "a");
        named.getTransactBuilder().getTransactionBuilder().setId("other");
        Call.Builder newer = finish(2, "b");
        newer.getTransactBuilder().getRunBuilder().setUnknownFields(field(99, ByteString.EMPTY));
        run(named, newer);

        assertThat(batches).isEmpty();
        assertThat(answers.get(0).getFailure().getMessage()).contains("leave them out");
        assertThat(answers.get(1).getFailure().getMessage()).contains("does not know field 99");
    }

    @Test
    void aTransactionThatEndsInsideAFieldDoesNotSwallowItsHeader() {
        Call.Builder call = finish(1, "a");
        ByteString cutShort = ByteString.copyFrom(new byte[] {Transaction.TRACEPARENT_FIELD_NUMBER << 3 | 2, 12});
        call.getTransactBuilder().clearTransaction().setUnknownFields(field(Finish.TRANSACTION_FIELD_NUMBER, cutShort));

        assertThatThrownBy(() -> decoded(call)).isInstanceOf(ApiException.class).hasMessageContaining("malformed");
    }

    private static UnknownFieldSet field(int number, ByteString bytes) {
        var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(bytes);
        return UnknownFieldSet.newBuilder().addField(number, field.build()).build();
    }

    private static Call.Builder finish(long tag, String name) {
        Call.Builder call = Call.newBuilder().setTag(tag);
        Finish.Builder finish = call.getTransactBuilder().setCallId(5);
        finish.getRunBuilder().setName(name);
        finish.getTransactionBuilder().addPartsBuilder().setCollection("c");
        return call;
    }

    private static List<ClientCall> decoded(Call.Builder... calls) {
        return Stream.of(calls)
                .map(call -> call.build().toByteArray())
                .map(bytes -> ClientCall.decode(bytes, 0, bytes.length))
                .toList();
    }

    private void run(Call.Builder... calls) {
        new TransactCalls(this::commitLater, budget, Requester.NODE, Room.NONE, this)
                .run(decoded(calls), answer -> answers.add(answer.message()));
    }

    private void commitLater(List<ClientCall> steps, Consumer<ClientAnswer> answered) {
        batches.add(steps.stream().map(ClientCall::message).toList());
        for (Call step : batches.getLast()) {
            var commit = Outcome.newBuilder().setId(step.getSubmit().getId()).setOutcome(Outcome.Kind.COMMITTED);
            Answer answer =
                    Answer.newBuilder().setTag(step.getTag()).setOutcome(commit).build();
            unanswered.add(() -> answered.accept(new ClientAnswer.Built(answer)));
        }
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public long nowMicros() {
        return 1_000_000;
    }
}
