package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.ConsumeRequest;
import org.junit.jupiter.api.Test;

class ConsumingTest {
    @Test
    void aHandlersErrorIsTheFailureOfItsChange() {
        try (ScriptedNode node = new ScriptedNode(ConsumingTest::answer);
                Landfall client = Landfall.connect(node.address())) {
            node.walks = false;
            var consuming = new Consuming(client, ConsumeRequest.newBuilder(), (tx, change) -> {
                throw new StackOverflowError();
            });

            consuming.step();
            consuming.step();

            assertThat(node.requests)
                    .filteredOn(Call::hasConsume)
                    .map(call -> call.getConsume().getFailure())
                    .containsExactly("", "java.lang.StackOverflowError");
        }
    }

    private static Answer.Builder answer(Call call) {
        Answer.Builder answer = Answer.newBuilder();
        if (call.hasConsume()) {
            answer.getConsumeBuilder().setTransaction("t").setPlaceKey("k").addChangesBuilder();
        } else if (call.hasRead()) {
            answer.getReadBuilder().addEntriesBuilder().setKey("k");
        } else {
            answer.setRethrow(true);
        }
        return answer;
    }
}
