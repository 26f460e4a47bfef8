package io.landfall.server.budget;

import io.landfall.core.message.Message;
import io.landfall.core.message.ToCollection;
import io.landfall.core.message.ToGateway;
import io.landfall.core.message.ToGroup;
import io.landfall.core.message.ToLedger;
import io.landfall.core.model.Change;
import io.landfall.core.model.KeyState;
import io.landfall.core.model.NameFate;
import io.landfall.core.model.Part;
import io.landfall.core.model.PartState;
import io.landfall.core.model.TransactionOutcome;
import io.landfall.core.wire.Bytes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// The heap that a leader needs to hold a request while it works on it, or an answer until it is sent.
public final class HeapFootprints {
    /// The letter, its place in the queues, and its callbacks.
    private static final int MESSAGE_BYTES = 1024;

    /// The objects around one key, value or part in an answer.
    private static final int ITEM_BYTES = 160;

    private HeapFootprints() {}

    public static long of(Message message) {
        return MESSAGE_BYTES
                + switch (message) {
                    case ToCollection.Pend pend -> pend.body().length;
                    case ToCollection.Read read -> ofKeys(read.keys(), Part.KEY_BYTES);
                    case ToCollection.TakeTurn turn -> ofKeys(turn.read().keys(), Part.KEY_BYTES);
                    case ToCollection.TryTurn tried ->
                        ofKeys(tried.turn().read().keys(), Part.KEY_BYTES);
                    case ToCollection.EndTurn turn -> ofKeys(turn.read().keys(), Part.KEY_BYTES);
                    case ToCollection.Scan scan -> ofKeys(List.of(scan.prefix(), scan.start(), scan.end()), 0);
                    case ToCollection.ScanLocally local -> of(local.scan());
                    case ToGroup.Load load -> 2L * load.batch().length;
                    case ToGateway.Records page -> page.records().length;
                    case ToLedger.Submit submit ->
                        submit.bodyBytes() + submit.metadata().textBytes();
                    case ToGateway.KeyStates states -> ofStates(states.states());
                    case ToGateway.Page page ->
                        ofKeys(page.keys(), 0) + ofStates(page.states().states());
                    case ToGateway.Changes changes ->
                        changes.changes().stream().mapToLong(HeapFootprints::of).sum();
                    case ToGateway.OutcomeReply outcomeReply -> of(outcomeReply.outcome()) + of(outcomeReply.fate());
                    case ToGateway.Declined declined -> of(declined.fate());
                    case ToGateway.Partials partials ->
                        partials.outcomes().stream()
                                .mapToLong(HeapFootprints::of)
                                .sum();
                    case ToGateway.PartialFeed feed ->
                        feed.partials().stream()
                                .mapToLong(partial -> of(partial.outcome()))
                                .sum();
                    default -> 0;
                };
    }

    private static long ofKeys(List<Bytes> keys, int bytesForEach) {
        long bytes = 0;
        for (Bytes key : keys) {
            bytes += bytesForEach + key.array().length;
        }
        return bytes;
    }

    private static long ofStates(List<KeyState> states) {
        long bytes = 0;
        for (KeyState state : states) {
            bytes += ITEM_BYTES + state.size();
        }
        return bytes;
    }

    private static long of(Change change) {
        long bytes = (long) ITEM_BYTES + change.transaction().array().length;
        for (Change.Write write : change.writes()) {
            bytes += ITEM_BYTES + write.size();
        }
        return bytes;
    }

    private static long of(@Nullable NameFate fate) {
        TransactionOutcome decisive = fate == null ? null : fate.outcome();
        return decisive == null ? 0 : of(decisive);
    }

    private static long of(TransactionOutcome outcome) {
        long bytes = (long) ITEM_BYTES + outcome.stamp().metadata().textBytes();
        for (TransactionOutcome.Share share : outcome.parts()) {
            bytes += ITEM_BYTES + (share.partState() instanceof PartState.Dropped dropped ? dropped.body().length : 0);
        }
        return bytes;
    }
}
