package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Outcome.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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
        assertThat(keysSubmittedBy(UnawaitedReadTest::endHalfWay)).containsExactlyInAnyOrder("order", "lane");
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

    @Test
    void ifItIsAScan() {
        assertThat(keysSubmittedBy(tx -> tx.scan("c", Range.prefix("lane")), UnawaitedReadTest::endHalfWay))
                .containsExactlyInAnyOrder("order", "lane");
    }

    @Test
    void anyLaterUseThrowsAndIsLogged() {
        List<Tx> kept = new ArrayList<>();
        landfall.transact("b", tx -> {
            kept.add(tx);
            tx.put("c", "k", 1);
        });
        Tx tx = kept.get(0);
        List<ThrowingCallable> uses = List.of(
                () -> tx.read("c", "k"),
                () -> tx.scan("c", Range.prefix("k")),
                () -> tx.put("c", "k", 2),
                () -> tx.add("c", "k", 2),
                () -> tx.deleteRange("c", Range.prefix("k")),
                () -> tx.reserve("c", "held", "k", 1, Duration.ofSeconds(1)),
                () -> tx.expect("c", "k", 1),
                () -> tx.expectCollection("c", 1),
                () -> tx.giveUp("late"),
                () -> tx.traceparent(""),
                tx::atomic);
        List<LogRecord> logged = new ArrayList<>();
        Logger logger = Logger.getLogger(Landfall.class.getName());
        logger.setFilter(record -> !logged.add(record));
        try {
            uses.forEach(use -> assertThatThrownBy(use).hasMessageContaining("The function has finished"));
        } finally {
            logger.setFilter(null);
        }
        assertThat(logged).hasSameSizeAs(uses);
    }

    /** See "Java and Node.js commit without work that a function did not wait for" among the known issues. */
    @Test
    void knownIssueWorkThatWaitsForSomethingElseIsLeftOut() {
        CompletableFuture<Boolean> later = new CompletableFuture<>();
        List<String> keys = keysSubmittedBy((tx, read) -> {
            var unused = later.thenRun(() -> tx.put("c", "lane", 1));
            return read.thenRun(() -> tx.put("c", "order", 1));
        });

        assertThat(keys).contains("order");
        assertThatThrownBy(() -> assertThat(keys).contains("lane")).isInstanceOf(AssertionError.class);
    }

    private static CompletableFuture<?> endHalfWay(AsyncTx tx, CompletableFuture<?> read) {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        var unused = read.thenRun(() -> {
            tx.put("c", "order", 1);
            CompletableFuture.runAsync(() -> ended.complete(true)).join();
            tx.put("c", "lane", 1);
        });
        return ended;
    }

    private List<String> keysSubmittedBy(BiFunction<AsyncTx, CompletableFuture<?>, CompletableFuture<?>> function) {
        return keysSubmittedBy(tx -> tx.read("c", "lane"), function);
    }

    private List<String> keysSubmittedBy(
            Function<AsyncTx, CompletableFuture<?>> read,
            BiFunction<AsyncTx, CompletableFuture<?>, CompletableFuture<?>> function) {
        CompletableFuture<Outcome> outcome = landfall.async().transact("b", tx -> {
            CompletableFuture<?> stage = function.apply(tx, read.apply(tx));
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
        } else if (call.hasScan()) {
            mayAnswer.join();
            answer.getScanBuilder();
        } else {
            answer.getOutcomeBuilder().setOutcome(Kind.COMMITTED);
        }
        return answer;
    }
}
