package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.api.Reason;
import io.landfall.api.Transaction;
import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;
import java.util.concurrent.CompletableFuture;

/// For a write that only sets a scene. Any attempt is lost if its coordinator is replaced just then.
final class Retrying {
    private Retrying() {}

    /// Returns the ID of the attempt that committed.
    static String commit(Landfall client, String name, Draft draft) {
        Outcome outcome = client.submit(draft.build(name));
        while (outcome instanceof Outcome.Lost lost && lost.retryable()) {
            outcome = client.submit(draft.build(lost.answer().getFate().getNextId()));
        }
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        return outcome.id();
    }

    /// Returns the first outcome that is not such a loss.
    static CompletableFuture<Outcome> pastElections(Landfall client, Transaction first) {
        return pastElections(client, first, 1);
    }

    private static CompletableFuture<Outcome> pastElections(Landfall client, Transaction first, int attempt) {
        String id = first.getId() + (attempt == 1 ? "" : "~" + attempt);
        return client.async()
                .submit(first.toBuilder().setId(id).build())
                .thenCompose(outcome -> outcome instanceof Outcome.Lost lost && lost.reason() == Reason.INTERRUPTED
                        ? pastElections(client, first, attempt + 1)
                        : CompletableFuture.completedFuture(outcome));
    }
}
