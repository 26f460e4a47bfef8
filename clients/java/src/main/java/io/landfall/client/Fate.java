package io.landfall.client;

import io.landfall.api.Attempt;
import io.landfall.api.Fate.State;
import java.util.List;
import java.util.Optional;

/**
 * What has become of a name, over all its attempts.
 *
 * @param answer all of it, in the API's form
 * @param asked the outcome of the ID that was asked about, if it has one
 */
public record Fate(io.landfall.api.Fate answer, Optional<Outcome> asked) {
    public String name() {
        return answer.getName();
    }

    public State state() {
        return answer.getState();
    }

    /** In order. Of very many, only the first and the last ones. */
    public List<Attempt> attempts() {
        return answer.getAttemptsList();
    }

    /** Whether some or all of the name's effects are in place. */
    public boolean landed() {
        return state() == State.COMMITTED || state() == State.PARTIAL;
    }

    /**
     * The outcome of the attempt that landed, was declined or is open. Empty if every attempt so far is lost, or if the
     * token may not see it.
     */
    public Optional<Outcome> outcome() {
        if (!answer.hasOutcome()) {
            return asked.filter(own -> own.id().equals(answer.getAttempt()));
        }
        var holder = answer.getOutcome().toBuilder().setFate(answer.toBuilder().clearOutcome());
        return Optional.of(Outcome.of(holder.build()));
    }
}
