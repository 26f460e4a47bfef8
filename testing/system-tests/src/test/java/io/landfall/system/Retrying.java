package io.landfall.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.landfall.client.Draft;
import io.landfall.client.Landfall;
import io.landfall.client.Outcome;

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
}
