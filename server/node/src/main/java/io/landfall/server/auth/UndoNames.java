package io.landfall.server.auth;

import io.landfall.api.Answer;
import io.landfall.api.Call;
import io.landfall.api.Fate;
import io.landfall.api.Outcome;
import io.landfall.api.OutcomeRequest;
import io.landfall.api.PartOutcome;
import io.landfall.core.model.TransactionId;
import java.util.List;

/// Whoever reads a key learns its writer's name, so the names of that writer's undos are no secret. They belong to
/// those who may write all that it wrote.
final class UndoNames {
    private UndoNames() {}

    static boolean isOfAnUndo(String id) {
        return id.contains(TransactionId.UNDO);
    }

    static Call lookupOfUndone(Call call, String id) {
        return call.toBuilder()
                .setLookup(OutcomeRequest.newBuilder().setId(id.substring(0, id.indexOf('~'))))
                .build();
    }

    /// Empty unless the name has landed. An atomic commit may not know yet which of its parts only checked.
    static List<String> writtenBy(Answer lookup) {
        Fate fate = lookup.hasOutcome()
                ? lookup.getOutcome().getFate()
                : lookup.getFailure().getFate();
        Outcome landed = fate.hasOutcome() ? fate.getOutcome() : lookup.getOutcome();
        boolean hasLanded =
                landed.getOutcome() == Outcome.Kind.COMMITTED || landed.getOutcome() == Outcome.Kind.PARTIAL;
        return landed.getPartsList().stream()
                .filter(part -> hasLanded
                        && (landed.getWithoutRevisions()
                                || part.getState() != PartOutcome.State.LANDED
                                || part.getRevision() != 0))
                .map(PartOutcome::getCollection)
                .toList();
    }
}
