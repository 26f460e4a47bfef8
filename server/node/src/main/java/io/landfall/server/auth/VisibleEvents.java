package io.landfall.server.auth;

import io.landfall.api.Answer;
import io.landfall.api.ClusterEvent;
import io.landfall.api.LandedTransaction;
import io.landfall.api.Outcome;
import io.landfall.api.PartOutcome;
import java.util.List;
import java.util.function.Predicate;

/// Cuts the outcomes of the cluster's stream down to a caller's share. Its changes are already only those that it
/// asked for, and each collection's own stream would show it those IDs and revisions.
final class VisibleEvents {
    private final Predicate<String> mayRead;
    private final Predicate<PartOutcome> maySeeActions;

    VisibleEvents(Predicate<String> mayRead, Predicate<PartOutcome> maySeeActions) {
        this.mayRead = mayRead;
        this.maySeeActions = maySeeActions;
    }

    Answer narrow(Answer page) {
        Answer.Builder cut = page.toBuilder();
        cut.getClusterChangesBuilder().getEventsBuilderList().stream()
                .filter(ClusterEvent.Builder::hasTransaction)
                .forEach(event -> narrow(event.getTransactionBuilder()));
        return cut.build();
    }

    /// What is kept is listed, so that a new field of an outcome stays hidden until someone shows it here.
    private void narrow(LandedTransaction.Builder landed) {
        Outcome whole = landed.getOutcome();
        List<PartOutcome> shown = whole.getPartsList().stream()
                .filter(part -> mayRead.test(part.getCollection()) && maySeeActions.test(part))
                .toList();
        if (shown.size() < whole.getPartsCount()) {
            landed.setWithheldParts(whole.getPartsCount() - shown.size())
                    .setOutcome(Outcome.newBuilder()
                            .setId(whole.getId())
                            .setOutcome(whole.getOutcome())
                            .setTime(whole.getTime())
                            .addAllParts(shown));
        }
    }
}
