package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Outcome.Kind;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What follows a read that has been answered is part of the attempt, even if the function's stage leaves it out. */
class UnawaitedReadTest {
    private final CompletableFuture<Boolean> mayAnswer = new CompletableFuture<>();
    private final ScriptedNode node = new ScriptedNode(this::answer);
    private final Landfall landfall = Landfall.connect(node.address());

    @AfterEach
    void close() {
        landfall.close();
        node.close();
    }

    @Test
    void ifTheFunctionEndsOnAnotherThreadMeanwhile() {
        assertThat(keysSubmittedBy((tx, read) -> {
                    CompletableFuture<Boolean> ended = new CompletableFuture<>();
                    var unused = read.thenRun(() -> {
                        tx.put("c", "order", 1);
                        CompletableFuture.runAsync(() -> ended.complete(true)).join();
                        tx.put("c", "lane", 1);
                    });
                    return ended;
                }))
                .containsExactlyInAnyOrder("order", "lane");
    }

    @Test
    void ifTheFunctionWaitsForOnlyOneOfSeveralUsesOfTheRead() {
        assertThat(keysSubmittedBy((tx, read) -> {
                    var unused = read.thenRun(() -> tx.put("c", "lane", 1));
                    CompletableFuture<?> awaited = read.thenRun(() -> tx.put("c", "order", 1));
                    unused = read.thenRun(() -> tx.put("c", "invoice", 1));
                    return awaited;
                }))
                .containsExactlyInAnyOrder("order", "lane", "invoice");
    }

    private List<String> keysSubmittedBy(BiFunction<AsyncTx, CompletableFuture<?>, CompletableFuture<?>> function) {
        CompletableFuture<Outcome> outcome = landfall.async().transact("b", tx -> {
            CompletableFuture<?> stage = function.apply(tx, tx.read("c", "lane"));
            mayAnswer.complete(true);
            return stage;
        });
        assertThat(outcome.join()).isInstanceOf(Outcome.Committed.class);
        Call submit = node.calls.stream().filter(Call::hasSubmit).findFirst().orElseThrow();
        return submit.getSubmit().getParts(0).getActionsList().stream()
                .map(action -> action.getPut().getKey())
                .toList();
    }

    private Answer.Builder answer(Call call) {
        Answer.Builder answer = Answer.newBuilder();
        if (call.hasRead()) {
            mayAnswer.join();
            answer.getReadBuilder().addEntriesBuilder().setKey("lane");
        } else {
            answer.getOutcomeBuilder().setOutcome(Kind.COMMITTED);
        }
        return answer;
    }
}
