package io.landfall.core.collection;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/// Answers the coordinators for a collection that the operator has given up, so that none waits for it. Their own nodes
/// do.
///
/// Invariant: no answer contradicts what a caller may have been told. Nobody knows what became of its parts, so each
/// goes along with its coordinator, which decides by the other parts. A commit has no revision and no effect.
public record GivenUpCollection(int group) {
    /// Null if there is no true answer. Above all it says nothing of a convoy, whose blocks it may have held.
    public @Nullable Message answer(Message request) {
        return request instanceof ToCollection.Step step && stateAfter(step) instanceof PartState state
                ? new ToLedger.PartReply(step.ticket(), group, step.question(), state)
                : null;
    }

    private static @Nullable PartState stateAfter(ToCollection.Step step) {
        return switch (step.verb()) {
            case INQUIRE, RESTAGE, FREEZE -> PartState.staged();
            case COMMIT, FINISH, LOST -> new PartState.Committed(0);
            case CANCEL -> new PartState.Dropped(Reason.NO_COLLECTION, Bytes.EMPTY, new byte[0]);
            case PEEK, DISCARD -> null;
        };
    }
}
