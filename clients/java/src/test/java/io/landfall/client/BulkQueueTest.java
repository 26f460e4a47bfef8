package io.landfall.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Answer;
import io.landfall.api.Outcome.Kind;
import io.landfall.api.Transaction;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BulkQueueTest {
    @Test
    void aCallThatHadToWaitIsNotKeptOnceItIsAnswered() {
        Answer committed = Answer.newBuilder()
                .setOutcome(io.landfall.api.Outcome.newBuilder().setOutcome(Kind.COMMITTED))
                .build();
        CompletableFuture<Answer> go = new CompletableFuture<>();
        try (ScriptedNode node = new ScriptedNode(call -> go.join().toBuilder());
                Landfall landfall = Landfall.connect(node.address()).withDeadline(Duration.ofHours(1))) {
            List<WeakReference<Object>> parts = new ArrayList<>();
            List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
            for (int i = 0; i < 40; i++) {
                Transaction large = new Draft().put("c", "k", new byte[900_000]).build("b" + i);
                parts.add(new WeakReference<>(large.getParts(0)));
                outcomes.add(landfall.async().submit(large));
            }
            go.complete(committed);
            outcomes.forEach(CompletableFuture::join);
            System.gc();
            assertThat(parts.stream().filter(part -> part.get() != null).count())
                    .isLessThan(5);
        }
    }
}
