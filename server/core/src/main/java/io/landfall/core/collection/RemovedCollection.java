package io.landfall.core.collection;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToCollection.Step.Verb;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.ConvoyReport;
import io.landfall.core.model.PartState;
import io.landfall.core.model.Reason;
import io.landfall.core.model.Ticket;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Answers for a dropped collection whose group is gone, as its last leader would have. Any node can, from its catalog.
public record RemovedCollection(int group, long droppedAt) {
    /// Null if the message needs none.
    public @Nullable Message answer(Message request) {
        return switch (request) {
            case ToCollection.Pend pend -> refusal(pend.ticket(), ToCollection.Pend.QUESTION);
            case ToCollection.Step step
            when step.verb() == Verb.INQUIRE || step.verb() == Verb.CANCEL -> refusal(step.ticket(), step.question());
            case ToCollection.ListOrphans asked -> new ToLedger.Orphans(asked.survey(), group, List.of(), List.of());
            case ToGroup.AskConvoy asked ->
                new ToGateway.ConvoyReported(asked.convoy(), new ConvoyReport.Unknown(group));
            case ToGroup.CopyRows _ -> new ToGateway.Records(new byte[0], Bytes.EMPTY, 0, droppedAt, 0);
            case ToGroup.CopyLog _, ToCollection.FetchChanges _ -> new ToGateway.Pruned(droppedAt);
            case ToGroup _, ToCollection.ScanLocally _ -> new ToGateway.Dropped(group, droppedAt);
            default -> CollectionDrop.goesByName(request) ? new ToGateway.Dropped(group, droppedAt) : null;
        };
    }

    /// True of every open ticket; see [GroupRemoval]. A deposed coordinator may ask about one that has been closed, but
    /// it tells nobody of a loss that its log has not taken.
    private Message refusal(Ticket ticket, long question) {
        return new ToLedger.PartReply(
                ticket, group, question, new PartState.Refused(Reason.NO_COLLECTION, Bytes.EMPTY));
    }
}
